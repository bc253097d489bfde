package replica

import (
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const manySpanDeletes = 5000

func withManySpanDeletes(t *testing.T) *testHost {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	for n := range int64(manySpanDeletes) {
		h.env.Batch.NoteSpanDelete(2, keys.All(), 1+n, mvcc.Stored{})
	}
	return h
}

func (h *testHost) spanDeletes(rangeID uint64) int {
	reader, err := h.Reader(mvcc.View{Range: rangeID})
	h.Fatal(err)
	defer reader.Close()
	found, err := reader.SpanDeletes([]*pb.Span{keys.All()}, 0, math.MaxInt64-1)
	h.Fatal(err)
	return len(found)
}

func TestDivisionEndsWithEveryRecordInEveryHalf(t *testing.T) {
	for name, befall := range map[string]func(h *testHost){
		"nothing":   func(*testHost) {},
		"a restart": (*testHost).start,
		"a split that another node led": func(h *testHost) {
			whole := h.replicas[1].desc
			left, right := whole.CloneVT(), whole.CloneVT()
			left.Span.End, right.Span.Start, right.Id = []byte("t"), []byte("t"), 4
			h.replicas[1].applySplit(&pb.Command{Range: left, Right: right})
		},
		"mending": func(h *testHost) {
			span := keys.Prefix([]byte("q"))
			h.replicas[1].applyMend(&pb.Mend{Span: span, Records: []*pb.SpanDelete{{At: manySpanDeletes, Parts: []*pb.SpanDelete_Part{{Spans: []*pb.Span{span}}}}}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := withManySpanDeletes(t)
			h.splitAt("m")
			if h.spanDeletes(3) == manySpanDeletes {
				t.Fatal("the split moved every record at once")
			}
			for befall(h); h.env.Divide(); {
			}
			h.start()
			for _, r := range h.replicas {
				if n := h.spanDeletes(r.desc.Id); n != manySpanDeletes || h.env.Dividing(r.desc.Id) {
					t.Errorf("range %d has %d records, or is still dividing", r.desc.Id, n)
				}
			}
		})
	}
}

func TestDividingHalvesReadAndCollectNoRecords(t *testing.T) {
	h := withManySpanDeletes(t)
	h.splitAt("m")
	for _, r := range h.replicas {
		reader, err := r.Reader()
		h.Fatal(err)
		_, err = reader.SpanDeletes([]*pb.Span{r.desc.Span}, 0, manySpanDeletes)
		h.Fatal(reader.Close())
		if r.applied.Threshold = 10; !pb.Is(err, pb.Code_OVERLOADED) || r.Maintenance.Due() {
			t.Errorf("range %d would collect, or reading its records gives %v", r.desc.Id, err)
		}
	}
}

func TestDivisionLeavesNothingToAHalfThatHasGone(t *testing.T) {
	h := withManySpanDeletes(t)
	h.tombstones = map[uint64]*pb.Range{3: {Id: 3, Generation: 9}}
	for h.splitAt("m"); h.env.Divide(); {
	}
	if n := h.spanDeletes(3); n > 0 {
		t.Errorf("it has %d records", n)
	}
}

// Applying it would move all the records that are left at once, on every replica.
func TestLeaderBeginsNoSplitOfADividingHalf(t *testing.T) {
	h := withManySpanDeletes(t)
	h.splitAt("m")
	var answer *pb.Response
	h.replicas[0].Submit(NewRequest(&pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("f")}}}, 2*h.mono, func(resp *pb.Response) { answer = resp }).WithHalf(4, 0))
	for h.turn(); answer == nil; {
		h.syncOnce()
	}
	if answer.Error.GetCode() != pb.Code_OVERLOADED || !h.env.Dividing(2) {
		t.Errorf("the second split gave %v", answer)
	}
}
