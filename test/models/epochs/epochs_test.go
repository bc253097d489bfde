package epochs

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

// The keepers of each epoch.
var (
	six           = []uint8{0b111111}
	five          = []uint8{0b11111}
	fourReplaced  = []uint8{0b1111, 0b11110000}
	oneOfThree    = []uint8{0b111, 0b1110}
	replacedTwice = []uint8{0b11, 0b1100, 0b110000}
	fourToTwo     = []uint8{0b1111, 0b110000}
)

func TestWritesStayInOrder(t *testing.T) {
	for name, m := range map[string]Order{
		"six keepers, with reverts":          {Epochs: six, Top: 1, Reverts: true},
		"five keepers":                       {Epochs: five, Top: 1},
		"one of three keepers is replaced":   {Epochs: oneOfThree, Top: 1},
		"two keepers are replaced twice":     {Epochs: replacedTwice, Top: 1, Reverts: true},
		"the operator overrides two of four": {Epochs: fourToTwo, Top: 1, Operator: true},
	} {
		t.Run(name, func(t *testing.T) { search.Holds(t, m) })
	}
}

func TestEachMistakeReversesTwoWrites(t *testing.T) {
	for _, group := range []struct {
		Order
		mistakes []Mistake
	}{
		{Order{Epochs: six, Early: true}, []Mistake{JoinsARoundInFlight, NoQuorumAck, NoClockBound, TwoOldDisks}},
		{Order{Epochs: five}, []Mistake{NoSpare}},
		{Order{Epochs: fourReplaced}, []Mistake{NoSeal, SealInMemory, OneSealFewer, MixedEpochs, RoundMeetsNewIncarnation}},
		{Order{Epochs: replacedTwice}, []Mistake{FloorDropped, CaughtUpUnsealed}},
		{Order{Epochs: fourToTwo, Operator: true}, []Mistake{KeepersClocksOnly, QuorumUnsealed, FalseWord, OffersAhead}},
	} {
		for _, mistake := range group.mistakes {
			m := group.Order
			m.Top, m.Mistake = 1, mistake
			t.Run(string(mistake), func(t *testing.T) { search.Fails(t, m) })
		}
	}
}

func TestOddNumberOfKeepersDoesNotSurviveAnUnnoticedRevert(t *testing.T) {
	search.Fails(t, Order{Epochs: five, Top: 1, Reverts: true})
}

func TestWritesStayInOrderWhileThreeNodesBecomeFour(t *testing.T) {
	search.Holds(t, Growth{})
	for _, mistake := range []Mistake{EchoLacksEpoch, AppendLacksEpoch, OneNodeSealed, NoMetaRead, MetaReadFirst, AnyNodeOpens, JoinerServesEarly} {
		t.Run(string(mistake), func(t *testing.T) { search.Fails(t, Growth{Mistake: mistake}) })
	}
}

func TestAcceptedDatesNameTheRightWrites(t *testing.T) {
	search.Holds(t, Dates{Top: 3, Epochs: 2})
	for _, mistake := range []Mistake{
		StampUnchecked, QuorumAckUnchecked, DoubtFromNow, DoubtComesLater, StaleConfirmation, NoFreshRound, StaleDoubts, EndsWithTheNaming, ConfirmsWhileNamed,
	} {
		t.Run(string(mistake), func(t *testing.T) { search.Fails(t, Dates{Top: 3, Epochs: 2, Mistake: mistake}) })
	}
}
