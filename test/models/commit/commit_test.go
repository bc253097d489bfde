package commit

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

var (
	grouped    = Model{Failovers: 1, Group: true, Withdrawal: true, Read: true}
	rewound    = Model{Failovers: 1, Group: true, Rewind: true, Withdrawal: true}
	atHome     = Model{Failovers: 2, Retry: true, Withdrawal: true}
	atPayer    = Model{Failovers: 2, Retry: true, Withdrawal: true, PayerAnchors: true}
	besideOld  = Model{Failovers: 1, Group: true, Withdrawal: true, OldHome: true}
	everyWorld = []Model{grouped, rewound, atHome, atPayer, besideOld}
)

func (m Model) with(mistake Mistake) Model {
	m.Mistake = mistake
	return m
}

func TestCommitKeepsThePromises(t *testing.T) {
	for _, m := range everyWorld {
		search.Holds(t, m)
		search.Fails(t, m.with(AnyCommit))
	}
}

// That variant is safe only until a node of 0.5.0 leads the home.
func TestHomeCouldAwaitTheRoundInstead(t *testing.T) {
	search.Holds(t, atHome.with(HomeAwaitsRound))
	search.Fails(t, besideOld.with(HomeAwaitsRound))
}

func TestGetMayPassALockThatCameAfterIt(t *testing.T) {
	for _, m := range []Model{
		{Get: true, Failovers: 1, Group: true, Withdrawal: true, Read: true},
		{Get: true, Failovers: 1, Retry: true, PayerAnchors: true},
	} {
		search.Holds(t, m)
		search.Fails(t, m.with(AnyGet))
		search.Fails(t, m.with(GetPassesAnyLock))
		search.Fails(t, m.with(GetNamesTheClock))
	}
}

func TestEachMistakeBreaksAPromise(t *testing.T) {
	for name, m := range map[string]Model{
		"the commit does not wait for the round":         grouped.with(CommitBeforeRound),
		"the round beside the prepare is the only one":   grouped.with(OneRoundOnly),
		"the commit has only the round's clock":          grouped.with(RoundsClockOnly),
		"a prepare is answered before it is durable":     grouped.with(PreparedBeforeDurable),
		"a commit follows its abort":                     grouped.with(LateCommit),
		"an outcome is acknowledged before it is logged": grouped.with(NoticeAcknowledged),
		"a read passes a lock whose outcome is known":    grouped.with(ReaderPassesNotice),
		"a write does":               grouped.with(WriterPassesNotice),
		"a fence does":               rewound.with(FencePassesNotice),
		"a retry does":               atPayer.with(RetryPassesNotice),
		"a resolve leaves the clock": grouped.with(ResolveLeavesClock),
		"a new leader takes a try from before it began": atHome.with(FirstTryOutlivesLeader),
		"every member is judged where it is locked":     grouped.with(EveryMemberInPlace),
		"a verdict is sent to a node of 0.5.0":          besideOld.with(VerdictUngated),
	} {
		t.Run(name, func(t *testing.T) { search.Fails(t, m) })
	}
}
