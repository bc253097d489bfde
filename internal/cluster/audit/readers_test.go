package audit

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The caller chooses both of the things by which a reader's pin is known.
func TestAnyProgramsPinCanPassForAReaders(t *testing.T) {
	var verdict error
	if isReadersPin("preview/mine", true) {
		verdict = errors.New("a pin that no preview took is not logged")
	}
	knownbug.Shows(t, "not logged", verdict)
}
