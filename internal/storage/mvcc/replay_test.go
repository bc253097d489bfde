package mvcc

import (
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAChainTooLongForMemoryIsRefusedButItsKeyIsRead(t *testing.T) {
	const longest = 100
	f := newFixture(t)
	for at := int64(2); at <= longest+2; at++ {
		f.put("k", at, strconv.FormatInt(at, 10), map[bool]string{true: "bad"}[at > 50])
	}
	f.view.Markers = []*pb.Marker{{Spans: everything, At: 200, To: 1, Job: 1, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"bad"}}}}}
	for name, test := range map[string]struct {
		visit   func(*Cursor)
		refused bool
	}{
		"the longest chain": {func(c *Cursor) { c.Chain(2, 199) }, false},
		"a longer one":      {func(c *Cursor) { c.Chain(1, 199) }, true},
		"its writes alone":  {func(c *Cursor) { c.Since(1, 199, nil) }, true},
		"the chosen ones":   {func(c *Cursor) { c.Since(1, 199, f.view.Markers[0].Rule.Filter) }, false},
		"a read": {func(c *Cursor) {
			if got := c.Copy(c.AsOf(200)); string(got.Value) != "50" {
				t.Errorf("the key holds %v", got)
			}
		}, false},
	} {
		f.read(func(r *Reader) {
			r.longestChain = longest
			_, err := r.Each(Walk{Spans: everything, UpTo: 199}, func(c *Cursor) bool {
				test.visit(c)
				return true
			})
			if pb.Is(err, pb.Code_LIMIT) != test.refused || !test.refused && err != nil {
				t.Errorf("%s: %v", name, err)
			}
		})
	}
}
