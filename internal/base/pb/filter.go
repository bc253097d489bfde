package pb

import (
	"slices"
	"strings"
)

// Empty reports whether the filter chooses every write. A nil filter does.
func (f *Filter) Empty() bool { return !f.ByTag() && len(f.GetUsers()) == 0 && f.GetUntil() == 0 }

// ByTag reports whether the filter tests tags.
func (f *Filter) ByTag() bool {
	return len(f.GetTags())+len(f.GetTagPrefixes()) > 0 || f.GetUntagged()
}

// ByID reports whether the filter names transactions.
func (f *Filter) ByID() bool { return f.GetTransaction() != 0 || f.GetList() != nil }

// Matches reports whether the filter chooses a write with this tag, by this user, committed at this timestamp.
func (f *Filter) Matches(tag, user string, at int64) bool {
	if f == nil {
		return true
	}
	return (f.Until == 0 || at <= f.Until) && (len(f.Users) == 0 || slices.Contains(f.Users, user)) && f.matchesTag(tag)
}

// Names reports whether a transaction is the one that the filter names, if it names one.
func (f *Filter) Names(txn uint64) bool { return f.GetTransaction() == 0 || f.Transaction == txn }

// SameWriters reports whether Matches is the same for two filters.
func (f *Filter) SameWriters(g *Filter) bool {
	return f == g || f.Until == g.Until && f.Untagged == g.Untagged && slices.Equal(f.Users, g.Users) && slices.Equal(f.Tags, g.Tags) && slices.Equal(f.TagPrefixes, g.TagPrefixes)
}

// SharesTagWith reports whether some tag, or the lack of one, passes both filters.
func (f *Filter) SharesTagWith(g *Filter) bool {
	return !f.ByTag() || !g.ByTag() || f.Untagged && g.Untagged ||
		slices.ContainsFunc(slices.Concat(f.Tags, f.TagPrefixes), g.matchesTag) || slices.ContainsFunc(slices.Concat(g.Tags, g.TagPrefixes), f.matchesTag)
}

func (f *Filter) matchesTag(tag string) bool {
	if tag == "" {
		return f.Untagged || !f.ByTag()
	}
	return !f.ByTag() || slices.Contains(f.Tags, tag) ||
		slices.ContainsFunc(f.TagPrefixes, func(prefix string) bool { return strings.HasPrefix(tag, prefix) })
}
