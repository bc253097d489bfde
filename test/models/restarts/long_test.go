//go:build long

package restarts

import "testing"

var (
	// move swaps D for C, and smallMove swaps C for B.
	move       = []members{three[0], {in: of(A, B, D), out: of(A, B, C)}, {in: of(A, B, D)}}
	smallMove  = []members{{in: of(A, B)}, {in: of(A, C), out: of(A, B)}, {in: of(A, C)}}
	growToFour = []members{three[0], {in: of(A, B, C, D)}}
	growToFive = []members{growToFour[1], five[0]}
	shrink     = []members{three[0], {in: of(A, B)}}
)

func (m model) delayed() model       { m.delay = true; return m }
func (m model) withSnapshots() model { m.snapshots = true; return m }

func TestLongOneRange(t *testing.T) {
	small := bounds(three, 2, 2, 2)
	needs(t, "any faults", bounds(three, 2, 1, 1), nil)
	needs(t, "three faults", small.limit(3), nil)
	needs(t, "delayed requests", small.limit(2).delayed(), nil)
	needs(t, "three terms", bounds(three, 3, 2, 2).only(B), nil)
	needs(t, "five", bounds(five, 2, 1, 1).only(B).limit(2), nil)
	needs(t, "two old disks of five", bounds(five, 2, 1, 1).only(B, C).standing(D, E).limit(2).old(2), map[string]rule{
		"a majority besides itself, with running clocks": {majority: true, clocksRun: true, noTokens: true},
	})
}

func TestLongUnsyncedWrites(t *testing.T) {
	needs(t, "any node", bounds(three, 2, 1, 1).limit(2).withUnsynced(), nil)
	needs(t, "two entries", bounds(three, 2, 2, 2).only(A, B).limit(2).withUnsynced(), nil)
	needs(t, "three faults", bounds(three, 2, 1, 1).limit(3).standing(B).withUnsynced(), map[string]rule{
		"a follower forgets whom it has answered": {askersInMemory: true},
	})
	needs(t, "a new voter", bounds(growToThree, 2, 2, 1).only(A, C).limit(2).withUnsynced(), nil)
}

func TestLongMoves(t *testing.T) {
	moving := bounds(move, 2, 3, 1)
	needs(t, "to four", bounds(growToFour, 2, 2, 1).limit(1), map[string]rule{"half of four": {half: true}})
	needs(t, "to five", bounds(growToFive, 2, 2, 1).only(E).limit(1).standing(C), nil)
	needs(t, "any node", moving.limit(1), nil)
	needs(t, "B fails and D stands", moving.only(B).limit(2).standing(D), map[string]rule{"a token ignores the members": {tokenAnyMembers: true}})
	needs(t, "B fails and stands", moving.only(B).limit(2).standing(B), map[string]rule{"excusing the lost": {excuseLost: true, noTokens: true}})
	needs(t, "D fails", moving.only(D).limit(2).standing(B), nil)
	needs(t, "C fails", moving.only(C).limit(2).standing(D), nil)
	needs(t, "snapshots", moving.only(B).limit(2).standing(D).withSnapshots(), nil)
}

func TestLongAddedMembers(t *testing.T) {
	needs(t, "any node", bounds(growToThree, 2, 2, 1).adding(C).limit(2).withSnapshots(), nil)
	needs(t, "swapped in among two", bounds(smallMove, 2, 3, 1).adding(C).only(C).withSnapshots(), nil)
	needs(t, "swapped in among three", bounds(move, 2, 3, 1).adding(D).only(D).limit(1).standing(B), map[string]rule{"it never resyncs": {alwaysBorn: true}})
	needs(t, "one that returns", bounds(leaveAndReturn, 2, 3, 1).only(B).limit(2).standing(A, C), nil)
}

func TestLongSplits(t *testing.T) {
	needs(t, "any node", bounds(three, 1, 1, 1).splitting().limit(2), nil)
	needs(t, "two terms", bounds(three, 2, 1, 1).splitting().only(B), nil)
	needs(t, "a new voter, then a split", bounds(three, 1, 1, 1).splitting(growToThree...).only(C).limit(2), halfMistakes)
	needs(t, "a split, then a voter leaves", bounds(shrink, 1, 2, 1).splitting().only(B).limit(2), halfMistakes)
	needs(t, "a move among two, then a split", bounds(smallMove[2:], 1, 1, 1).splitting(smallMove...).limit(2), nil)
	needs(t, "a split, then a move among two", bounds(smallMove, 1, 3, 1).splitting().limit(2), nil)
	needs(t, "a move, then a split", bounds(move[2:], 1, 1, 1).splitting(move...).only(B).limit(1).standing(B), nil)
	needs(t, "a split, then a move", bounds(move, 1, 3, 1).splitting().only(B).limit(1).standing(B), nil)
}

func TestLongClones(t *testing.T) {
	needs(t, "any node", bounds(three, 2, 1, 1).cloning().limit(3), nil)
	needs(t, "five", bounds(five, 2, 1, 1).cloning().only(B).limit(1).standing(B, E), nil)
	needs(t, "a move", bounds(move, 2, 2, 0).cloning().only(B).limit(2).standing(B), map[string]rule{"the holder leaves": {acksNameNoIncarnation: true}})
}

func TestLongOutages(t *testing.T) {
	needs(t, "a restart during a repair", bounds(move, 2, 3, 1).through(besideTheDead...), map[string]rule{"a change voids the token": {tokenAnyChange: true}})
	needs(t, "all crash during a move", bounds(move, 1, 3, 1).through(crash(A), crash(B), crash(C), crash(D), start(A), start(B), start(C), start(D)), nil)
}

func TestLongKills(t *testing.T) {
	moving := bounds(move, 2, 3, 1).killing()
	needs(t, "any faults of one node", bounds(three, 2, 2, 2).killing().only(B), nil)
	needs(t, "three faults of any", bounds(three, 2, 1, 1).killing().limit(3), nil)
	needs(t, "delayed requests", bounds(three, 2, 1, 1).killing().limit(2).delayed(), nil)
	needs(t, "unsynced writes", bounds(three, 2, 1, 1).killing().limit(2).withUnsynced(), nil)
	needs(t, "a split", bounds(three, 1, 1, 1).splitting().killing().only(B), nil)
	needs(t, "a split and two terms", bounds(three, 2, 1, 1).splitting().killing().only(B).limit(2), nil)
	needs(t, "an added member", bounds(growToThree, 2, 2, 1).killing().adding(C).limit(2).withSnapshots(), nil)
	needs(t, "five", bounds(five, 2, 1, 1).killing().only(B).limit(2).standing(B, E), nil)
	needs(t, "a move, and D stands", moving.only(B).limit(2).standing(D), map[string]rule{"the members are ignored": {recordAnyMembers: true}})
	needs(t, "a move, and B stands", moving.only(B).limit(2).standing(B), nil)
}
