package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestLockHoldsUpOnlyLaterReadsOfKeysThatItMayWrite(t *testing.T) {
	locks := lockTable{list: []*lock{newLock(&pb.Lock{Stamp: 10, Spans: between("a", "f"), Shared: between("d", "f")})}}
	for _, c := range []struct {
		key   string
		at    int64
		waits bool
	}{{"b", 11, true}, {"b", 10, false}, {"e", 11, false}, {"g", 11, false}} {
		if waits := locks.below(putOf(c.key), c.at) != nil; waits != c.waits {
			t.Errorf("%+v: got %t", c, waits)
		}
	}
}

func TestHoldCountsOnlyFromItsGrantUntilItExpires(t *testing.T) {
	var holds holdTable
	id, spans := &pb.LockID{Low: 1}, between("a", "f")
	holds.add(hold{id: idOf(id), spans: spans, since: 10, expires: time.Second})
	holds.add(hold{owner: 7, age: 5, spans: spans, expires: time.Second})
	if holds.held(id, between("a", "g"), 10, 0) {
		t.Error("the reader's hold must count only for its own keys")
	}
	if !holds.held(id, spans, 10, 0) || holds.held(id, spans, 9, 0) || holds.held(id, spans, 10, time.Second) {
		t.Error("the reader's hold must count from timestamp 10, for a second")
	}
	if !holds.hasRival(spans, 8, 5, 0) || holds.hasRival(spans, 7, 5, 0) || holds.hasRival(spans, 8, 4, 0) || holds.hasRival(spans, 8, 5, time.Second) {
		t.Error("the claim must be a rival only to others who are no older, for a second")
	}
}

// A new kind of record fails this test until it has an example here.
func TestEveryKindOfRecordIsSplitOnDiskAsInMemory(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r, never := h.replicas[0], int64(1<<60)
	for i, spans := range [][]*pb.Span{between("a", "c"), between("k", "p"), between("x", "z")} {
		id := uint64(1 + i)
		r.locks.add(r.records(), &pb.Lock{Id: &pb.LockID{Low: id}, Spans: spans, Deadline: never})
		r.decisions.add(r.records(), &pb.Decision{Id: &pb.LockID{Low: id}, Anchor: spans[0].Start, KeepUntil: never})
		r.markers.add(r.records(), &pb.Marker{Job: id, At: 5, Spans: spans})
		r.staged.add(r.records(), &pb.Stage{Job: id, Spans: spans, Expires: never})
		r.erasures.set(r.records(), append(r.erasures.hidden, spans...), append(r.erasures.deleted, spans...))
		r.gaps.set(r.records(), append(r.gaps, &pb.Gap{Span: spans[0], Until: int64(id)}))
		r.commits.set(r.records(), append(r.commits, &pb.RewindCommit{Job: id}))
		r.freezes.add(r.records(), &pb.Freeze{Added: int64(id), Spans: spans, Expires: never})
		r.pinned.set(r.records(), append(r.pinned, &pb.Pinned_Part{Span: spans[0], Threshold: int64(id)}))
	}
	h.splitAt("m")
	h.Fatal(h.env.Batch.Commit())
	stored, err := h.engine.Records()
	h.Fatal(err)
	show := func(s *state) string {
		return fmt.Sprint(s.locks.all(), s.decisions.all(), s.markers, s.staged, s.freezes, s.pinned, s.erasures.hidden, s.erasures.deleted, s.gaps, s.commits)
	}
	for i, half := range h.replicas {
		records := stored[half.desc.Id]
		loaded, err := decodeState(records)
		if h.Fatal(err); show(&loaded) != show(&half.state) {
			t.Errorf("half %d has %s in memory, and %s on disk", i, show(&half.state), show(&loaded))
		}
		counts := [...]int{half.locks.len(), len(half.markers), len(half.staged), len(half.freezes), len(half.pinned), half.decisions.len()}
		if counts != [...]int{2, 2, 2, 2, 2, 2 - i} {
			t.Errorf("half %d has %s", i, show(&half.state))
		}
		for _, kind := range recordKinds {
			if !slices.ContainsFunc(records, func(rec mvcc.Record) bool { return strings.HasPrefix(rec.Key, kind.prefix) }) {
				t.Errorf("half %d has no record of kind %q", i, kind.prefix)
			}
		}
	}
}
