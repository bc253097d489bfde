package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// follow applies commands as a follower does: from their encoding, in one entry.
func (h *testHost) follow(r *Replica, commands ...*pb.Command) {
	r.lead = nil
	for _, c := range commands {
		c.Stamp = max(c.Stamp, h.env.Clock.Stamp())
		if c.Lock != nil {
			c.Lock.Stamp = c.Stamp
		}
	}
	owner{r}.Apply(r.Index()+1, r.applied.Term, encode(&pb.Commands{Commands: commands}))
	r.save()
}

func groupLock(id uint64, key string, value []byte) *pb.Lock {
	return &pb.Lock{
		Id: &pb.LockID{Low: id}, Spans: []*pb.Span{keys.Point([]byte(key))}, Anchor: []byte("afar"),
		Members: []*pb.Txn{{Client: 1, Sequence: id, Then: []*pb.Write{{Key: []byte(key), Value: value}}}},
	}
}

// storedState is what a restart would find now, and the number of locks and decisions in records of their own.
func (h *testHost) storedState(r *Replica) (s state, apart int) {
	h.Fatal(h.env.Batch.Commit())
	stored, err := h.engine.Records()
	h.Fatal(err)
	records, _ := cutChangeIndexRecord(stored[r.desc.Id])
	for _, record := range records {
		if strings.HasPrefix(record.Key, lockKey) || strings.HasPrefix(record.Key, decisionKey) {
			apart++
		}
	}
	s, err = decodeState(records)
	h.Fatal(err)
	return s, apart
}

func listLocksAndDecisions(s *state) (list []string) {
	for _, l := range s.lockTable().All() {
		list = append(list, fmt.Sprint("lock ", l.Id.Low))
	}
	for _, d := range s.decisions.table.All() {
		list = append(list, fmt.Sprint("decision ", d.Id.Low))
	}
	slices.Sort(list)
	return list
}

func TestEveryBatchLeavesJustTheLiveLocksAndDecisions(t *testing.T) {
	t.Parallel()
	h, random := newTestHost(t, &pb.Member{Node: 1, Since: 1}), rand.New(rand.NewPCG(1, 2))
	r, live := h.replicas[0], []string{}
	mostApart, mostCarried := 0, 0
	for id := uint64(1); id < 4000; id++ {
		c := &pb.Command{}
		if random.IntN(200) == 0 {
			c.Stamp = h.env.Clock.Stamp() + carriedFor
		}
		switch n := random.IntN(100 + len(live)); {
		case n < 40:
			c.Lock, live = groupLock(id, "k", make([]byte, 1<<random.IntN(13))), append(live, fmt.Sprint("lock ", id))
		case n < 100:
			c.Decision = &pb.Decision{Id: &pb.LockID{Low: id}, Anchor: []byte("k"), Outcome: &pb.Outcome{At: 1, Members: []*pb.Outcome{{At: 1}}}}
			live = append(live, fmt.Sprint("decision ", id))
		default:
			kind, gone := "", &pb.LockID{}
			_, err := fmt.Sscan(live[n-100], &kind, &gone.Low)
			if h.Fatal(err); kind == "lock" {
				c.Resolve = &pb.Resolve{Id: gone, Outcome: &pb.Outcome{}}
			} else {
				c.Forget = []*pb.LockID{gone}
			}
			live = slices.Delete(live, n-100, n-99)
		}
		if h.follow(r, c); random.IntN(10) > 0 {
			continue
		}
		stored, apart := h.storedState(r)
		if got, want := listLocksAndDecisions(&stored), slices.Sorted(slices.Values(live)); !slices.Equal(got, want) {
			t.Fatalf("after %d commands the engine has %v, and not %v", id, got, want)
		}
		if census := r.Census(); int(census.Locks+census.Decisions) != len(live) {
			t.Fatalf("the replica counts %+v of %d", census, len(live))
		}
		mostApart, mostCarried = max(mostApart, apart), max(mostCarried, len(live)-apart)
		if random.IntN(10) == 0 { // a restart
			r.state = stored
		}
	}
	if mostApart < 20 || mostCarried < 20 {
		t.Errorf("at most %d had their own records, and %d were carried", mostApart, mostCarried)
	}
}

// Release 0.5.0 carries decisions in the applied record too.
func TestDecisionsThatWereCarriedGetRecords(t *testing.T) {
	t.Parallel()
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	old := r.applied.CloneVT()
	for id := range uint64(2) {
		old.Decisions = append(old.Decisions, &pb.Decision{Id: &pb.LockID{Low: id + 1}, Anchor: []byte("k"), Outcome: &pb.Outcome{At: 1}})
	}
	h.env.Batch.RewriteRecord(r.desc.Id, appliedKey, func([]byte) []byte { return encode(old) })
	r.state, _ = h.storedState(r)
	h.follow(r, &pb.Command{Forget: []*pb.LockID{{Low: 1}}})
	stored, apart := h.storedState(r)
	if got := listLocksAndDecisions(&stored); !slices.Equal(got, []string{"decision 2"}) || apart != 1 {
		t.Errorf("the engine has %v, with %d records of their own", got, apart)
	}
}

func TestTombstoneReplacesTheAppliedRecordOfItsBatch(t *testing.T) {
	t.Parallel()
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	h.follow(r, &pb.Command{Lock: groupLock(1, "k", nil)})
	h.Remove(r, r.desc)
	h.Fatal(h.env.Batch.Commit())
	stored, err := h.engine.Records()
	h.Fatal(err)
	if by, _ := Tombstone(stored[r.desc.Id]); by == nil {
		t.Errorf("the removed replica has left %q", stored[r.desc.Id])
	}
}
