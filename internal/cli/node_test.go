package cli

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/cluster/node"
)

func TestBothKindsOfCopyStayDown(t *testing.T) {
	for err, want := range map[error]bool{node.ErrSuperseded: true, node.ErrCopy: true, errors.New("a bad disk"): false} {
		if got := isSecondCopy(fmt.Errorf("node 2: %w", err)); got != want {
			t.Errorf("%v: got %v, want %v", err, got, want)
		}
	}
}
