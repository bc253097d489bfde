package expr

import (
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"
)

// Parsing a pattern expands its classes, which nothing can meter or cancel. A range that ignores case is gone over one
// character at a time, and a Unicode class is copied from a table. So that work is estimated from the text, before any parse.

const (
	// maxClassWork allows an expression some tens of milliseconds of it, counted in characters.
	maxClassWork = 1 << 20
	// widestFold is past the last character that has another case.
	widestFold = 1 << 17
	// tableWork is about the number of bounds in the largest Unicode class.
	tableWork = 1 << 11
)

var (
	errWideClasses = errors.New("its regular expressions have too many wide classes of characters; use fewer, or do not ignore case in them")
	ignoresCase    = regexp.MustCompile(`\(\?[msU]*i`)
)

// classWork errs on the high side, since it takes every hyphen for a range that starts at zero.
func classWork(pattern string) int {
	work := tableWork * (strings.Count(pattern, `\p`) + strings.Count(pattern, `\P`))
	if !ignoresCase.MatchString(pattern) {
		return work
	}
	for _, rest := range strings.Split(pattern, "-")[1:] {
		if end, size := utf8.DecodeRuneInString(rest); strings.HasPrefix(rest, `\x{`) {
			work += widestFold
		} else if size > 0 {
			work += min(int(end), widestFold)
		}
	}
	return work
}
