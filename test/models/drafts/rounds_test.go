package drafts

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

func TestRoundsKeepTheOrderOfTheFunctions(t *testing.T) {
	search.Holds(t, Rounds{Flips: 3})
}

func TestEachMistakeOfRoundsGoesWrong(t *testing.T) {
	for name, mistake := range map[string]RoundsMistake{
		"a writer passes a reader that is left out":         WritersPassReaders,
		"a function that wrote nothing is forgotten":        SilentForgotten,
		"it minds only the writes that were left out":       SilentMindsOnlyOldWrites,
		"a function may name new keys when it is run again": NewKeysUnchecked,
	} {
		t.Run(name, func(t *testing.T) { search.Fails(t, Rounds{Flips: 3, Mistake: mistake}) })
	}
}
