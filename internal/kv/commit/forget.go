package commit

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// A decision has two jobs. It tells locks their outcome, and until its deadline it refuses a second copy of its commit.
//
// Once a group's locks are resolved only the second job is left, and the leader's memory can do that. No later leader
// needs the memory, since it refuses every member that was sent before it began. So the removal of such a decision
// rides on the range's next command, usually while the applied record still carries it. Otherwise sweep.go removes it.

// maxPiggybacked bounds the removals that one command takes along.
const maxPiggybacked = 1024

// forgetting is a leader's part in that.
type forgetting struct {
	// spent are the decisions that await a command.
	spent []*Decision
	// forgotten are those that have had one, in the order of their commands.
	forgotten []forgotten
}

type forgotten struct {
	id            concurrency.LockID
	at, keepUntil int64
}

// Forget hears that all of a decision's locks have been resolved.
func (p *Participant) Forget(q *concurrency.Guard, f *pb.Forget) (answered bool) {
	if d := p.replica.Decisions().Find(f.Id); d != nil {
		d.resolved = true
		if len(d.Outcome.GetMembers()) > 0 {
			p.term.spent = append(p.term.spent, d)
		}
	}
	return p.replica.Reply(q, &pb.Response{})
}

// Piggyback has a command that is about to be logged remove the spent decisions, and reports whether there were any.
func (p *Participant) Piggyback(c *pb.Command) bool {
	lead := p.term
	n := min(len(lead.spent), maxPiggybacked)
	if n == 0 {
		return false
	}
	c.Forget = slices.Grow(c.Forget, n)
	for _, d := range lead.spent[:n] {
		if !d.dropped && d.sweptBy != lead {
			d.sweptBy, c.Forget = lead, append(c.Forget, d.Id)
			lead.forgotten = append(lead.forgotten, forgotten{concurrency.IDOf(d.Id), c.Stamp, d.KeepUntil})
		}
	}
	lead.spent = slices.Delete(lead.spent, 0, n)
	return true
}

// hasForgotten reports whether an attempt's decision was removed before its deadline. An id begins with the time
// at which it was made, and the search need go no further back.
func (f *forgetting) hasForgotten(id *pb.LockID) bool {
	for i := len(f.forgotten) - 1; i >= 0 && uint64(f.forgotten[i].at) >= id.High; i-- {
		if f.forgotten[i].id == concurrency.IDOf(id) {
			return true
		}
	}
	return false
}

// expireForgotten drops those whose commits would be refused for being late.
func (f *forgetting) expireForgotten(now int64) {
	if f.forgotten = slices.DeleteFunc(f.forgotten, func(d forgotten) bool { return now > d.keepUntil }); len(f.forgotten) == 0 {
		f.forgotten = nil
	}
}
