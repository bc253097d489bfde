package txn

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// part is one range's answer to a prepare of the transaction's keys within hull.
type part struct {
	hull *pb.Span
	*pb.PrepareResult
}

func (p part) effect(succeeded bool) *pb.Effect {
	if succeeded {
		return p.Then
	}
	return p.Otherwise
}

// total returns what a branch does in all the prepared ranges.
func (a *attempt) total(succeeded bool) *pb.Effect {
	total := &pb.Effect{}
	for _, p := range a.prepared {
		f := p.effect(succeeded)
		total.Count, total.Error = total.Count+f.GetCount(), cmp.Or(total.Error, f.GetError())
	}
	return total
}

// sums returns the results of all the adds that committed, given the anchor's answer with those in home.
func (a *attempt) sums(home *pb.Span, result *pb.TxnResult) []int64 {
	added := keys.Added(keys.Branch(a.txn, result.Succeeded))
	if len(added) == 0 {
		return nil
	}
	sums := make([]int64, len(added))
	place := func(within *pb.Span, part []int64) {
		for i, key := range added {
			if keys.Contains(within, key) {
				sums[i], part = part[0], part[1:]
			}
		}
	}
	if home != nil {
		place(home, result.Sums)
	}
	for _, p := range a.prepared {
		place(p.hull, p.effect(result.Succeeded).GetSums())
	}
	return sums
}
