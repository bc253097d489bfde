//go:build long

package drafts

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

func TestLargerWorlds(t *testing.T) {
	for _, redraft := range []bool{false, true} {
		search.Holds(t, Model{Keys: 2, Txns: 2, Events: 4, Redraft: redraft})
		search.Holds(t, Model{Keys: 2, Txns: 3, Events: 2, Redraft: redraft})
		search.Holds(t, Model{Keys: 3, Txns: 2, Events: 2, Redraft: redraft})
		search.Holds(t, Model{Keys: 3, Txns: 3, Events: 1, Redraft: redraft})
	}
	search.Holds(t, Model{Keys: 3, Txns: 3, Events: 5, Restore: true})
	search.Holds(t, Model{Keys: 3, Txns: 3, Events: 5, Restore: true, Until: true})
}
