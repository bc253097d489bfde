package reads

import (
	"testing"

	"github.com/ebbkv/ebb/test/models/search"
)

var (
	// In these small worlds every mistake below shows. In the last, no clock reaches the end of the first lease.
	pausing   = Rounds{Horizon: 3, Lease: 2}
	changing  = Rounds{Horizon: 2, Lease: 2, Epochs: true}
	reverting = Rounds{Horizon: 2, Lease: 3, Revert: LeaderLosesTime}
)

func (m Rounds) with(mistake RoundsMistake) Rounds {
	m.Mistake = mistake
	return m
}

func TestRoundGivesRightAnswersWhileClocksStandStill(t *testing.T) {
	search.Holds(t, pausing)
	search.Holds(t, changing)
	search.Fails(t, changing.with(AnyUse))
}

func TestGapBetweenRoundsShowsARevertWithinOneLease(t *testing.T) {
	search.Holds(t, reverting)
	search.Fails(t, reverting.with(AnyUse))
}

func TestOnlyAnEchoShowsARevertThatLosesNoTime(t *testing.T) {
	search.Holds(t, Rounds{Horizon: 1, Lease: 3, Revert: LeaderLosesNoTime, EchoOnly: true})
	search.Fails(t, Rounds{Horizon: 1, Lease: 3, Revert: LeaderLosesNoTime})
}

func TestRoundDoesNotSurviveAFollowersUnnoticedRevert(t *testing.T) {
	search.Fails(t, Rounds{Horizon: 1, Lease: 1, Revert: FollowerUnnoticed})
}

func TestEachMistakeWithRoundsGivesAStaleRead(t *testing.T) {
	for name, m := range map[string]Rounds{
		"the lease without its bound":                pausing.with(BoundUnchecked),
		"a round that left before the read":          pausing.with(EarlierRound),
		"keepers out of reach count as heard":        pausing.with(OutOfReachCounts),
		"a successor logs before it is quorum-acked": pausing.with(SuccessorLogsUnacked),
		"a write in flight is ignored":               pausing.with(InFlightIgnored),
		"a leader that handed over keeps its bound":  pausing.with(BoundOutlivesTransfer),
		"a lapse that leaves the clock":              pausing.with(LapseLeavesClock),
		"sealed keepers answer":                      changing.with(SealedKeepersAnswer),
		"a round in a cluster of three":              changing.with(SmallEpochCounts),
		"a gap between rounds is ignored":            reverting.with(GapsIgnored),
		"a later round ends the doubt":               reverting.with(RoundEndsDoubt),
		"a reverted node draws the same ids again":   reverting.with(IDsRepeat),
	} {
		t.Run(name, func(t *testing.T) { search.Fails(t, m) })
	}
}
