package pb

import "testing"

func TestFilterPassesWritesThatPassEachTest(t *testing.T) {
	tags := &Filter{Tags: []string{"a", "b"}, TagPrefixes: []string{"v2/"}}
	all := &Filter{Tags: []string{"a"}, Untagged: true, Users: []string{"ann", "bo"}, Until: 10}
	for _, c := range []struct {
		filter    *Filter
		tag, user string
		at        int64
		want      bool
	}{
		{nil, "a", "ann", 1, true},
		{&Filter{}, "", "", 1, true},
		{tags, "b", "", 1, true},
		{tags, "v2/pay", "", 1, true},
		{tags, "ab", "", 1, false},
		{tags, "", "", 1, false},
		{&Filter{Untagged: true}, "a", "", 1, false},
		{&Filter{Users: []string{"ann"}}, "", "ann", 1, true},
		{all, "", "bo", 10, true},
		{all, "a", "bo", 11, false},
		{all, "a", "cy", 10, false},
		{all, "a", "", 10, false},
		{all, "b", "ann", 10, false},
	} {
		if got := c.filter.Matches(c.tag, c.user, c.at); got != c.want {
			t.Errorf("{%v} on tag %q, user %q at %d: got %t", c.filter, c.tag, c.user, c.at, got)
		}
	}
}
