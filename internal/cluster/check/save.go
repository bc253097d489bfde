package check

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

const (
	// saveTimeout outlasts a failover of the meta range, so that a run need not survey again after one.
	saveTimeout = 30 * time.Second
	// freezeTimeout bounds one try at putting a freeze in force.
	freezeTimeout = 5 * time.Second
)

var (
	// errOvertaken ends a run whose check another node has moved on, and errChanged one whose check has been declared again.
	errOvertaken = errors.New("another node runs the check")
	errChanged   = errors.New("the check has been declared again")
	errSuspended = errors.New("the check's owner lacks the right to read its keys' history")
)

// outcome is what a run has found since it last saved.
type outcome struct {
	tallies []*pb.CheckTally
	// skippedAfter, if set, is the time from which it has skipped to where it is.
	skippedAfter int64
}

// update changes the check's progress, if it is still this run's. It does nothing more than note it if the owner has lost its rights.
func (r *run) update(name string, change func(*meta.Tx, *pb.CheckStatus) error) error {
	ctx, cancel := r.Runtime.WithTimeout(r.ctx, saveTimeout)
	defer cancel()
	var status *pb.CheckStatus
	err := r.Meta.Update(ctx, func(tx *meta.Tx) (err error) {
		switch status, err = read(tx, name); {
		case err != nil:
			return err
		case r.saved == nil:
		case status.Check.Declared != r.saved.Check.Declared && status.Progress.Node == r.Node:
			return errChanged
		case status.Check.Declared != r.saved.Check.Declared || status.Progress.Node != r.Node || status.Progress.Checked != r.saved.Progress.Checked:
			return errOvertaken
		}
		p, was := status.Progress, status.Progress.Suspended
		may, err := ownerMay(tx, status.Check, pb.Grant_HISTORY)
		if p.Node, p.Suspended = r.Node, !may; may {
			err = change(tx, status)
		}
		if may || !was {
			tx.PutMessage(progressPrefix+name, p)
		}
		return err
	})
	if err != nil {
		return err
	} else if status.Progress.Suspended {
		return errSuspended
	}
	r.saved, r.savedAt = status, r.Runtime.Mono()
	return nil
}

// begin takes the check over.
func (r *run) begin(name string) error {
	err := r.update(name, func(tx *meta.Tx, status *pb.CheckStatus) (err error) {
		if p := status.Progress; p.Checked == 0 { // a restore or a recovery has brought back only the declaration
			p.Checked, err = broughtBackAt(tx, name)
			p.SkippedAfter, p.SkippedUntil = status.Check.Added, p.Checked
		}
		return err
	})
	if err != nil {
		return err
	}
	r.Clock.Forward(r.saved.Progress.Checked)
	if r.checked = r.saved.Progress.Checked; r.saved.Progress.Balanced {
		r.sums = newSums()
	}
	return nil
}

// broughtBackAt returns when a restore or a recovery brought a check's declaration back. Clients may have been writing since.
func broughtBackAt(tx *meta.Tx, name string) (int64, error) {
	declared, err := tx.Get(BackedUp + name)
	if err != nil {
		return 0, err
	}
	recovery, err := tx.LastRecovery()
	return max(declared.At, recovery.GetAt()), err
}

// save commits an outcome, with the records of the freezes that it calls for.
func (r *run) save(o outcome) error {
	first := r.first
	r.first = nil
	return r.update(r.saved.Check.Name, func(tx *meta.Tx, status *pb.CheckStatus) error {
		p := status.Progress
		if p.Checked, p.Balanced = r.checked, r.hasSums() && r.sums != nil && len(r.sums.byGroup) == 0; first != nil {
			p.Surveyed, p.Existing = first.at, first.broken
		}
		if o.skippedAfter != 0 {
			p.SkippedAfter, p.SkippedUntil = cmp.Or(p.SkippedAfter, o.skippedAfter), r.checked
		}
		return r.blame(tx, status, o.tallies)
	})
}

// blame counts some tallies, and records the freezes that they call for.
func (r *run) blame(tx *meta.Tx, status *pb.CheckStatus, tallies []*pb.CheckTally) error {
	due := map[*pb.CheckProgress_Writer]bool{}
	for i, w := range count(status.Progress, tallies) {
		if repair, err := isRepair(tx, tallies[i]); err != nil {
			return err
		} else if !repair && strike(status, w, tallies[i]) {
			due[w] = true
		}
	}
	forgetIdle(status.Progress, due)
	for _, w := range status.Progress.Writers {
		if !due[w] {
			continue
		} else if err := r.recordFreeze(tx, status.Check, w); err != nil {
			return err
		}
	}
	return nil
}

// isRepair reports whether a tally is that of a rewind, a fix or a restore. Anyone may write with the tag of a restore that a client of
// release 0.5.0 makes, so that counts only while the cluster's record shows such a restore at work.
func isRepair(tx *meta.Tx, t *pb.CheckTally) (bool, error) {
	id, restores := strings.CutPrefix(t.Tag, pb.RestoreTagPrefix)
	if !restores {
		return pb.RewindOfTag(t.Tag) != 0 || pb.FixOfTag(t.Tag) != 0, nil
	}
	record, err := tx.Get(pb.RestoreRecordPrefix + id) // it is written after each part
	return record.At != 0 && t.First <= record.At+time.Minute.Microseconds(), err
}

// strike counts a writer's new breaks towards a freeze, and reports whether that is due. Those that its last freeze came too late for do not count.
func strike(status *pb.CheckStatus, w *pb.CheckProgress_Writer, t *pb.CheckTally) bool {
	c := status.Check
	switch {
	case c.FreezeAfter == 0, status.Progress.Surveyed == 0, status.Withheld():
		return false
	case t.Tag == "" && !c.FreezeUntagged, t.First <= max(w.FrozenAt, c.Declared):
		return false
	}
	w.Strikes += t.Breaks - t.Unsure
	return w.Strikes >= c.FreezeAfter
}

// endOfInterval returns the latest end for the next interval. A tally counts towards a freeze only if all of it came after the declaration
// and after its writer's last freeze, so no interval may reach across one of those moments.
func (r *run) endOfInterval(now int64) int64 {
	end := min(now, r.checked+r.pacer.width)
	stopAt := func(moment int64) {
		if moment > r.checked {
			end = min(end, moment)
		}
	}
	stopAt(r.saved.Check.Declared)
	for _, w := range r.saved.Progress.Writers {
		stopAt(w.FrozenAt)
	}
	return end
}

// recordFreeze records a writer's freeze in the owner's name, or else why it cannot.
func (r *run) recordFreeze(tx *meta.Tx, c *pb.Check, w *pb.CheckProgress_Writer) error {
	if may, err := ownerMay(tx, c, pb.Grant_REWIND); !may {
		w.FreezeError = fmt.Sprintf("user %q no longer has the rewind right over the check's keys", c.Owner)
		return err
	}
	if unconfirmed, err := isUnconfirmed(tx, c); unconfirmed || err != nil {
		w.FreezeError = "the check may have been removed just before a recovery; " + confirmAdvice
		return err
	}
	t := w.Tally
	add := &pb.AddFreeze{Name: freezeName(c, t), Spans: c.Spans, Ttl: c.FreezeFor, Filter: &pb.Filter{Untagged: t.Tag == ""}}
	if t.Tag != "" {
		add.Filter.Tags = []string{t.Tag}
	}
	if t.User != "" { // anyone can write under any tag
		add.Filter.Users = []string{t.User}
	}
	by := freeze.Adder{Owner: c.Owner}
	if r.Known().Policy.Allows(pb.GateCheckFreezes) {
		by.Check = c.Name
	}
	f, err := freeze.Record(tx, by, add)
	if pb.Is(err, pb.Code_CONFLICT) {
		add.Name += fmt.Sprint("/", t.Last)
		f, err = freeze.Record(tx, by, add)
	}
	if pb.Is(err, pb.Code_LIMIT) || pb.Is(err, pb.Code_CONFLICT) {
		w.FreezeError = pb.AsError(err).Message
		return nil
	} else if err != nil {
		return err
	}
	tx.PutAudit(&pb.AuditEntry{
		At: tx.Now(), User: c.Owner, Action: "freeze add",
		Details: fmt.Sprintf("%q, by the check %q, until %s, tag %q, user %q", f.Name, c.Name, hlc.Format(f.Expires), t.Tag, t.User),
	})
	w.Strikes, w.Freeze, w.FreezeAdded, w.FrozenAt, w.FreezeError = 0, f.Name, f.Added, 0, ""
	return nil
}

func freezeName(c *pb.Check, t *pb.CheckTally) string {
	name := "check/" + c.Name + "/" + cmp.Or(t.Tag, "untagged")
	if len(t.User) > keys.MaxTag {
		return fmt.Sprintf("%s/%x", name, xxhash.Sum64String(t.User))
	} else if t.User != "" {
		return name + "/" + t.User
	}
	return name
}

// isFreezing reports whether a writer's freeze has been recorded, and may not be in force yet.
func isFreezing(w *pb.CheckProgress_Writer) bool { return w.Freeze != "" && w.FrozenAt == 0 }

func (r *run) isFreezing() bool { return slices.ContainsFunc(r.saved.Progress.Writers, isFreezing) }

// nearsFreeze reports whether a writer has had a strike since a timestamp.
func (r *run) nearsFreeze(since int64) bool {
	return slices.ContainsFunc(r.saved.Progress.Writers, func(w *pb.CheckProgress_Writer) bool {
		return w.Strikes > 0 && w.FreezeError == "" && w.Tally.Last > since
	})
}

// finishFreezes puts in force the freezes that this run or an earlier one has recorded. A range that keeps one from that would hold up the next interval too.
func (r *run) finishFreezes() error {
	for r.isFreezing() {
		writers := r.saved.Progress.Writers
		due := writers[slices.IndexFunc(writers, isFreezing)]
		ctx, cancel := r.Runtime.WithTimeout(r.ctx, freezeTimeout)
		at, err := r.Freezes().Finish(ctx, due.Freeze, due.FreezeAdded)
		if cancel(); err != nil {
			return err
		}
		r.Logger.Warn("a check has frozen a writer", "check", r.saved.Check.Name, "freeze", due.Freeze)
		err = r.update(r.saved.Check.Name, func(tx *meta.Tx, status *pb.CheckStatus) error {
			for _, w := range status.Progress.Writers {
				if w.Freeze == due.Freeze && isFreezing(w) {
					w.FrozenAt = cmp.Or(at, w.FreezeAdded) // if it has ended already, every later break counts again
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
