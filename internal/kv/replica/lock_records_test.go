package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A new kind of record fails this test until it has an example here.
func TestEveryKindOfRecordIsSplitOnDiskAsInMemory(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r, never := h.replicas[0], int64(1<<60)
	for i, spans := range [][]*pb.Span{between("a", "c"), between("k", "p"), between("x", "z")} {
		id := uint64(1 + i)
		r.locks.add(r.records(), newLock(&pb.Lock{Id: &pb.LockID{Low: id}, Spans: spans, Deadline: never}), true)
		r.decisions.add(r.records(), &pb.Decision{Id: &pb.LockID{Low: id}, Anchor: spans[0].Start, KeepUntil: never})
		r.markers.add(r.records(), &pb.Marker{Job: id, At: 5, Spans: spans})
		r.staged.add(r.records(), &pb.Stage{Job: id, Spans: spans, Expires: never})
		r.fixes.set(r.records(), &pb.StagedFix{Job: id, Span: spans[0], Expires: never})
		r.erasures.set(r.records(), append(r.erasures.hidden, spans...), append(r.erasures.deleted, spans...))
		r.gaps.set(r.records(), append(r.gaps, &pb.Gap{Span: spans[0], Until: int64(id)}))
		r.commits.set(r.records(), append(r.commits, &pb.RewindCommit{Job: id}))
		r.freezes.add(r.records(), &pb.Freeze{Added: int64(id), Spans: spans, Expires: never})
		r.pinned.set(r.records(), append(r.pinned, &pb.Pinned_Part{Span: spans[0], Threshold: int64(id)}))
		r.counters.take(r.records(), &pb.CounterRules{Revision: int64(id)})
	}
	h.splitAt("m")
	h.Fatal(h.env.Batch.Commit())
	stored, err := h.engine.Records()
	h.Fatal(err)
	show := func(s *state) string {
		return fmt.Sprint(s.lockTable().All(), s.decisions.table.All(), s.markers, s.staged, s.fixes, s.freezes, s.pinned, s.erasures.hidden, s.erasures.deleted, s.gaps, s.commits, s.counters.rules)
	}
	for i, half := range h.replicas {
		records := stored[half.desc.Id]
		loaded, err := decodeState(records)
		if h.Fatal(err); show(&loaded) != show(&half.state) {
			t.Errorf("half %d has %s in memory, and %s on disk", i, show(&half.state), show(&loaded))
		}
		counts := [...]int{half.locks.len(), len(half.markers), len(half.staged), len(half.fixes), len(half.freezes), len(half.pinned), half.decisions.table.Len()}
		if counts != [...]int{2, 2, 2, 2, 2, 2, 2 - i} {
			t.Errorf("half %d has %s", i, show(&half.state))
		}
		for _, kind := range recordKinds {
			if !slices.ContainsFunc(records, func(rec mvcc.Record) bool { return strings.HasPrefix(rec.Key, kind.prefix) }) {
				t.Errorf("half %d has no record of kind %q", i, kind.prefix)
			}
		}
	}
}
