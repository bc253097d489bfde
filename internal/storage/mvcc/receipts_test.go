package mvcc

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func receiptID(n int) []byte { return fmt.Appendf(nil, "%016d", n) }

func (f *fixture) addReceipts(anchor string, count int, at int64) {
	f.commit(func(b *Batch) {
		for i := range count {
			b.AddReceipt(&pb.KeyReceipt{Anchor: []byte(anchor), Id: receiptID(i), Digest: receiptID(-i), At: at, Succeeded: i%2 == 0})
		}
	})
}

func (f *fixture) wantReceipts(want string) {
	f.t.Helper()
	counts := map[string]int{}
	f.read(func(r *Reader) {
		_, err := r.EachReceipt(keys.All(), nil, func(receipt *pb.KeyReceipt) bool {
			counts[fmt.Sprintf("%s@%d", receipt.Anchor, receipt.At)]++
			return true
		})
		f.must(err)
	})
	if got := fmt.Sprint(counts); got != "map["+want+"]" {
		f.t.Errorf("receipts %s, want %s", got, want)
	}
}

func TestReceiptIsFoundByItsAnchorAndID(t *testing.T) {
	f := newFixture(t)
	f.addReceipts("a", 3, 10)
	f.addReceipts("a", 2, 20)
	f.addReceipts("a\x00", 5, 30)
	f.read(func(r *Reader) {
		for id, want := range []int64{20, 20, 10, 0} {
			got, err := r.Receipt([]byte("a"), receiptID(id))
			if err != nil || got.GetAt() != want || want != 0 && (got.Succeeded != (id%2 == 0) || string(got.Digest) != string(receiptID(-id))) {
				t.Errorf("receipt %d is %v, %v", id, got, err)
			}
		}
	})
	f.want("a", latest, "never")
}

func TestSnapshotReplacesReceipts(t *testing.T) {
	for _, versions := range []int{0, 10, 2 * smallSnapshot / 1000} {
		for _, receipts := range []int{0, 10, 2 * smallSnapshot / 40} {
			t.Run(fmt.Sprint(versions, receipts), func(t *testing.T) {
				from, to, span := newFixture(t), newFixture(t), keys.Prefix([]byte("m"))
				from.fill("m", versions, 10, 1000)
				from.addReceipts("m1", receipts, 10)
				from.addReceipts("z", 1, 10)
				for _, anchor := range []string{"a", "m-stale", "n-split-off"} {
					to.addReceipts(anchor, 1, 5)
				}
				_, err := to.receive(2, span, from.pieces(2, span, func() {})).Commit(&pb.Span{Start: []byte("m"), End: []byte("o")})
				to.must(err)
				to.must(to.engine.Flush())
				want := "a@5:1"
				if receipts > 0 {
					want += fmt.Sprint(" m1@10:", receipts)
				}
				to.crashed().wantReceipts(want)
				to.commit(func(b *Batch) { b.Clear(2, User, span) })
				to.wantReceipts("a@5:1")
			})
		}
	}
}

func TestCollectionDropsOnlyExpiredReceipts(t *testing.T) {
	f := newFixture(t)
	f.addReceipts("old", 50, 10)
	f.addReceipts("pinned", 1, 10)
	f.addReceipts("recent", 1, 25)
	f.addReceipts("window", 1, 40)
	f.view.Threshold, f.view.ReceiptsFrom = 30, 20
	f.view.Pinned = []*pb.Pinned_Part{{Span: keys.Prefix([]byte("p")), Threshold: 5}}
	if steps := f.collect(0, 30, 10, func() {}); steps < 4 {
		t.Errorf("the pass took only %d steps", steps)
	}
	f.wantReceipts("pinned@10:1 recent@25:1 window@40:1")
	f.view.ReceiptsFrom, f.view.Pinned = 100, nil
	f.collect(0, 30, 10, func() {})
	f.wantReceipts("window@40:1")
}

func TestRangeOfReceiptKeysSplitsAmongThem(t *testing.T) {
	f := newFixture(t)
	f.view.Span = keys.All()
	f.put("a", 1, "value", "")
	var anchors [][]byte
	for i := range 1000 {
		anchors = append(anchors, keys.ReceiptKey(receiptID(i)))
		f.addReceipts(string(anchors[i]), 1, 10)
	}
	f.read(func(r *Reader) {
		key, left, total, err := r.SplitKey(0)
		below := len(slices.DeleteFunc(anchors, func(anchor []byte) bool { return bytes.Compare(anchor, key) >= 0 }))
		if share := float64(left) / float64(total); err != nil || below < 490 || below > 510 || share < 0.49 || share > 0.51 {
			t.Errorf("%d receipts and %d bytes of %d are below %q: %v", below, left, total, key, err)
		}
	})
}
