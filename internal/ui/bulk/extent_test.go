package bulk

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Whoever has rights over only these two prefixes is denied a rewind of every key.
func TestImportsRewindExceedsItsUsersRights(t *testing.T) {
	var keys Extent
	keys.Add([]byte("account/1"))
	keys.Add([]byte("invoice/1"))
	var verdict error
	if keys.Span().IsAll() {
		verdict = errors.New("the rewind names every key")
	}
	knownbug.Shows(t, "every key", verdict)
}
