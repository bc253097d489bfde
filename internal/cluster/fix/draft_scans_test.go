package fix

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestScanTreeFindsTheScansThatMeetASpan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	span := func() *pb.Span {
		start := byte(random.IntN(40))
		if random.IntN(20) == 0 {
			return &pb.Span{Start: []byte{start}}
		}
		return &pb.Span{Start: []byte{start}, End: []byte{start + 1 + byte(random.IntN(6))}}
	}
	for round := range 2000 {
		var scans []draftRead
		var want, got []int
		asked := span()
		for txn := range round % 30 {
			if scans = append(scans, draftRead{span(), txn}); keys.Overlap(scans[txn].Span, asked) {
				want = append(want, txn)
			}
		}
		newScanTree(scans).meeting(asked, func(scan draftRead) { got = append(got, scan.txn) })
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Fatalf("%v meets %v of %v, and not %v", asked, want, scans, got)
		}
	}
}

// A change is checked against the scans of a draft in which each invoice has scanned its own postings.
func BenchmarkChangeAmongScans(b *testing.B) {
	for _, n := range []int{10, 100_000} {
		b.Run(fmt.Sprint(n), func(b *testing.B) {
			scans := make([]draftRead, n)
			for i := range scans {
				scans[i] = draftRead{keys.Prefix(fmt.Appendf(nil, "posting/%06d/", i)), i}
			}
			tree, change := newScanTree(scans), keys.Point(fmt.Appendf(nil, "posting/%06d/tax", n/3))
			for b.Loop() {
				tree.meeting(change, func(draftRead) {})
			}
		})
	}
}
