package query

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// The index has all of a chain but its base, and to read that from the versions is most of the work of a page. The planner
// wants it only to replay adds, and to tell whether a key that goes back to its base is then below zero. So a chain of puts
// that cannot go back to its base is sent as if the key had been absent. It must be short, since then it is sent whole again if an add comes.

// sparesBases reports whether the page may leave out any base.
func (c *chainsPage) sparesBases() bool {
	q := c.query
	return c.passes != nil && len(c.passes.all) == 0 && c.totals == nil && !c.countsOnly && !c.sliced() && q.Skip == 0 && !q.OpenAdds &&
		(len(c.known) == 0 || !keys.Below(c.known[0], c.request.Spans[len(c.request.Spans)-1].End))
}

// isBaseless reports whether a chain that has its roles has no add, and leaves the key either as it is or with the value of one of its writes.
func isBaseless(c *chain.Chain) bool {
	stays, mayGo := false, false
	for i := range c.Writes {
		w := &c.Writes[i]
		if w.Kind == chain.Add {
			return false
		}
		stays, mayGo = stays || w.Role == chain.StaysOn, mayGo || w.On && w.Role != chain.StaysOn
	}
	return stays || !mayGo
}
