package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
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
