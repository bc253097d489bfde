package drafts

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

var (
	// The smallest worlds in which the mistakes below show.
	program = Model{Keys: 2, Txns: 2, Events: 2}
	restore = Model{Keys: 2, Txns: 2, Events: 3, Restore: true}
)

func TestFixIsItsTransactionsRunAtTheCommit(t *testing.T) {
	search.Holds(t, program)
}

func TestDraftingAgainLeavesNothingOut(t *testing.T) {
	m := program
	m.Redraft = true
	search.Holds(t, m)
}

func TestRestoreIsExactOrKeepsLaterWrites(t *testing.T) {
	m := restore
	search.Holds(t, m)
	m.Until = true
	search.Holds(t, m)
}

func TestEachMistakeGoesWrong(t *testing.T) {
	until := restore
	until.Until = true
	for _, c := range []struct {
		name    string
		mistake Mistake
		world   Model
	}{
		{"only written keys are conditions", ReadsUnguarded, program},
		{"an absent key is no condition", AbsentUnguarded, program},
		{"a range that is only read goes on writing", ReadRangesUnfenced, program},
		{"no round inside the fences", NoLastRound, program},
		{"changes count only once the drafts are staged", SinceFirstRound, program},
		{"conditions compare values", GuardByValue, program},
		{"an add is no change", AddsDisturbNothing, program},
		{"a rewind is no change", RewindsDisturbNothing, program},
		{"a span delete over an absent key is no change", PassesDisturbNothing, program},
		{"a drafted add has no condition", AddsUnguarded, program},
		{"a drafted add minds only puts", AddsIgnoreRewinds, program},
		{"a drafted add minds other adds", AddsGuardedLikePuts, program},
		{"a draft outlives one whose write it read", NoCascade, program},
		{"a draft does not see those before it", BlindToEarlierDrafts, program},
		{"the snapshot is not pinned", NoPin, program},
		{"only conditions stop a second application", NoRecord, program},
		{"the whole fix is one transaction", OneTransaction, program},
		{"a key keeps only the sum of its adds", AddsSummed, program},
		{"a key that is put twice belongs to its last writer", PutsUnmerged, program},
		{"a restore forgets the keys that need no write", EqualKeysUnguarded, restore},
		{"a restore asks only the ranges what came after the damage", UntilFromRangesAlone, until},
	} {
		t.Run(c.name, func(t *testing.T) {
			c.world.Mistake = c.mistake
			search.Fails(t, c.world)
		})
	}
}
