package sim

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// stampede has many clients send small transactions over a few accounts in waves, so that they run in groups.
func (c *cluster) stampede(pause time.Duration) (stop func()) {
	w, herd, stopped := c.world, make([]*actor, 12), false
	for i := range herd {
		herd[i] = c.newActor()
	}
	waves := sched.NewGroup(c.driver)
	waves.Go(func() {
		for ; !stopped; c.driver.Sleep(w.Between(0, 2*pause)) {
			c.keepsBooks = true
			keys, wave := herd[0].someAccounts(pick(w, 2, 2, 3, 4)), sched.NewGroup(c.driver)
			for _, a := range herd {
				a.timeout = pick(w, 30*time.Millisecond, 300*time.Millisecond, time.Second, time.Second, 3*time.Second)
				wave.Go(func() {
					a.process.Sleep(w.Between(0, c.syncTime))
					a.post(a.smallTxn(keys))
				})
			}
			wave.Wait()
		}
	})
	return func() { stopped = true; waves.Wait() }
}

// smallTxn draws a transaction over some of keys. Most are transfers. The others put, delete and compare, to come between those.
func (a *actor) smallTxn(keys []string) *check.Txn {
	w, order := a.world, a.world.Rand.Perm(len(keys))
	from, to, other, n := keys[order[0]], keys[order[1]], keys[order[len(keys)-1]], 1+w.Rand.Int64N(100)
	t := &check.Txn{Tag: a.tag(), Conditions: []check.Condition{{Test: check.AtLeast, Span: check.Point(from), Number: n}}}
	t.Then.Writes = []check.Write{{Key: from, Add: true, Amount: -n}, {Key: to, Add: true, Amount: n}}
	switch w.Rand.IntN(12) {
	case 0, 1:
		t.Conditions, t.Then.Writes[0].Amount = nil, n
	case 2:
		t.Then.Writes[1] = check.Write{Key: to, Value: a.valueFor(to)}
	case 3:
		t.Then.Writes[1] = check.Write{Key: to, Delete: true}
	case 4:
		t.Conditions[0] = check.Condition{Test: check.ValueIs, Span: check.Point(other), Comparison: pick(w, check.Less, check.Greater), Value: "3"}
	case 5:
		t.Conditions[0] = check.Condition{Test: check.WrittenAt, Span: check.Point(other), Comparison: check.Less, At: a.witness.clock}
	case 6:
		if other != to {
			t.Then.Writes = append(t.Then.Writes, check.Write{Key: other, Add: true, Amount: 1})
		}
	}
	return t
}

// What the counts of a run call the groups that crossed the network.
const (
	groupsOfSeveral      = "groups of several transactions"
	groupsAwayFromAnchor = "groups decided away from their anchors"
	delegated            = "transactions delegated to their home"
	clearingGroups       = "groups that cleared contended keys"
	groupsThatWaited     = "groups that waited for a key"
)

func (c *cluster) countGroups(r *pb.Request) {
	prepare, commit := r.GetPrepare().GetGroup(), r.GetCommit().GetGroup()
	if len(prepare.GetMembers()) > 1 || len(commit.GetMembers()) > 1 {
		c.counts[groupsOfSeveral]++
	}
	if commit.GetDelegated() {
		c.counts[delegated]++
	} else if commit != nil {
		c.counts[groupsAwayFromAnchor]++
	}
	if prepare.GetClearing() {
		c.counts[clearingGroups]++
	}
	if len(prepare.GetAwaited()) > 0 {
		c.counts[groupsThatWaited]++
	}
}

func preparesTxn(r *pb.Request) bool {
	return r.GetPrepare() != nil && r.GetPrepare().Lock.GetFence() == nil
}
