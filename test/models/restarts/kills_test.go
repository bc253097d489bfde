//go:build integration

package restarts

import "testing"

func TestNoWrongAnswerAfterAKill(t *testing.T) {
	needs(t, "three", bounds(three, 2, 1, 1).killing().only(B).limit(2), map[string]rule{
		"a replica below its floor is listed": {recordUnsound: true},
		"the log's length is not checked":     {recordAnyDisk: true},
		"the record is in the data folder":    {recordOnDisk: true},
		"nobody need vouch":                   {recordAlone: true},
		"a clean stop does not narrow it":     {recordStaysWide: true},
	})
	needs(t, "three, any node", bounds(three, 2, 1, 1).killing().limit(2), nil)
	needs(t, "unsynced writes", bounds(three, 2, 1, 1).killing().only(B).limit(2).withUnsynced(), map[string]rule{
		"a replica is listed before its sync": {recordUnsynced: true},
	})
	needs(t, "the leader's unsynced write", bounds(three, 2, 1, 1).killing().only(A, B).limit(2).standing(B).withUnsynced(), map[string]rule{
		"any two followers commit it": {commitUnsynced: true, noTrust: true},
	})
	needs(t, "a new voter", bounds(growToThree, 2, 2, 1).killing().only(B).limit(2), map[string]rule{"it vouches": {recordAnyVoter: true}})
	needs(t, "a member that returns", bounds(leaveAndReturn, 2, 3, 1).killing().only(B).limit(2).standing(C), map[string]rule{
		"the members are ignored": {recordAnyMembers: true},
	})
	needs(t, "a split", bounds(three, 1, 1, 1).splitting().killing().only(B).limit(2), nil)
}

func TestKillsThatEndByThemselves(t *testing.T) {
	small := bounds(three, 2, 2, 2)
	needs(t, "beside a dead node", small.through(crash(C), kill(B), start(B)), map[string]rule{"no run records": {noRunRecords: true}})
	needs(t, "a node dies meanwhile", small.through(kill(B), crash(C), start(B)), nil)
	needs(t, "one after another", small.through(crash(C), kill(B), start(B), ready(B), kill(A), start(A), ready(A), kill(B), start(B)), nil)
	needs(t, "with unsynced writes", bounds(three, 2, 1, 1).withUnsynced().through(crash(C), kill(B), start(B)), nil)
	fails(t, "two at once beside a dead node", small.through(crash(C), kill(A), kill(B), start(A), start(B)), ships)
}
