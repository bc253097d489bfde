package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// patience is how long a healed cluster may take over each thing that is demanded of it.
const patience = time.Minute

// eventually repeats try until it succeeds, and fails the run if that takes too long.
func (c *cluster) eventually(what string, try func() error) {
	c.within(patience, what, try)
}

func (c *cluster) within(limit time.Duration, what string, try func() error) {
	start := c.world.Now()
	for err := try(); err != nil; err = try() {
		waited := c.world.Now() - start
		if waited > limit {
			c.fail("no progress", "waited %v for %s: %v", waited, what, err)
		}
		c.logf("sim", "waiting for %s: %v", what, err)
		c.driver.Sleep(min(100*time.Millisecond+waited/8, time.Second))
	}
}

// heal ends every fault. Wall clocks stay as they are.
func (c *cluster) heal() {
	c.logf("sim", "healing")
	c.network.Heal()
	for _, m := range c.machines {
		c.start(m)
		m.incarnation.process.Resume()
		m.extraSync, m.stalledUntil = 0, 0
	}
}

// settle heals the cluster, does what an operator would, and demands that it recovers in full.
func (c *cluster) settle() {
	c.heal()
	c.admin.timeout = 3 * time.Second
	for _, id := range c.lost {
		c.eventually("a wiped node to be declared lost", func() error { return c.declareLost(id) })
	}
	c.eventually("every range to take a write", func() error {
		if len(c.record.Freezes) > 0 {
			_ = c.admin.thaw() // the write shows whether it worked
		}
		return c.admin.writeEverywhere()
	})
	c.driver.Sleep(c.network.QuietAt() - c.world.Now())
	c.eventually("rewinds to end", c.endJobs)
	c.eventually("nodes to recover", c.recovered)
	c.forgot, c.lost = false, nil
}

// declareLost succeeds once a node is lost, or has been decommissioned.
func (c *cluster) declareLost(id uint32) error {
	ctx, cancel := c.admin.context()
	defer cancel()
	nodes, _ := c.admin.client.Nodes(ctx) // without them, try anyway
	if slices.ContainsFunc(nodes, func(n client.Node) bool { return n.ID == id && n.State == client.Removed }) {
		return nil
	}
	return c.setState(id, client.Lost)
}

// unrecorded is the reason of the jobs that a scenario judges by itself.
const unrecorded = "unrecorded"

// endJobs succeeds when every job has ended, and puts their outcomes in the record.
func (c *cluster) endJobs() error {
	ctx, cancel := c.admin.context()
	defer cancel()
	for job, err := range c.admin.client.Rewinds(ctx) {
		if err != nil {
			return err
		}
		i := slices.IndexFunc(c.rewinds, func(r *rewind) bool { return r.Name == job.Reason })
		switch {
		case job.Reason == unrecorded && job.Ended():
			continue
		case job.Reason == unrecorded:
			return fmt.Errorf("%+v", job)
		case i < 0 || c.rewinds[i].id != 0 && c.rewinds[i].id != job.ID:
			c.fail("applied twice", "nobody asked for %+v", job)
		case !job.Ended():
			return fmt.Errorf("%+v", job)
		}
		r := c.rewinds[i]
		r.learn(job)
		// A job fails only by a refusal, for which the checker wants a reason.
		r.At, r.Tag, r.Counts, r.Refused = int64(job.At), job.Tag(), ask.Counts(job.Account), job.Phase == client.Failed
		if strings.HasPrefix(job.Detail, "the purge of erasure") {
			erasures, err := c.admin.client.Erasures(ctx)
			if err != nil {
				return err
			}
			r.BlamesPurge = slices.ContainsFunc(erasures, func(e client.Erasure) bool {
				due := r.Outcome == check.Unknown || int64(e.HiddenAt.Add(c.settings.Retention)) <= r.Clock
				return due && job.To < e.HiddenAt.Add(time.Minute) && r.Audit != nil && (e.PurgedAt == 0 || int64(e.PurgedAt) >= r.Audit.At)
			})
		}
		r.Drift = eager.Drift{Stay: int(job.Drift.Stay), Go: int(job.Drift.Go), Later: int(job.Drift.Later)}
	}
	return nil
}

// recovered succeeds when every range has all its replicas, and they have caught up.
func (c *cluster) recovered() error {
	ctx, cancel := c.admin.context()
	defer cancel()
	status, err := c.admin.client.Status(ctx)
	if err != nil {
		return err
	}
	// The counts leave the meta range out.
	metaShort := slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == "under_replicated" && p.Range == pb.MetaRange })
	if status.Unavailable+status.UnderReplicated > 0 || metaShort {
		return fmt.Errorf("%d ranges are unavailable and %d under-replicated: %+v", status.Unavailable, status.UnderReplicated, status.Problems)
	}
	staying := 0
	for _, n := range status.Nodes {
		switch {
		case n.State == client.Draining:
			return errors.Join(errors.New("a node is drained"), c.setState(n.ID, client.Active))
		case n.State == client.Decommissioning || n.State == client.Active && !n.Live:
			return fmt.Errorf("%+v", n)
		case n.State == client.Active:
			staying++
		}
	}
	if want := len(c.machines) - len(c.leaving); staying < want {
		return fmt.Errorf("%d nodes are active, of at least %d", staying, want)
	}
	return c.onEveryReplica(c.admin.now(), check.OK)
}

// onEveryReplica scans all keys on each of their replicas, and succeeds if all scans end as wanted.
func (c *cluster) onEveryReplica(at int64, want check.Outcome) error {
	for replica := 1; replica <= 3; replica++ {
		r := &check.Read{Query: check.Scan, Spans: everything, AsOf: at, Expired: want == check.TooOld}
		if c.admin.read(r, replica); at == 0 || r.Outcome != want && r.Outcome != check.OK {
			return fmt.Errorf("%v at %d on replica %d: %w", r, at, replica, r.Err)
		}
	}
	return nil
}

// conclude demands that a settled cluster can still do everything, and then comes to rest with nothing left over.
func (c *cluster) conclude() {
	a := c.admin
	for _, p := range c.pins {
		if p.Dropped == 0 {
			a.read(&check.Read{Query: check.Scan, Spans: p.Spans, AsOf: p.At, Pin: &p.Pin}, 1+c.world.Rand.IntN(3))
			p.Dropped = c.moment()
		}
	}
	c.eventually("pins to be dropped", c.dropPins)
	c.eventually("a split", func() error { return a.split(pick(c.world, keySpace...) + "+") })
	c.eventually("a rewind", func() error { return a.rewindAll(c.record.Retention / 2) })
	c.eventually("rewinds to end", c.endJobs)
	for _, key := range keySpace {
		a.readAsOfNow(&check.Read{Query: check.History, Spans: points(key)})
	}
	c.eventually("the cluster to come to rest", c.atRest)
	c.eventually("old reads to be refused", func() error { return c.onEveryReplica(c.firstWrite, check.TooOld) })
	c.eventually("the last reads", func() error { return c.onEveryReplica(a.now(), check.OK) })
}

// dropPins drops users' pins, and succeeds when none is left. A rewind must drop its own.
func (c *cluster) dropPins() error {
	ctx, cancel := c.admin.context()
	defer cancel()
	policy, err := c.admin.client.Policy(ctx)
	for _, p := range policy.Pins {
		if strings.HasPrefix(p.Name, "rewind") {
			err = errors.Join(err, fmt.Errorf("%+v is still there", p))
		} else if name, isFeeds := strings.CutPrefix(p.Name, "change-feed/"); isFeeds {
			err = errors.Join(err, c.admin.client.RemoveFeed(ctx, name))
		} else {
			err = errors.Join(err, c.admin.client.Unpin(ctx, p.Name))
		}
	}
	return err
}

// atRest succeeds when no pin, lock, marker or decision is left, the window has moved on, and history has been collected.
func (c *cluster) atRest() error {
	ctx, cancel := c.admin.context()
	defer cancel()
	status, err := c.admin.client.Status(ctx)
	switch {
	case err != nil:
		return err
	case len(status.Policy.Pins) > 0:
		return errors.Join(fmt.Errorf("pins are left: %+v", status.Policy.Pins), c.dropPins())
	case int64(status.Policy.Horizon) <= c.firstWrite:
		return fmt.Errorf("the horizon is still at %d", status.Policy.Horizon)
	}
	var collected uint64
	for _, known := range status.Nodes {
		if known.State != client.Active {
			continue
		}
		n, err := c.admin.client.NodeStatus(ctx, known.ID)
		if err != nil {
			return err
		}
		// After a jump the horizon chases the clock for as long as the jump was, and collection never rests.
		if n.Locks+n.Markers+n.Decisions+n.Leaderless > 0 || n.CollectionBacklog > 0 && !c.jumped || int64(n.Earliest) <= c.firstWrite {
			return fmt.Errorf("%+v", n)
		}
		collected += n.CollectedBytes
	}
	if collected == 0 && !c.jumped {
		return errors.New("nothing has been collected")
	}
	c.counts["splits"], c.counts["collected KiB"] = status.Ranges-len(c.splitKeys)-1, int(collected>>10)
	return nil
}
