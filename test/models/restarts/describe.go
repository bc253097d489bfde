package restarts

import "fmt"

// A step names one transition. Describe shows what its fields mean for each kind.
type step struct {
	kind, group, a, b, k, x uint8
	disk                    [2]stored
}

const (
	doVote = iota + 1
	doAppend
	doDelayVote
	doDelayAppend
	doAppendUnsynced
	doSync
	doDeliver
	doStand
	doPropose
	doApply
	doSnapshot
	doCreate
	doAdd
	doAnswer
	doCrash
	doStop
	doStart
	doReady
	doCopy
	doRestore
	doGoBack
	doTrust
	doExcuse
	doClone
	doTurn
	doKill
	doKillAndLeave
	doKillInStop
	doWipe
)

// Describe tells a step in words.
func (m *model) Describe(st step) string {
	a, b, in := 'A'+rune(st.a), 'A'+rune(st.b), ""
	if m.split {
		in = [2]string{"parent: ", "child: "}[st.group]
	}
	f := fmt.Sprintf
	switch st.kind {
	case doVote:
		return in + f("%c asks %c for its vote", a, b)
	case doAppend:
		return in + f("%c appends up to entry %d at %c (%d changes committed)", a, st.k, b, st.x)
	case doDelayVote:
		return in + f("%c's request for %c's vote is held up", a, b)
	case doDelayAppend:
		return in + f("%c's append up to entry %d at %c is held up", a, st.k, b)
	case doAppendUnsynced:
		return f("%c appends up to entry %d at %c, which does not sync yet", a, st.k, b)
	case doSync:
		return f("%c syncs", a)
	case doAdd:
		return f("%c gets the range by snapshot", a)
	case doDeliver:
		return "the held message arrives"
	case doStand:
		return in + f("%c stands in term %d", a, st.k)
	case doPropose:
		return in + f("%c logs %s", a, [2]string{"a write", "the next change"}[st.k])
	case doApply:
		return in + f("%c applies a change", a)
	case doSnapshot:
		return in + f("%c sends %c a snapshot", a, b)
	case doCreate:
		return f("%c gets the child by snapshot", a)
	case doAnswer:
		return in + f("%c hears from %c", a, b)
	case doExcuse:
		return in + f("%c excuses %c", a, b)
	case doCrash:
		return f("%c crashes", a)
	case doKill:
		return f("%c's process is killed%s", a, [2]string{"", ", and its disk goes back"}[st.k])
	case doKillAndLeave:
		return f("%c's process is killed, and it starts on another machine, leaving a copy beside its run record", a)
	case doKillInStop:
		return f("%c is killed as it stops with %c as holder, and starts on another machine, leaving a copy beside its run record", a, b)
	case doStop:
		return f("%c stops cleanly, with %c as holder", a, b)
	case doStart:
		return f("%c starts", a)
	case doReady:
		return f("%c is ready", a)
	case doCopy:
		return f("%c's disk is copied", a)
	case doRestore:
		return f("%c starts from the copy", a)
	case doGoBack:
		line := f("%c starts from an old disk:", a)
		for g := range m.groups() {
			if d := st.disk[g]; d.exists {
				line += f(" term %d, log length %d, %d changes applied;", d.term, d.log.n, d.applied)
			}
		}
		return line[:len(line)-1]
	case doClone:
		return f("a clone of %c starts with a %s incarnation: term %d, log length %d", a, [2]string{"higher", "lower"}[st.k], st.disk[0].term, st.disk[0].log.n)
	case doTurn:
		return f("%c's address leads to its other copy", a)
	case doTrust:
		return f("the operator trusts %c", a)
	default:
		return f("%c loses its disk", a)
	}
}
