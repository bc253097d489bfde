package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
)

// firstErasure plays a scenario on a follower that is about to go back to before the cluster's first erasure.
func firstErasure(t *testing.T, scenario func(y *tenancy, m *machine)) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("wrong", 2)
		c.driver.Sleep(2 * time.Second)
		m := c.replicasOf("t")[1]
		if answered := y.readsAnswered(m); len(answered) != len(y.readsOfThePast()) {
			c.fail("scenario", "before the erasure, %s answers only %v", m.address, answered)
		}
		y.writeEach("right", 1) // which stores that the others are committed
		scenario(y, m)
		y.end()
	})
}

// readsOfThePast returns each request that a replica could answer by itself with the first tenant's data.
// Scans and queries ask for rows, feeds and backups for versions, and previews for a diff or a plan.
func (y *tenancy) readsOfThePast() []*pb.Request {
	key, from, at := y.tenants[0].key("sum"), int64(y.times[0]), int64(y.times[1])
	reads := []*pb.Request{{Pinned: true, Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{key}, At: at}}}}
	for _, p := range []*pb.Page{
		{Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}},
		{Query: &pb.Page_History{History: &pb.HistoryQuery{Earliest: from}}},
		{Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: from}}},
		{Query: &pb.Page_Versions{Versions: &pb.VersionsQuery{From: from}}},
	} {
		p.Spans, p.At = []*pb.Span{keys.Point(key)}, at
		reads = append(reads, &pb.Request{Pinned: true, Op: &pb.Request_Page{Page: p}})
	}
	return reads
}

// readsAnswered returns a machine's answers that say nothing of an erasure.
func (y *tenancy) readsAnswered(m *machine) (answers []*pb.Response) {
	for _, req := range y.readsOfThePast() {
		if resp := y.admin.ask(m, req); resp.Error == nil && len(resp.Erased) == 0 {
			answers = append(answers, resp)
		}
	}
	return answers
}

// mustHide keeps reading from a machine, for longer than any of its timers.
func (y *tenancy) mustHide(m *machine) {
	for until := y.driver.Mono() + 15*time.Second; y.driver.Mono() < until; y.driver.Sleep(100 * time.Millisecond) {
		if answered := y.readsAnswered(m); len(answered) > 0 {
			y.fail(erasureRule, "%s has given %d answers for an erased tenant: %v", m.address, len(answered), answered)
		}
	}
}

func TestFirstErasureHoldsOnAnOldDiskThatIsCutOff(t *testing.T) {
	firstErasure(t, func(y *tenancy, m *machine) {
		old := m.disk.Synced()
		y.eraseSoon(y.tenants[0])
		defer y.separate([]string{m.address}, y.others(m))()
		y.replaceDisk(m, old)()
		y.mustHide(m)
		y.readAll()
	})
}

func TestFirstErasureHoldsAfterARevertThatIsCutOff(t *testing.T) {
	firstErasure(t, func(y *tenancy, m *machine) {
		old := y.takeSnapshot(m)
		y.eraseSoon(y.tenants[0])
		defer y.separate([]string{m.address}, y.others(m))()
		y.revert(m, old, true)
		y.mustHide(m)
	})
}

// Such a node reports to itself, and must not take the list of erasures from its own old memory.
func TestFirstErasureHoldsAfterTheMetaLeaderIsReverted(t *testing.T) {
	firstErasure(t, func(y *tenancy, _ *machine) {
		m := y.having([]uint32{y.metaRoute().Leader})[0]
		old := y.takeSnapshot(m)
		y.eraseSoon(y.tenants[0])
		defer y.separate([]string{m.address}, y.others(m))()
		y.revert(m, old, true)
		y.mustHide(m)
	})
}

// Its history may be all that is left of the cluster.
func TestLastNodeGivesItsHistoryOnceItIsTrusted(t *testing.T) {
	firstErasure(t, func(y *tenancy, m *machine) {
		y.onAll(y.machines, y.powerOff)
		y.start(m)
		y.mustHide(m)
		y.trustSoon(m)
		y.driver.Sleep(time.Second)
		if answered := y.readsAnswered(m); len(answered) != len(y.readsOfThePast()) {
			y.fail("scenario", "%s answers only %v", m.address, answered)
		}
		y.heal()
	})
}

// trustSoon vouches for a machine that is about to wait for nodes that have stopped.
func (c *cluster) trustSoon(m *machine) {
	c.eventually("the operator's trust", func() error {
		if !c.trust(m, c.stopped) {
			return errors.New(m.address + " does not ask for it")
		}
		return nil
	})
}

// The other nodes reach only the clone, so nobody asks the original. Then the client's connection leads there.
func TestErasureHoldsForAClientThatReachesTheOriginalOfAClone(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("wrong", 2)
		c.driver.Sleep(2 * time.Second)
		m := c.replicasOf("t")[1]
		incarnation := c.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}}).GetNodeStatus().Keeper.Incarnation
		defer c.loseWhile(func(_, _ string, message any) bool {
			req, _ := message.(*pb.Request)
			return req.GetReport().GetStatus().GetKeeper().GetIncarnation() == incarnation
		})()
		revealed := false
		c.clone(m, &simnet.Sharing{Apart: true, Reaches: func(from string) bool { return revealed && from == c.admin.address }})
		y.eraseSoon(y.tenants[0])
		revealed = true
		if answered := y.readsAnswered(m); len(answered) > 0 {
			c.fail(erasureRule, "the original has answered %v", answered)
		}
		for _, req := range y.readsOfThePast() {
			if req.HiddenErasures = 1; y.admin.ask(m, req).Error.GetCode() != pb.Code_WRONG_NODE {
				c.fail(erasureRule, "the original has not refused %v", req)
			}
		}
		c.endOriginal(m)
		y.end()
	})
}

// Its clocks stand still meanwhile, so it wakes with its lease on history unspent.
func TestPausedLostNodeGivesNoErasedHistoryAsItWakes(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("wrong", 2)
		c.driver.Sleep(2 * time.Second)
		m := c.replicasOf("t")[1]
		reconnect, thaw := c.separate([]string{m.address}, c.others(m)), c.freezeMachine(m)
		c.eventually("the loss", func() error { return c.declareLost(m.id) })
		y.eraseSoon(y.tenants[0])
		thaw()
		y.mustHide(m)
		c.wipe(m)()
		reconnect()
		y.end()
	})
}

// They are no majority of the range, but they echo each other.
func TestTwoPausedLostNodesGiveNoErasedHistoryAsTheyWake(t *testing.T) {
	s := calm(5)
	s.zones = 3
	play(t, s, func(c *cluster) {
		y := c.newTenancy(2)
		y.pinAll()
		y.writeEach("wrong", 2)
		c.driver.Sleep(2 * time.Second)
		m, other := c.machines[0], c.machines[3] // one zone
		if slices.Contains(c.replicasOf("t"), other) {
			m, other = other, m
		}
		reconnect := c.separate([]string{m.address, other.address}, c.others(m, other))
		thaw := together(c.freezeMachine(m), c.freezeMachine(other))
		c.eventually("the loss", func() error { return errors.Join(c.declareLost(m.id), c.declareLost(other.id)) })
		y.eraseSoon(y.tenants[0])
		thaw()
		for until := c.driver.Mono() + 6*time.Second; c.driver.Mono() < until; c.driver.Sleep(100 * time.Millisecond) {
			if len(y.readsAnswered(m)) > 0 {
				t.Error("a lost node has given erased history")
			}
		}
		y.mustHide(m)
		together(c.wipe(m), c.wipe(other))()
		reconnect()
		y.end()
	})
}
