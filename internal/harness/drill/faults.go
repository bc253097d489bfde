package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const reviveTimeout = 2 * time.Minute

// victim is a node that is about to be killed.
type victim struct {
	id      uint32
	process int
}

// victims lists the nodes ahead of time, so that a kill costs the timed work no lookup.
func (d *drill) victims(ctx context.Context) ([]victim, error) {
	d.usage.sample(ctx) // its counters die with it
	nodes, err := d.Client.Nodes(ctx)
	var victims []victim
	for _, n := range nodes {
		if process := slices.Index(d.cluster.Endpoints(), n.Address); process >= 0 {
			victims = append(victims, victim{n.ID, process})
		}
	}
	if err == nil && len(victims) == 0 {
		err = errors.New("no registered node has the address of a process that the drill started")
	}
	return victims, err
}

// killDuringScan wraps a scan's consumer so that a node dies when the first row arrives. A scan reads
// ahead, so a later kill might find the node's work done. revive starts the node again.
func (d *drill) killDuringScan(ctx context.Context, take func(traffic.Row)) (_ func(traffic.Row), revive func() error) {
	victims, err := d.victims(ctx)
	if err != nil {
		return take, func() error { return err }
	}
	v := victims[d.Seed%uint64(len(victims))]
	r := &d.report.Repair
	dead := make(chan bool, 1)
	rowsAtDeath := int64(-1)
	return func(row traffic.Row) {
			if r.ScanRows == 0 {
				go func() {
					d.cluster.Kill(v.process)
					dead <- true
				}()
			}
			if take(row); rowsAtDeath < 0 && len(dead) > 0 {
				rowsAtDeath = r.ScanRows
			}
		}, func() error {
			if r.ScanRows == 0 {
				return nil
			}
			<-dead
			kill := report.Kill{During: "as-of read", Node: v.id, Detail: "every row had arrived"}
			if rowsAtDeath >= 0 {
				kill.Inside, kill.Detail = true, fmt.Sprintf("it was dead after %s of %s rows", text.Number(rowsAtDeath), text.Number(r.ScanRows))
			}
			return d.revive(ctx, v, kill)
		}
}

// killDuringRewind returns a way to rewind that kills the job's coordinator as soon as the job is seen to have reached KillIn.
func (d *drill) killDuringRewind(ctx context.Context) (_ func(context.Context, client.RewindPlan) (client.Rewind, error), revive func() error) {
	victims, err := d.victims(ctx)
	var v victim
	var kill report.Kill
	var id uint64
	return func(ctx context.Context, plan client.RewindPlan) (client.Rewind, error) {
			if err != nil {
				return client.Rewind{}, err
			}
			job, err := d.Client.StartRewind(ctx, plan)
			for err == nil && job.Phase < d.KillIn {
				job, err = d.Client.GetRewind(ctx, job.ID)
			}
			if err != nil {
				return job, err
			}
			i := slices.IndexFunc(victims, func(v victim) bool { return v.id == job.Coordinator })
			if i < 0 {
				return job, fmt.Errorf("its coordinator, node %d, is not in the cluster", job.Coordinator)
			}
			v = victims[i]
			seen := job.Phase
			d.cluster.Kill(v.process)
			kill, id = report.Kill{During: "rewind", Node: v.id, Phase: seen.String(), Detail: "the job had ended"}, job.ID
			return d.Client.WaitRewind(ctx, job.ID, nil)
		}, func() error {
			// A job is visible before it has ended, and only its end shows whether another node had to take it over.
			job, err := d.Client.GetRewind(ctx, id)
			for ; err == nil && !job.Ended(); job, err = d.Client.GetRewind(ctx, id) {
				_ = traffic.Sleep(ctx, 50*time.Millisecond)
			}
			if err != nil {
				return err
			}
			if job.Coordinator != v.id {
				kill.Inside, kill.Detail = true, fmt.Sprintf("it was the coordinator, last seen %s, and node %d finished the job", kill.Phase, job.Coordinator)
			}
			return d.revive(ctx, v, kill)
		}
}

// revive restarts a killed node, and waits until it has caught up and the cluster has no problem.
func (d *drill) revive(ctx context.Context, v victim, kill report.Kill) error {
	d.report.Kills = append(d.report.Kills, kill)
	d.tell("Killed node %d during the %s: %s. Starting it again.", v.id, kill.During, kill.Detail)
	if err := d.cluster.Restart(v.process); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, reviveTimeout)
	defer cancel()
	for {
		problem := d.problem(ctx, v.id)
		if problem == nil {
			d.tell("Node %d is back.", v.id)
			return nil
		}
		if traffic.Sleep(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("node %d did not come back: %w", v.id, problem)
		}
	}
}

func (d *drill) problem(ctx context.Context, id uint32) error {
	node, err := d.Client.NodeStatus(ctx, id)
	if err != nil {
		return err
	}
	if node.Leaderless > 0 || node.ClosedLag > time.Second {
		return fmt.Errorf("%d of its replicas know no leader, and it lags by %v", node.Leaderless, node.ClosedLag)
	}
	status, err := d.Client.Status(ctx)
	for _, p := range status.Problems {
		if !p.Harmless() {
			return errors.New(p.Message)
		}
	}
	return err
}

// splitDamage splits the damaged spans at random keys until stop, and reports how many splits had finished by then.
func (d *drill) splitDamage(ctx context.Context) (stop func()) {
	const splitters = 8
	ctx, cancel := context.WithCancel(ctx)
	spans := d.data.Damage()
	var splits atomic.Int64
	var splitting sync.WaitGroup
	for n := range uint64(splitters) {
		splitting.Go(func() {
			for random := rand.New(rand.NewPCG(d.Seed, n)); ctx.Err() == nil; _ = traffic.Sleep(ctx, 5*time.Millisecond) {
				span := spans[random.IntN(len(spans))]
				if d.Client.Split(ctx, d.data.Bytes(span.Start+dataset.Key(random.Uint64N(uint64(span.End-span.Start))))) == nil {
					splits.Add(1)
				}
			}
		})
	}
	return func() {
		d.report.Splits = splits.Load()
		cancel()
		splitting.Wait()
	}
}

// awaitRewindTime waits for RewindAt. A time that has passed is an error, as the fault would miss the rewind.
func (d *drill) awaitRewindTime(ctx context.Context) error {
	if d.RewindAt.IsZero() {
		return nil
	}
	if late := time.Since(d.RewindAt); late > 0 {
		return fmt.Errorf("the drill was ready to rewind %v after --rewind-at", late.Round(time.Millisecond))
	}
	d.enter(report.Wait)
	d.tell("Waiting until %s to rewind.", d.RewindAt.Format(time.RFC3339Nano))
	return traffic.Sleep(ctx, time.Until(d.RewindAt))
}
