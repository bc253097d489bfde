package check

import (
	"testing"
	"time"
)

func TestRegister(t *testing.T) {
	change := func(value string, second int, outcome Outcome) *Assignment {
		at := time.Duration(second) * time.Second
		return &Assignment{Call: Call{Invoked: at, Returned: at + 1, Outcome: outcome, Clock: at.Microseconds()}, Value: value, Began: at.Microseconds()}
	}
	for name, test := range map[string]struct {
		changes []*Assignment
		legal   bool
	}{
		"the latest":           {[]*Assignment{change("b", 1, OK), change("a", 2, OK)}, true},
		"lost":                 {[]*Assignment{change("a", 1, OK), change("b", 2, OK)}, false},
		"refused":              {[]*Assignment{change("a", 1, Failed)}, false},
		"late, but in time":    {[]*Assignment{change("a", 1, Unknown), change("b", 2, OK)}, true},
		"past its life":        {[]*Assignment{change("a", 1, Unknown), change("b", 30, OK)}, false},
		"perhaps not replaced": {[]*Assignment{change("a", 1, OK), change("b", 2, Unknown)}, true},
		"replaced meanwhile":   {[]*Assignment{change("a", 1, OK), change("b", 61, OK)}, true},
	} {
		r := NewRegister("r", "")
		for _, c := range test.changes {
			r.Add(c)
		}
		if err := r.Check(time.Minute, "a"); (err == nil) != test.legal {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
