package pb

import (
	"cmp"
	"slices"
)

// MergeDoubts returns new spans, in order and apart, that cover just what those of the lists do.
func MergeDoubts(lists ...[]*Doubt) (merged []*Doubt) {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(a, b *Doubt) int { return cmp.Compare(a.From, b.From) })
	for _, d := range all {
		switch n := len(merged); {
		case n == 0 || merged[n-1].To != 0 && merged[n-1].To < d.From:
			merged = append(merged, &Doubt{From: d.From, To: d.To})
		case d.To == 0 || merged[n-1].To != 0 && merged[n-1].To < d.To:
			merged[n-1].To = d.To
		}
	}
	return merged
}
