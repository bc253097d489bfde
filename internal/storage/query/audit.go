package query

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// audit answers a planner's query twice more, whole: once with the index, and once from the versions alone. It fails if they differ.
func audit(r *mvcc.Reader, request *pb.Page) error {
	request = request.CloneVT()
	request.Limit = 0
	if q := request.GetChains(); q != nil && (q.Since == 0 || q.Tally || q.Rule.GetUndoes() != 0 && len(q.Known) == 0) && q.Skip == 0 && !q.OpenAdds {
		q.CensusLimit, q.MayCut = 0, false
	} else if q := request.GetPlan(); !q.GetRule().Selective() || q.Writes != nil || len(q.Times) > 0 { // more keys than Times names do no harm
		return nil
	}
	const unlimited = 1 << 27
	var pages [2]*pb.PageResult
	for i, indexed := range []bool{true, false} {
		r.Aside(indexed, func() { pages[i], _ = Run(r, request, Limits{Bytes: unlimited, Work: unlimited, LongChain: unlimited}) })
		if pages[i] == nil || pages[i].More { // the page itself meets any error that matters
			return nil
		}
		sortCensus(pages[i].Census, request.GetChains().GetTo())
	}
	if encoded, other := marshal(pages[0]), marshal(pages[1]); !slices.Equal(encoded, other) {
		return pb.Errorf(pb.Code_INTERNAL, "for %v, the index gives %v, and the versions give %v", request, pages[0], pages[1])
	}
	return nil
}

func marshal(page *pb.PageResult) []byte {
	encoded, _ := page.MarshalVT() // it fails on nothing
	return encoded
}

// sortCensus puts a census in an order that does not depend on how it was read.
func sortCensus(c *pb.Census, origin int64) {
	if c == nil {
		return
	}
	var writes [][]byte
	for rest := c.Writes; len(rest) > 0; {
		_, next := chain.CutCounted(rest, origin)
		writes, rest = append(writes, rest[:len(rest)-len(next)]), next
	}
	slices.SortFunc(writes, func(a, b []byte) int { return cmp.Compare(string(a), string(b)) })
	c.Writes = slices.Concat(writes...)
	slices.Sort(c.Alone)
	slices.Sort(c.Samples)
}
