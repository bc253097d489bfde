package rounds

import (
	"fmt"
	"math"
)

// Pace is a model of how long a repair takes beside a writer that never stops. It must commit by a deadline.
//
// A tick is the time in which one unit of writes is read and staged. The writer chooses a rate for each round, in eighths of
// a unit for each tick, so at 8 it writes as fast as the repair reads.
type Pace struct {
	Rates []uint32
	// Chains is the history of the busy keys before the job, in units. If there are any, every write goes to them.
	Chains uint32
	// Calm, if set, allows setbacks for ever, with at least so many ticks between two.
	Calm     uint32
	Deadline uint32

	// Resumes makes a round cost what was written since the last one, and not the busy keys' whole history.
	Resumes bool
	// Share, if set, is the highest rate that the ranges admit while the job runs.
	Share uint32
	// Learns says that the reading's speed is not known at first. So the first round has no limit. In the second, the speed
	// is taken to be the most that it can be, given the time that the round has taken so far.
	Learns bool
	// Fits fences only when the ranges' count of what is unread fits in the stall. No fence may then last longer.
	Fits bool
	// Keeps makes a setback cost one part of a round, and not the plan.
	Keeps bool

	// Guesses is a mistake: Fits goes by the last round's time, and not by a count.
	Guesses bool
	// Late is a slower rule: Share holds only from the first round that is not twice as quick as the one before.
	Late bool
	// Relents is a mistake of Late: the writers are let go whenever a round has shrunk.
	Relents bool
}

const (
	// size is the units of the first reading, and overhead is the ticks of a round that has nothing to read.
	size, overhead = 64, 2
	// stall is the ticks that a fence is given. Today every second timeout adds as much again, up to mostStretch times.
	stall, mostStretch = 6, 4
	// parts is how many parts a round has.
	parts = 8
)

// The flags of Progress.
const (
	slowed uint32 = 1 << iota
	mayFence
	overran
	readOnce
	readTwice
	done
)

// Progress is a state of Pace.
type Progress struct {
	// unread is the units that the next round must read, and written is all since the job began, if that matters.
	unread, written uint32
	// last is the ticks of the last round, or 0. calm is the ticks until the next setback may come.
	last, calm             uint32
	ticks, timeouts, flags uint32
}

// Turn is a step of Pace: a round or a fence.
type Turn struct {
	rate           uint32
	fence, setback bool
}

// Initial returns the state before the first reading.
func (Pace) Initial() Progress { return Progress{unread: size} }

// Next offers each rate that the writer may choose, with and without a setback.
func (m Pace) Next(p *Progress, visit func(Turn, *Progress)) {
	if p.flags&done != 0 || m.Wrong(p) != "" {
		return
	}
	for _, rate := range m.Rates {
		for _, setback := range []bool{false, true} {
			if !setback || m.Calm != 0 && p.calm < m.cost(p) {
				turn := Turn{rate, p.flags&mayFence != 0, setback}
				next := m.take(*p, turn)
				visit(turn, &next)
			}
		}
	}
}

// cost returns the ticks that the next reading needs.
func (m Pace) cost(p *Progress) uint32 {
	if m.Chains != 0 && !m.Resumes {
		return overhead + max(p.unread, m.Chains+p.written)
	}
	return overhead + p.unread
}

// take runs a round. One that outlasts its fence goes on beside the writer.
func (m Pace) take(p Progress, turn Turn) Progress {
	took, stopped := m.cost(&p), uint32(0)
	if turn.fence {
		if stopped = stall * min(1+p.timeouts/2, mostStretch); m.Fits && took > stall {
			return Progress{flags: overran}
		} else if took <= stopped && !turn.setback {
			return Progress{ticks: p.ticks + took, flags: done}
		} else if !m.Fits {
			p.timeouts = min(p.timeouts+1, 2*mostStretch)
		}
	}
	if p.calm -= min(p.calm, took); turn.setback {
		p.calm, took = m.Calm, took+overhead+took/parts
	}
	var learnt uint32
	switch share := float64(m.Share); {
	case m.Learns && p.flags&readOnce == 0:
		learnt = readOnce
	case m.Learns && p.flags&readTwice == 0: // the mean of a limit that falls as the inverse of time
		learnt, turn.rate = readTwice, min(turn.rate, uint32(math.Ceil(share*(1+math.Log(max(float64(turn.rate)/share, 1))))))
	case m.Share != 0 && (!m.Late || p.flags&slowed != 0):
		turn.rate = min(turn.rate, m.Share)
	}
	p.unread = ((took-min(took, stopped))*turn.rate + 7) / 8
	if m.Chains != 0 && !m.Resumes || m.Calm != 0 && !m.Keeps {
		p.written += p.unread
	}
	stuck := p.last != 0 && took > p.last/2
	p.ticks, p.last, p.flags = p.ticks+took, took, p.flags&(slowed|readOnce|readTwice)|learnt
	if stuck && m.Late {
		p.flags = slowed
	} else if m.Relents {
		p.flags = 0
	}
	switch {
	case turn.setback && !m.Keeps:
		p.unread, p.last = size+p.written, 0
	case turn.fence:
		p.last = 0
	case m.Fits && !m.Guesses && m.cost(&p) <= stall, m.Guesses && took <= stall, !m.Fits && (stuck || took <= stall):
		p.flags |= mayFence
	}
	return p
}

// Wrong reports a missed deadline, and a fence that was too long.
func (m Pace) Wrong(p *Progress) string {
	switch {
	case p.flags&overran != 0:
		return "a fence had more to read than fits in the stall"
	case p.ticks > m.Deadline:
		return "the repair has not committed by the deadline"
	}
	return ""
}

// Describe puts a turn in words.
func (Pace) Describe(t Turn) string {
	what := "a round"
	if t.fence {
		what = "a fence"
	}
	if t.setback {
		what += " with a setback"
	}
	return fmt.Sprintf("%s, beside a writer that asks for %d eighths", what, t.rate)
}
