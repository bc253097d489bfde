package purge

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

func TestTwoNodesMayPurgeOneFile(t *testing.T) { search.Holds(t, Model{}) }

func TestEachMistakeShows(t *testing.T) {
	for name, m := range map[string]Model{
		"the copy is not verified":                  {Unverified: true},
		"the copy goes before the file is verified": {DropsStagedEarly: true},
		"a crashed node's copy stays":               {LeavesStaged: true},
		"a running node's copy goes":                {SweepsAll: true},
		"nodes confirm while they are writing":      {NoBarrier: true},
		"a reader takes any file":                   {TrustingReader: true},
	} {
		t.Run(name, func(t *testing.T) { search.Fails(t, m) })
	}
}

func TestRenamingHoldsOnlyAlone(t *testing.T) {
	search.Holds(t, Renaming{Coordinators: 1})
	search.Fails(t, Renaming{Coordinators: 2})
	search.Fails(t, Renaming{Coordinators: 1, Copied: true})
}
