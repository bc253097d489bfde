package pb

import (
	"bytes"
	"cmp"
	"strings"
)

// Check returns the page's CheckQuery, or nil.
func (p *Page) Check() *CheckQuery { return cmp.Or(p.GetVersions().GetCheck(), p.GetRows().GetCheck()) }

// SeesErased reports whether the page is answered from erased keys too. Only a node may send such a one.
func (p *Page) SeesErased() bool {
	return p.GetChains() != nil || p.Check().GetOnlyCommits() || p.GetFix().GetSeesErased()
}

// AddsUp reports whether q is a query, and lists nothing.
func (q *CheckQuery) AddsUp() bool {
	return q != nil && len(q.ListBuckets) == 0 && !q.ListRows && !q.OnlyCommits
}

// Commit returns the transaction or rewind that made the break.
func (b *Break) Commit() CommitKey { return CommitKey{b.GetAt(), b.GetClient(), b.GetSequence()} }

// Compare gives the order in which breaks are listed.
func (b *Break) Compare(other *Break) int {
	if order := b.Commit().Compare(other.Commit()); order != 0 {
		return order
	}
	return cmp.Or(bytes.Compare(b.GetKey(), other.GetKey()), strings.Compare(b.GetGroup(), other.GetGroup()))
}

// Add adds the counts of another tally, and widens the times to cover it. The order of additions does not matter.
func (t *CheckTally) Add(other *CheckTally) {
	if t.First == 0 || cmp.Or(cmp.Compare(other.First, t.First), cmp.Compare(other.FirstTransaction, t.FirstTransaction)) < 0 {
		t.First, t.FirstTransaction = other.First, other.FirstTransaction
	}
	t.Breaks, t.Mends, t.Unsure, t.Last = t.Breaks+other.Breaks, t.Mends+other.Mends, t.Unsure+other.Unsure, max(t.Last, other.Last)
}

// Withheld reports whether the check was asked to freeze but will not, since the data broke it from the start.
func (s *CheckStatus) Withheld() bool {
	return s.GetCheck().GetFreezeAfter() > 0 && s.GetProgress().GetExisting() > 0 && !s.Check.AcceptExisting
}
