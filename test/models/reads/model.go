// Package reads is a model of how a leader confirms its answers by echo while clocks stand still.
//
// One range has an old leader, a follower that supports it, and a third replica that the old leader cannot
// reach. Once the follower's promise lapses, it and the third can elect a new leader and acknowledge a write.
// Time passes in ticks, and a paused machine is one whose clock misses some. Packets may be late, lost or repeated.
//
// Clients call through a node that forwards their requests, holds them for any time, and tries again.
// A call is a get, a request for the time, or a write whose condition is true only after the new leader's write.
// Clocks do not drift here, members do not change, and nobody restarts.
package reads

const promiseTicks = 2

// Kind is a kind of call.
type Kind uint8

// The kinds of call.
const (
	Get Kind = iota + 1
	Now
	Conditional
)

// Model is the rule that ships, unless one of the mistakes is set.
type Model struct {
	// Ticks and Calls bound the search. The first call may be tried twice. A second is a get beside a get.
	Ticks, Calls uint8
	// Pauses lets any clock miss any tick.
	Pauses bool
	// Revert lets the follower go back to its first state, memory and all, without noticing.
	Revert bool

	// Unconfirmed is a kind of call that the leader answers on its lease alone.
	Unconfirmed Kind
	// AnyEcho takes the next packet that arrives for confirmation, whatever it echoes.
	AnyEcho bool
	// AnyEpoch takes an echo under a later promise than that of the follower's support.
	AnyEpoch bool
	// RetriesUnconfirmed lets a retry go without an echo, as if its first try had had one.
	RetriesUnconfirmed bool
	// SharedTries lets the forwarding node give a later get the answer that it awaits for an earlier one.
	SharedTries bool
	// LateAnswers lets the client take the answer to a try that it has since repeated.
	LateAnswers bool
	// NoBound keeps a lapse from moving the follower's clock past the bound that it promised.
	NoBound bool
}

// ask is a packet from the leader, and answer one from the follower.
type (
	ask    struct{ exists, turn, sent uint8 }
	answer struct{ exists, echo, epoch, support, sent uint8 }
)

type leader struct {
	// turn grows with each request that arrives.
	clock, turn uint8
	// heard is the last packet from the follower, and support the epoch under which that supports this leader.
	heard   answer
	support uint8
	// closed is the highest timestamp at which it has answered a read of the past.
	closed uint8
}

type follower struct {
	// epoch is 0 while no promise is in force, and epochs counts those there have been.
	clock, epoch, epochs, until, bound uint8
	heard                              ask
	voted                              bool
}

// The stages of a try.
const (
	forwarded = iota + 1
	waiting
	ended
)

type try struct {
	stage, turn, time uint8
	// late says that it was sent after the new leader began, which refuses any other.
	late bool
}

type call struct {
	kind  Kind
	tries [2]try
	// after says that the call began after the new leader's write was acknowledged, and applied that one of its own tries wrote.
	after, applied bool
	// answered says that the old leader's answer has reached the client. time is that answer, to Now.
	answered bool
	time     uint8
}

// State is the whole world.
type State struct {
	ticks    uint8
	leader   leader
	follower follower
	out      ask
	back     answer
	// written is the timestamp of the new leader's write, or 0.
	written uint8
	calls   [2]call
}

var firstFollower = follower{epoch: 1, epochs: 1, until: promiseTicks, bound: promiseTicks}

// Initial returns a leader with a fresh lease.
func (Model) Initial() State {
	return State{leader: leader{heard: answer{epoch: 1}, support: 1}, follower: firstFollower}
}

// Wrong judges what clients have been told. The old leader never has the new leader's write.
func (Model) Wrong(s *State) string {
	for _, c := range s.calls {
		switch {
		case !c.answered:
		case c.kind == Conditional && c.applied:
			return "a write applied, and its caller was told that the condition failed"
		case c.kind == Conditional && c.after:
			return "a condition that was true was said to be false"
		case c.kind == Get && c.after:
			return "a stale read"
		case c.kind == Now && c.after && c.time < s.written:
			return "the time was below an acknowledged write"
		}
	}
	if s.written != 0 && s.written <= s.leader.closed {
		return "a write below a closed timestamp"
	}
	return ""
}

func (l *leader) leased() bool {
	return l.heard.epoch == l.support && l.clock < l.heard.sent+promiseTicks
}

// confirmed reports whether the leader may send the answer to a try.
func (m Model) confirmed(l *leader, kind Kind, nth int, t try) bool {
	if kind == m.Unconfirmed || nth > 0 && m.RetriesUnconfirmed {
		return true
	}
	return l.heard.echo >= t.turn && (l.heard.epoch == l.support || m.AnyEpoch && l.heard.epoch != 0)
}
