// Package knownbug marks a test as expected to fail, for a bug in docs/known-issues.md or a broken assumption in docs/promises.md.
//
// Such a test sets the scene as any other does, so a failure there is a real one. It then judges the product
// with a check that returns an error, and hands that to Shows:
//
//	knownbug.Shows(t, `the write at \d+ is missing`, checkWrites(c))
package knownbug

import (
	"regexp"
	"testing"
)

// Shows passes only if the verdict is an error that matches symptom, a regular expression.
// So the test fails once the bug is gone, and if it shows in another way.
func Shows(t testing.TB, symptom string, verdict error) {
	t.Helper()
	switch {
	case verdict == nil:
		t.Errorf("the known bug did not show; if it is fixed, require that here and take it out of docs/known-issues.md (symptom: %s)", symptom)
	case !regexp.MustCompile(symptom).MatchString(verdict.Error()):
		t.Errorf("the known bug shows as %q, but this failed in another way: %v", symptom, verdict)
	default:
		t.Logf("failed as expected: %v", verdict)
	}
}
