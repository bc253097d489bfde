// Package team lets the workers of one drill meet and swap results, through keys in the store itself,
// so that load machines need to know nothing of each other.
//
//	<prefix>hello/<worker>                     a number that the worker drew for this run
//	<prefix>session                            the leader's name for the run, and the numbers it has seen
//	<prefix>run/<name>/<step>/<worker>         what the worker brings to a meeting
//	<prefix>run/<name>/<step>/here/<worker>    written after that, once the worker has come
//	<prefix>run/<name>/failed                  why a worker gave up
package team

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	// Every worker that waits reads the same range. So a large team pauses for longer, or it would swamp that range's node.
	poll, pollPerWorker = 20 * time.Millisecond, 2 * time.Millisecond
	// patience is how long a worker waits for the others, or for a store that is down.
	patience = 30 * time.Minute
	partSize = 1 << 20
	here     = "here/"
)

// Team is one worker's place among the others. Every worker must make the same calls in the same order.
type Team struct {
	store        traffic.Store
	prefix       string
	worker, size int
	run          string // the prefix of this run's keys
	step         int
}

type session struct {
	Name   string
	Hellos []string
}

// Join waits for all the workers. Keys left by an earlier run do not fool it. A team of one never uses the store.
func Join(ctx context.Context, store traffic.Store, prefix string, worker, size int) (*Team, error) {
	t := &Team{store: store, prefix: prefix, worker: worker, size: size}
	if size == 1 {
		return t, nil
	}
	hello := rand.Text()
	if err := t.put(ctx, numbered(prefix+"hello/", worker), []byte(hello)); err != nil {
		return nil, err
	}
	if t.Leads() {
		return t, t.convene(ctx, hello)
	}
	err := t.retry(ctx, func() (bool, error) {
		row, _, err := store.Get(ctx, []byte(prefix+"session"))
		var s session
		if err != nil || json.Unmarshal(row.Value, &s) != nil || !slices.Contains(s.Hellos, hello) {
			return false, err
		}
		t.run = prefix + "run/" + s.Name + "/"
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	return t, t.Meet(ctx)
}

// convene repeats the hellos that it finds until every worker has come to the first meeting.
func (t *Team) convene(ctx context.Context, name string) error {
	t.run = t.prefix + "run/" + name + "/"
	err := t.retry(ctx, func() (bool, error) {
		s := session{Name: name}
		if err := t.scan(ctx, t.prefix+"hello/", func(row traffic.Row) { s.Hellos = append(s.Hellos, string(row.Value)) }); err != nil {
			return false, err
		}
		value, err := json.Marshal(s)
		if err == nil {
			err = t.put(ctx, t.prefix+"session", value)
		}
		arrived := 0
		err = errors.Join(err, t.scan(ctx, t.meeting()+here, func(traffic.Row) { arrived++ }))
		return arrived >= t.size-1, err
	})
	if err != nil {
		return err
	}
	if err := t.retry(ctx, func() (bool, error) { return true, t.sweep(ctx) }); err != nil {
		return err
	}
	return t.Meet(ctx)
}

// sweep deletes the keys of earlier runs.
func (t *Team) sweep(ctx context.Context) error {
	var old []traffic.Put
	err := t.scan(ctx, t.prefix+"run/", func(row traffic.Row) {
		if !strings.HasPrefix(string(row.Key), t.run) {
			old = append(old, traffic.Put{Key: slices.Clone(row.Key)})
		}
	})
	for batch := range slices.Chunk(old, 100) {
		if err == nil {
			_, err = t.store.Write(ctx, "", batch...)
		}
	}
	return err
}

// Leads reports whether this is the worker that leads the incident.
func (t *Team) Leads() bool { return t.worker == 0 }

// Meet returns once every worker has called it. All see that in one scan, so they leave together however many they are.
func (t *Team) Meet(ctx context.Context) error {
	if t.size == 1 {
		return nil
	}
	roll := t.meeting() + here
	t.step++
	if err := t.put(ctx, numbered(roll, t.worker), []byte("1")); err != nil {
		return err
	}
	var failure traffic.Row
	arrived := 0
	err := t.retry(ctx, func() (_ bool, err error) {
		// The failure is read first. One that came after the meeting was complete is then seen only with the whole roll.
		if failure, _, err = t.store.Get(ctx, []byte(t.run+"failed")); err != nil {
			return false, err
		}
		arrived = 0
		err = t.scan(ctx, roll, func(traffic.Row) { arrived++ })
		return arrived == t.size || failure.Exists, err
	})
	if failure.Exists && arrived < t.size {
		err = errors.New(string(failure.Value))
	}
	if err != nil {
		return fmt.Errorf("waiting for %d of the %d workers: %w", t.size-arrived, t.size, err)
	}
	return nil
}

// Exchange gives every worker what each has brought, by worker. Values travel as JSON.
func Exchange[T any](ctx context.Context, t *Team, mine T) ([]T, error) {
	return swap(ctx, t, mine, t.size)
}

// Reduce has the leader combine what each worker has brought, and gives every worker the result.
// It is for values so large that every worker should not read them all.
func Reduce[T, R any](ctx context.Context, t *Team, mine T, combine func([]T) R) (result R, _ error) {
	wanted := 0
	if t.Leads() {
		wanted = t.size
	}
	all, err := swap(ctx, t, mine, wanted)
	if err != nil {
		return result, err
	}
	return Lead(ctx, t, func() (R, error) { return combine(all), nil })
}

// swap brings a value to a meeting, and returns those of the first few workers.
func swap[T any](ctx context.Context, t *Team, mine T, wanted int) ([]T, error) {
	if t.size == 1 {
		return []T{mine}, nil
	}
	value, err := json.Marshal(mine)
	if err != nil {
		return nil, err
	}
	meeting := t.meeting()
	if err := t.bring(ctx, numbered(meeting, t.worker), value); err != nil {
		return nil, err
	}
	if err := t.Meet(ctx); err != nil {
		return nil, err
	}
	all := make([]T, wanted)
	var reading errgroup.Group
	for worker := range all {
		reading.Go(func() error {
			value, err := t.collect(ctx, numbered(meeting, worker))
			if err != nil {
				return err
			}
			return json.Unmarshal(value, &all[worker])
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	return all, nil
}

func numbered(prefix string, worker int) string { return fmt.Sprintf("%s%04d", prefix, worker) }

// bring stores a value of any size. A part with a plus sign past its full size is followed by another, whose key has one more.
func (t *Team) bring(ctx context.Context, key string, value []byte) error {
	for ; len(value) > partSize; key, value = key+"+", value[partSize:] {
		if err := t.put(ctx, key, append(value[:partSize:partSize], '+')); err != nil {
			return err
		}
	}
	return t.put(ctx, key, value)
}

// collect reads what bring has stored.
func (t *Team) collect(ctx context.Context, key string) (value []byte, _ error) {
	for ; ; key += "+" {
		part, err := t.get(ctx, key)
		if value = append(value, part[:min(len(part), partSize)]...); err != nil || len(part) <= partSize {
			return value, err
		}
	}
}

// Lead runs f on the leader alone, and gives every worker its result.
func Lead[T any](ctx context.Context, t *Team, f func() (T, error)) (result T, err error) {
	if t.Leads() {
		if result, err = f(); err != nil {
			return result, err
		}
	}
	all, err := swap(ctx, t, result, 1)
	if err != nil {
		return result, err
	}
	return all[0], nil
}

// Fail tells the other workers to stop waiting for this one, if the store can still be reached.
func (t *Team) Fail(ctx context.Context, cause error) {
	if t.size > 1 {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
		defer cancel()
		_ = t.put(ctx, t.run+"failed", fmt.Appendf(nil, "worker %d gave up: %v", t.worker, cause))
	}
}

func (t *Team) meeting() string { return fmt.Sprintf("%s%06d/", t.run, t.step) }

func (t *Team) get(ctx context.Context, key string) ([]byte, error) {
	var row traffic.Row
	err := t.retry(ctx, func() (_ bool, err error) {
		row, _, err = t.store.Get(ctx, []byte(key))
		return true, err
	})
	return row.Value, err
}

func (t *Team) put(ctx context.Context, key string, value []byte) error {
	return t.retry(ctx, func() (bool, error) {
		_, err := t.store.Write(ctx, "", traffic.Put{Key: []byte(key), Value: value})
		return true, err
	})
}

// scan reads the keys under a prefix that ends in a slash.
func (t *Team) scan(ctx context.Context, prefix string, f func(traffic.Row)) error {
	_, err := t.store.Scan(ctx, []byte(prefix), []byte(prefix[:len(prefix)-1]+"0"), 0, f)
	return err
}

// retry calls f until it is done without an error. It outlasts the faults that a run injects, but
// not an error that trying again cannot cure.
func (t *Team) retry(ctx context.Context, f func() (done bool, err error)) error {
	for deadline := time.Now().Add(patience); ; {
		done, err := f()
		switch {
		case done && err == nil:
			return nil
		case errors.Is(err, traffic.ErrNotWritten) && !errors.Is(err, traffic.ErrBusy):
			return err
		case time.Now().After(deadline):
			return errors.Join(fmt.Errorf("no word for %v", patience), err)
		}
		if err := traffic.Sleep(ctx, max(poll, pollPerWorker*time.Duration(t.size))); err != nil {
			return err
		}
	}
}
