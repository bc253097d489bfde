package check

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

func TestOnlyAnInheritedRewindGoesWithoutItsPreview(t *testing.T) {
	for restoredAt, passes := range map[int64]bool{0: false, 19: false, 20: true} {
		s := &story{Record: Record{Keys: []string{"a"}, Retention: 999}}
		s.Inherit(&Record{}, restoredAt)
		s.put(10, "", "a", "1")
		r := s.rewind(20, 5, "", "r1")
		r.Dependents, r.Audit = eager.Keep, &Read{At: 30}
		var v *Violation
		if err := s.Check(); (err == nil) != passes || errors.As(err, &v) && v.Rule != "rewind outcome" {
			t.Errorf("restored at %d, a rewind from before its preview gives %v", restoredAt, err)
		}
	}
}

func TestOnlyARewindOfItsKeysInBetweenVoidsAPreview(t *testing.T) {
	for name, c := range map[string]struct {
		key    string
		at     int64
		passes bool
	}{
		"in between": {"a", 30, true}, "of another key": {"c", 30, false}, "before the preview": {"a", 15, false}, "after the refusal": {"a", 50, false},
	} {
		s := &story{Record: Record{Keys: []string{"a", "b", "c"}, Retention: 999}}
		s.put(10, "bad", "b", "1")
		s.put(11, "", c.key, "1")
		refused := s.rewind(0, 5, "bad", "r1")
		refused.Spans, refused.Audit, refused.Outcome, refused.Refused, refused.Clock = []Span{{Start: "a", End: "c"}}, &Read{At: 20}, Failed, true, 40
		s.rewind(c.at, 5, "", "r2").Spans = []Span{Point(c.key)}
		if err := s.Check(); (err == nil) != c.passes {
			t.Errorf("a rewind %s: %v", name, err)
		}
	}
}
