package rounds

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

var (
	// spared leaves the second range without damage.
	spared = []uint8{A | B}
	// linked has a transaction of the first range on top of one that crosses.
	linked = []uint8{B | C, A | B}
)

// holds searches a world under today's rules and under the proposed ones.
func holds(t *testing.T, m Model) {
	t.Run("today", func(t *testing.T) { search.Holds(t, m) })
	m.Keeps, m.Local = true, true
	t.Run("proposed", func(t *testing.T) { search.Holds(t, m) })
}

func TestWhatCommitsIsAFreshPlanWhereARangeIsSpared(t *testing.T) {
	holds(t, Model{Damage: spared, Events: 2, Faults: 1})
}

func TestWhatCommitsIsAFreshPlanWhereTransactionsCross(t *testing.T) {
	holds(t, Model{Damage: linked, Events: 2, Faults: 1})
}

func TestEachMistakeOfTodaysProtocolGoesWrong(t *testing.T) {
	for name, m := range map[string]Model{
		"nothing is read inside the fence":         {Damage: linked, Events: 1, Mistake: NoLastReading},
		"only the early reading is made":           {Damage: spared, Events: 2, Faults: 1, Mistake: OnlyEarlyReading},
		"nothing is staged inside the fence":       {Damage: linked, Events: 1, Mistake: NoLastStaging},
		"a range confirms without its hold":        {Damage: spared, Events: 1, Faults: 1, Mistake: ConfirmsBlindly},
		"the commit is below a fence":              {Damage: spared, Events: 2, Faults: 1, Mistake: CommitsBelowFence},
		"a range is spared by the plan alone":      {Damage: spared, Events: 1, Mistake: SparesByPlanAlone},
		"a range lifts its fence alone":            {Damage: spared, Faults: 1, Mistake: LiftsAlone},
		"the commit does not check the record":     {Damage: spared, Faults: 1, Mistake: CommitsUnchecked},
		"a new attempt counts on the old's pieces": {Damage: linked, Events: 1, Faults: 1, Mistake: NotStagedAgain},
		"a lost plan's attempt goes on":            {Damage: linked, Events: 2, Mistake: LostPlanKeepsAttempt},
	} {
		t.Run(name, func(t *testing.T) { search.Fails(t, m) })
	}
}

func TestEachMistakeOfTheProposedRulesGoesWrong(t *testing.T) {
	for name, mistake := range map[string]Mistake{
		"a failed reading counts as made":     MarksBeforePages,
		"the fence has one timestamp for all": OneSince,
		"an unanswered piece counts as lost":  UnansweredIsLost,
		"an erasure withdraws nothing":        NeverWithdraws,
		"an abort drops the plan's pieces":    AbortDropsPieces,
		"a successor shares the pieces":       SuccessorSharesPieces,
		"a range reports only direct holds":   ReportsDirectOnly,
		"only news from others is staged":     SkipsQuietRange,
	} {
		t.Run(name, func(t *testing.T) {
			search.Fails(t, Model{Damage: linked, Events: 2, Faults: 1, Keeps: true, Local: true, Mistake: mistake})
		})
	}
}
