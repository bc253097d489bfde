package audit

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// maxWaiting bounds the entries that wait for the meta range. Further ones go only to the node's own log,
// since to refuse their changes could keep an operator from bringing the meta range back.
const maxWaiting = 1000

// outbox holds the entries of changes made outside the meta range, until that has them. An entry in it is never modified.
type outbox struct {
	mu sync.Mutex
	// begun are the changes under way. They are saved as of unknown outcome, which is right if the node crashes.
	begun, ended []*pb.AuditEntry
	// offers says, by call, how it went when an entry of ended was last offered to other nodes.
	offers map[string]safety
	// dirty says that the file differs from those.
	dirty  bool
	saving sched.Mutex
}

type outcome int

const (
	made outcome = iota
	notMade
	unknown
)

func outcomeOf(resp *pb.Response, err error) outcome {
	if err == nil && resp.GetError() != nil {
		err = resp.Error
	}
	switch {
	case err == nil && unfinished(resp):
		return unknown
	case err == nil:
		return made
	case slices.Contains([]pb.Code{pb.Code_UNKNOWN_OUTCOME, pb.Code_INTERRUPTED, pb.Code_INTERNAL}, pb.AsError(err).Code):
		return unknown
	}
	return notMade
}

// begin saves the entry of a change that is about to be made. Its tries share number if that is not 0, and otherwise call.
func (l *Log) begin(ctx context.Context, e *pb.AuditEntry, number uint64, call *pb.Call) {
	if number != 0 {
		call = &pb.Call{Client: number}
	} else if call == nil {
		call = &pb.Call{Client: l.cfg.Runtime.Uint64()}
	}
	// The caller chooses the numbers, and must not be able to hide one change behind another's entry.
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %d %q %q %q", call.Client, call.Sequence, e.User, e.Action, e.Details))
	e.At, e.Call, e.OutcomeUnknown = l.cfg.Now(), hex.EncodeToString(sum[:12]), true
	o := &l.outbox
	o.edit(func() { o.begun = append(o.begun, e) })
	l.saveOrWarn(ctx)
}

// end notes a change's outcome. It returns the entry if the change was made.
func (l *Log) end(begun *pb.AuditEntry, result outcome) *pb.AuditEntry {
	o, e := &l.outbox, begun.CloneVT()
	if e.OutcomeUnknown = result == unknown; result != notMade {
		l.add(e)
	}
	if o.edit(func() { o.begun = without(o.begun, begun) }); result != made {
		return nil
	}
	return e
}

// add reports whether there was room for an entry to wait.
func (l *Log) add(e *pb.AuditEntry) (room bool) {
	o, room := &l.outbox, true
	o.edit(func() {
		switch i := slices.IndexFunc(o.ended, func(other *pb.AuditEntry) bool { return other.Call == e.Call }); {
		case i >= 0 && e.OutcomeUnknown:
		case i >= 0:
			if o.ended[i].OutcomeUnknown { // the other copy lacks the outcome
				delete(o.offers, e.Call)
			}
			o.ended[i] = e
		case len(o.ended) < maxWaiting:
			o.ended = append(o.ended, e)
		default:
			room = false
		}
	})
	if !room {
		l.cfg.Logger.Error("too many entries wait for the audit log, which may miss this one",
			"user", e.User, "from", e.Source.GetAddress(), "action", e.Action, "details", e.Details)
	}
	return room
}

// Keep saves another node's entries, and passes them on later as if they were this one's.
func (l *Log) Keep(ctx context.Context, entries *pb.AuditEntries) error {
	for _, e := range entries.CloneVT().GetEntries() {
		if !l.add(e) {
			return pb.Errorf(pb.Code_LIMIT, "%d entries already wait for the audit log", maxWaiting)
		}
	}
	l.outbox.noteOffer(entries.GetEntries(), safe)
	return l.save(ctx)
}

// deliver leaves the file as it is, since an entry that is delivered again changes nothing.
func (l *Log) deliver(ctx context.Context, records *meta.DB, entries []*pb.AuditEntry) error {
	err := records.MergeAudit(ctx, entries)
	if o := &l.outbox; err == nil {
		o.edit(func() {
			o.ended = without(o.ended, entries...)
			for _, e := range entries {
				delete(o.offers, e.Call)
			}
		})
	}
	return err
}

// save brings the file up to date, with one write for all who wait.
func (l *Log) save(ctx context.Context) error {
	o := &l.outbox
	_, err := sched.WithLock(ctx, o.saving, func() (wrote bool, _ error) {
		o.mu.Lock()
		file, dirty := &pb.AuditEntries{Entries: slices.Concat(o.ended, o.begun)}, o.dirty
		o.dirty = false
		o.mu.Unlock()
		if !dirty {
			return false, nil
		}
		err := l.cfg.Save(file)
		if err != nil {
			o.edit(func() {}) // so that the next call tries again
		}
		return true, err
	})
	return err
}

// saveOrWarn lets a failure stop no change, since that may be what mends the node.
func (l *Log) saveOrWarn(ctx context.Context) (saved bool) {
	err := l.save(ctx)
	if err != nil && ctx.Err() == nil {
		l.cfg.Logger.Warn("cannot save the entries that wait for the audit log", "error", err)
	}
	return err == nil
}

func (o *outbox) edit(change func()) {
	o.mu.Lock()
	defer o.mu.Unlock()
	change()
	o.dirty = true
}

func (o *outbox) waiting() []*pb.AuditEntry {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.Clone(o.ended)
}

func without(entries []*pb.AuditEntry, gone ...*pb.AuditEntry) []*pb.AuditEntry {
	return slices.DeleteFunc(entries, func(e *pb.AuditEntry) bool { return slices.Contains(gone, e) })
}
