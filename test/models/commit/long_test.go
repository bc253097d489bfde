//go:build long

package commit

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

func TestLargerWorlds(t *testing.T) {
	search.Holds(t, Model{Failovers: 2, Group: true, Read: true, Withdrawal: true, Rewind: true})
	for _, payerAnchors := range []bool{false, true} {
		search.Holds(t, Model{Failovers: 2, Retry: true, PayerAnchors: payerAnchors, Read: true, Withdrawal: true})
		search.Holds(t, Model{Failovers: 1, Retry: true, PayerAnchors: payerAnchors, Rewind: true, Withdrawal: true})
	}
}
