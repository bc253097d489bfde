package pb

import "testing"

func TestOnlyARevertOfOtherChangesIsUnrelated(t *testing.T) {
	revert := func(additive string, fields ...string) *Fix {
		return &Fix{At: 100, Source: &Fix_Revert{Revert: &FixRevert{Fields: fields, Additive: []string{additive}}}}
	}
	tagged := func(tag string) *Filter { return &Filter{Tags: []string{tag}} }
	earlier := &Job{To: 10, At: 50, Fix: revert("owed", "tax"), Rule: &Rule{Filter: &Filter{Tags: []string{"v2/pay"}, Users: []string{"ada"}, Until: 30}}}
	for name, c := range map[string]struct {
		fix       *Fix
		to        int64
		filter    *Filter
		unrelated bool
	}{
		"the same tag":          {revert("n"), 1, tagged("v2/pay"), false},
		"another tag":           {revert("n"), 1, tagged("v3"), true},
		"a prefix of the tag":   {revert("n"), 1, &Filter{TagPrefixes: []string{"v2"}}, false},
		"any tag of the user":   {revert("n"), 1, &Filter{Users: []string{"ada"}}, false},
		"another user":          {revert("n"), 1, &Filter{Users: []string{"bob"}}, true},
		"a later time":          {revert("n"), 30, tagged("v2/pay"), true},
		"its last moment":       {revert("n"), 29, tagged("v2/pay"), false},
		"an earlier time":       {revert("n"), 1, &Filter{Until: 10}, true},
		"its first moment":      {revert("n"), 1, &Filter{Until: 11}, false},
		"other fields":          {revert("n", "total"), 1, tagged("v2/pay"), true},
		"its additive field":    {revert("owed", "total"), 1, tagged("v2/pay"), false},
		"a snapshot before it":  {&Fix{At: 49, Source: revert("n").Source}, 1, tagged("v3"), false},
		"a fix that sets a row": {&Fix{At: 100}, 1, tagged("v3"), false},
	} {
		if got := earlier.IsUnrelated(c.fix, c.to, c.filter); got != c.unrelated {
			t.Errorf("%s: unrelated is %v", name, got)
		}
	}
}
