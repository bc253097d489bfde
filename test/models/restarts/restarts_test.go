package restarts

import "testing"

var halfMistakes = map[string]rule{"a token after any split": {tokenAnySplit: true}, "a half never resyncs": {alwaysBorn: true}}

func TestNoWrongAnswer(t *testing.T) {
	needs(t, "three", bounds(three, 2, 2, 2).only(B).limit(2), map[string]rule{
		"excusing by address":          {excuseAddress: true},
		"a token below the floor":      {tokenUnsound: true},
		"a token is plain Raft":        {tokenPlainRaft: true},
		"every neighbour vouches":      {tokenEveryone: true},
		"trust beside a paused holder": {trustBare: true},
	})
	needs(t, "three, any node", bounds(three, 2, 1, 1).limit(2), nil)
	needs(t, "five", bounds(five, 2, 1, 1).only(B).limit(1).standing(A, E), map[string]rule{"a majority besides itself": {majority: true}})
	needs(t, "unsynced writes", bounds(three, 2, 1, 1).only(B).limit(2).withUnsynced(), map[string]rule{
		"a token without a last sync": {tokenUnsynced: true},
		"acknowledging before a sync": {ackUnsynced: true},
	})
	needs(t, "the leader's unsynced write", bounds(three, 2, 1, 1).only(A, B).limit(2).standing(B).withUnsynced(), map[string]rule{
		"any two followers commit it": {commitUnsynced: true},
	})
	needs(t, "an added member", bounds(growToThree, 2, 2, 1).adding(C).only(C).limit(2), map[string]rule{"it never resyncs": {alwaysBorn: true}})
	needs(t, "a member that returns", bounds(leaveAndReturn, 2, 3, 1).only(B).limit(2).standing(C), map[string]rule{
		"promoting the demoted": {promoteDemoted: true},
	})
	needs(t, "a split", bounds(three, 1, 1, 1).splitting().only(B), halfMistakes)
	needs(t, "a new voter, then a split", bounds(three, 1, 1, 1).splitting(growToThree...).only(C).limit(1), map[string]rule{"a half never resyncs": {alwaysBorn: true}})
}

func TestNoWrongAnswerBesideAClone(t *testing.T) {
	needs(t, "three", bounds(three, 2, 1, 1).cloning().only(B).limit(2), map[string]rule{"any incarnation is heeded": {anyIncarnation: true}})
	needs(t, "a neighbour's faults", bounds(three, 2, 1, 1).cloning().only(C).limit(2), map[string]rule{
		"a restart forgets the order": {incarnationsInMemory: true},
	})
	needs(t, "a new voter", bounds(growToThree, 2, 2, 1).cloning().only().limit(1), map[string]rule{"it is not told": {changesNameNoIncarnation: true}})
}

func TestBeyondTheRule(t *testing.T) {
	fails(t, "two old disks", bounds(three, 2, 2, 2).limit(2).old(2), ships)
	fails(t, "a backup beside a trusted incarnation", bounds(three, 2, 1, 1).cloning().only(B).limit(2), rule{backupBesideTrusted: true})
	// The voter that leaves may be the only one to know of a term. Ebb never takes a range below three voters.
	fails(t, "shrinking to two voters", bounds(leaveAndReturn[:2], 2, 2, 1).only(B).limit(2).standing(B), ships)
}

// The first leader is A, but any node may lead by the time of a fault.
var besideTheDead = []step{crash(C), stop(B), start(B)}

func TestOutagesThatEndByThemselves(t *testing.T) {
	small, halves := bounds(three, 2, 2, 2), bounds(three, 1, 1, 1).splitting()
	rolling := []step{crash(C), stop(B), start(B), ready(B), stop(A), start(A), ready(A), stop(B), start(B)}
	needs(t, "a clean restart", small.through(besideTheDead...), map[string]rule{"no tokens": {noTokens: true}})
	needs(t, "a rolling restart", small.through(rolling...), nil)
	needs(t, "a rolling restart of five", bounds(five, 2, 1, 1).standing(B).through(rolling...), nil)
	needs(t, "a restart during a split", halves.through(besideTheDead...), map[string]rule{"a split voids the token": {tokenAnyChange: true}})
	needs(t, "a missed split", halves.through(crash(A)), map[string]rule{"a half always resyncs": {neverBorn: true}})
	needs(t, "all crash and return", small.through(crash(A), crash(B), crash(C), start(A), start(B), start(C)), nil)
	needs(t, "one of five crashes beside a dead one", bounds(five, 2, 1, 1).standing(B).through(crash(C), crash(B), start(B)), nil)
	needs(t, "an unsynced entry is lost", bounds(three, 1, 1, 1).withUnsynced().through(crash(B), start(B), crash(C), start(C), crash(A), start(A)),
		map[string]rule{"asking only once": {askOnce: true}})
}

func TestOutagesThatNeedTrust(t *testing.T) {
	for name, c := range map[string]struct{ outage, remedy []step }{
		"a crash beside a dead node":   {[]step{crash(C), crash(B), start(B)}, []step{operatorTrusts(B)}},
		"the holder dies":              {[]step{stopTo(B, C), crash(C), start(B)}, []step{operatorTrusts(B)}},
		"all stop, and two return":     {[]step{stop(A), stop(B), stop(C), start(A), start(B)}, []step{operatorTrusts(A), operatorTrusts(B)}},
		"both stop beside a dead node": {[]step{crash(C), stop(A), stop(B), start(A), start(B)}, []step{operatorTrusts(A), operatorTrusts(B)}},
	} {
		small := bounds(three, 2, 2, 2)
		fails(t, name, small.through(c.outage...), ships)
		holds(t, name+", trusted", small.through(append(c.outage, c.remedy...)...), ships)
	}
	fourReturn := bounds(five, 1, 1, 1).through(crash(A), crash(B), crash(C), crash(D), crash(E), start(A), start(B), start(C), start(D))
	fails(t, "five crash, and four return", fourReturn, ships)
}
