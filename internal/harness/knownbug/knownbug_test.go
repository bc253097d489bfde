package knownbug

import (
	"errors"
	"testing"
)

type witness struct {
	testing.TB
	failed bool
}

func (w *witness) Errorf(string, ...any) { w.failed = true }

func TestOnlyTheSymptomPasses(t *testing.T) {
	for verdict, fails := range map[error]bool{
		errors.New("key 7 is missing"): false,
		errors.New("timed out"):        true,
		nil:                            true,
	} {
		w := &witness{TB: t}
		if Shows(w, `key \d is missing`, verdict); w.failed != fails {
			t.Errorf("for the verdict %v the test failed: %v, want %v", verdict, w.failed, fails)
		}
	}
}
