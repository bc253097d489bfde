// Package team lets the workers of one drill meet and swap results, through keys in the store itself,
// so that load machines need to know nothing of each other.
//
//	<prefix>hello/<worker>            a number that the worker drew for this run
//	<prefix>session                   the leader's name for the run, and the numbers it has seen
//	<prefix>run/<name>/<step>/<worker>  what the worker brings to a meeting
//	<prefix>run/<name>/failed         why a worker gave up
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

	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	poll = 20 * time.Millisecond
	// patience is how long a worker waits for the others, or for a store that is down.
	patience = 30 * time.Minute
	partSize = 1 << 20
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
	if err := t.put(ctx, fmt.Sprintf("%shello/%04d", prefix, worker), []byte(hello)); err != nil {
		return nil, err
	}
	if t.Leads() {
		return t, t.convene(ctx, hello)
	}
	err := retry(ctx, func() (bool, error) {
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
	err := retry(ctx, func() (bool, error) {
		s := session{Name: name}
		if err := t.scan(ctx, t.prefix+"hello/", func(row traffic.Row) { s.Hellos = append(s.Hellos, string(row.Value)) }); err != nil {
			return false, err
		}
		value, err := json.Marshal(s)
		if err == nil {
			err = t.put(ctx, t.prefix+"session", value)
		}
		arrived := 0
		err = errors.Join(err, t.scan(ctx, t.meeting(), func(traffic.Row) { arrived++ }))
		return arrived >= t.size-1, err
	})
	if err != nil {
		return err
	}
	if err := retry(ctx, func() (bool, error) { return true, t.sweep(ctx) }); err != nil {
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

// Meet returns once every worker has called it.
func (t *Team) Meet(ctx context.Context) error {
	_, err := Exchange(ctx, t, true)
	return err
}

// Exchange gives every worker what each has brought, by worker. Values travel as JSON.
func Exchange[T any](ctx context.Context, t *Team, mine T) ([]T, error) {
	if t.size == 1 {
		return []T{mine}, nil
	}
	value, err := json.Marshal(mine)
	if err != nil {
		return nil, err
	}
	meeting := t.meeting()
	t.step++
	if err := t.bring(ctx, fmt.Sprintf("%s%04d", meeting, t.worker), value); err != nil {
		return nil, err
	}
	all := make([]T, t.size)
	for worker := range all {
		if value, err = t.collect(ctx, fmt.Sprintf("%s%04d", meeting, worker)); err == nil {
			err = json.Unmarshal(value, &all[worker])
		}
		if err != nil {
			return nil, fmt.Errorf("waiting for worker %d: %w", worker, err)
		}
	}
	return all, nil
}

// bring stores a value of any size. A part with a plus sign past its full size is followed by another, whose key has one more.
func (t *Team) bring(ctx context.Context, key string, value []byte) error {
	for ; len(value) > partSize; key, value = key+"+", value[partSize:] {
		if err := t.put(ctx, key, append(value[:partSize:partSize], '+')); err != nil {
			return err
		}
	}
	return t.put(ctx, key, value)
}

// collect waits for what bring stores.
func (t *Team) collect(ctx context.Context, key string) (value []byte, _ error) {
	for ; ; key += "+" {
		part, err := t.await(ctx, key)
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
	all, err := Exchange(ctx, t, result)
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

func (t *Team) await(ctx context.Context, key string) (value []byte, err error) {
	var failure traffic.Row
	err = retry(ctx, func() (bool, error) {
		row, _, err := t.store.Get(ctx, []byte(key))
		if value = row.Value; err == nil && !row.Exists {
			failure, _, err = t.store.Get(ctx, []byte(t.run+"failed"))
		}
		return row.Exists || failure.Exists, err
	})
	if failure.Exists {
		return nil, errors.New(string(failure.Value))
	}
	return value, err
}

func (t *Team) put(ctx context.Context, key string, value []byte) error {
	return retry(ctx, func() (bool, error) {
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
func retry(ctx context.Context, f func() (done bool, err error)) error {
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
		if err := traffic.Sleep(ctx, poll); err != nil {
			return err
		}
	}
}
