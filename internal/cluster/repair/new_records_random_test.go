package repair

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// Rewinds of every kind pass over the records, and leave most of them new.
func TestNewRecordsCountAsTheirVersionsDoUnderAnyRewinds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s, tags := newStore(t), []string{"good", "bad", "worse"}
			s.random = rand.New(rand.NewPCG(seed, 0))
			anyRepair := func() Spec {
				spec := Spec{Spans: everything, To: began + s.random.Int64N(s.now-began), Rule: byTag(tags[s.random.IntN(3)], pb.Rule_Dependents(s.random.IntN(3)))}
				if s.random.IntN(3) == 0 {
					spec.Rule.Filter.Until = spec.To + 1 + s.random.Int64N(s.now-spec.To)
				}
				return spec
			}
			var rewinds []int64
			for job := range uint64(8) {
				for range 20 {
					s.commit(tags[s.random.IntN(3)], put(numbered("invoice/", s.random.IntN(400)), "due"), put(numbered("line/", s.random.IntN(400)), "x"))
				}
				spec := anyRepair()
				switch draw := s.random.IntN(5); {
				case draw == 0:
					spec.Rule = new(pb.Rule)
				case draw == 1 && job > 0:
					spec = undoOf(rewinds[s.random.IntN(len(rewinds))])
				}
				if s.random.IntN(3) == 0 {
					spec.Spans = under("line/")
				}
				s.apply(job+1, spec)
				if rewinds = append(rewinds, s.now); s.random.IntN(3) == 0 {
					s.settleAt(4)
				}
				for range 6 {
					s.auditChains(anyRepair())
				}
			}
		})
	}
}

// auditChains fails unless the index and the versions give a plan the same first page.
func (s *store) auditChains(spec Spec) *pb.PageResult {
	reader, err := s.engine.NewReader(s.views[0])
	s.must(err)
	defer reader.Close()
	q, limits := &pb.ChainsQuery{To: spec.To, Rule: spec.Rule, Summary: true}, query.NodeLimits
	limits.Audit = true
	page, err := query.Run(reader, &pb.Page{Spans: spec.Spans, At: s.now, Query: &pb.Page_Chains{Chains: q}}, limits)
	if err != nil {
		s.Fatalf("%.500v", err)
	}
	return page
}
