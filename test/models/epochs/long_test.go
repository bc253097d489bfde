//go:build long

package epochs

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

func TestWritesStayInOrderInLargerWorlds(t *testing.T) {
	for name, m := range map[string]Order{
		"six keepers, with shared rounds":     {Epochs: six, Top: 1, Early: true, Reverts: true},
		"six keepers and three timestamps":    {Epochs: six, Top: 2, Reverts: true},
		"two of six keepers are replaced":     {Epochs: []uint8{0b111111, 0b11111100}, Top: 1, Reverts: true},
		"four keepers through three epochs":   {Epochs: []uint8{0b1111, 0b1111, 0b1111}, Top: 1, Reverts: true},
		"five keepers become three":           {Epochs: []uint8{0b11111, 0b111}, Top: 1},
		"the operator overrides three of six": {Epochs: []uint8{0b111111, 0b11000000}, Top: 1, Operator: true},
		"the operator overrides one of three": {Epochs: oneOfThree, Top: 1, Operator: true},
	} {
		t.Run(name, func(t *testing.T) { search.Holds(t, m) })
	}
}

func TestDatesOverLongerRuns(t *testing.T) { search.Holds(t, Dates{Top: 4, Epochs: 3}) }
