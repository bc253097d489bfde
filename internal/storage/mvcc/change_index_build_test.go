package mvcc

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// indexed returns how many versions after a threshold the stored index of range 2 lists, or -1 if it has a gap.
func (f *fixture) indexed(threshold, lastWrite int64) (count int) {
	records, err := f.engine.Records()
	f.must(err)
	var record []byte
	for _, r := range records[2] {
		if r.Key == ChangeIndexRecord {
			record = r.Value
		}
	}
	x, err := OpenChangeIndex(2, record, threshold, lastWrite)
	f.must(err)
	f.view = View{Range: 2, Span: keys.All(), ChangeIndex: *x, Threshold: threshold}
	f.read(func(r *Reader) {
		all, err := r.Tally(everything, threshold, lastWrite, false, func(int64, int64) bool { return true }, func(run Run) bool {
			count += int(run.Count)
			return true
		})
		if f.must(err); !all {
			count = -1
		}
	})
	return count
}

func TestASnapshotArrivesWithItsIndex(t *testing.T) {
	from, to := newFixture(t), newFixture(t)
	for _, at := range []int64{10, 20, 30} {
		from.fill("k", 1000, at, 1000)
	}
	receive := func(plan ChangeIndexPlan) {
		out, err := from.engine.NewOutgoing(2, User, keys.All())
		from.must(err)
		in, err := to.engine.NewIncoming(2, User, keys.All())
		to.must(err)
		in.BuildChangeIndex(func([]Record) ChangeIndexPlan { return plan })
		for last := false; !last; {
			var data []byte
			data, last, err = out.Next(1 << 16)
			from.must(err)
			to.must(in.Add(data))
		}
		records, err := in.Commit(keys.All())
		to.must(err)
		_, err = in.StoreChangeIndex(records)
		to.must(err)
	}
	for _, chunkBytes := range []int{100, 700} { // the second replaces the first's chunks
		if receive(ChangeIndexPlan{After: 10, UpTo: 30, ChunkBytes: chunkBytes}); to.indexed(10, 30) != 2000 {
			t.Errorf("the index lists %d versions", to.indexed(10, 30))
		}
	}
	if receive(ChangeIndexPlan{After: 10, UpTo: 29, ChunkBytes: 100}); to.indexed(10, 29) != 1000 || to.indexed(10, 30) != -1 {
		t.Error("the index does not end where it was told to")
	}
	if to.crashed().indexed(10, 29) != -1 {
		t.Error("an index that was lost has no gap")
	}
}

func TestARestoreIndexesEachVersionOnce(t *testing.T) {
	f := newFixture(t)
	r, err := f.engine.NewRestorer(&pb.Range{Id: 2, Span: keys.All()}, ChangeIndexPlan{UpTo: 40, ChunkBytes: 100})
	f.must(err)
	defer r.Close()
	// The last increment repeats the history beneath a rewind.
	for _, c := range []struct {
		from     int64
		versions []int64
	}{{10, []int64{20, 10}}, {30, []int64{40, 30, 20}}, {20, []int64{30}}} {
		for i := range 500 {
			for _, at := range c.versions {
				f.must(r.AddVersion(&pb.KeyVersion{Key: fmt.Appendf(nil, "k%03d", i), At: at, Exists: true, Count: 1}, c.from))
			}
		}
		f.must(r.EndCopy())
	}
	if f.must(r.Finish()); f.indexed(10, 40) != 1500 {
		t.Errorf("the index lists %d versions", f.indexed(10, 40))
	}
}
