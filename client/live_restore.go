package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Restoration makes the keys of a fix's spans what a backup has for them. It needs the admin right over all keys.
// If the backup lacks the moment, the error is ErrConflict. So is a preview's for a missing or damaged file, which it names.
type Restoration struct {
	// URL must be under the nodes' --backup-root. A record has it only for an administrator.
	URL string
	// At and AtIsDate are as in RestoreOptions.
	At       Timestamp
	AtIsDate bool
	// Until, if set, is when the damage ended. A key that has been written since stays, and is a conflict.
	Until Timestamp
	// RaiseCounters has it first raise the numbers that the settings leave, in the spans or not, where the backup's are higher. Each gets
	// the most that it has been since At; if the backups and the cluster's history cannot tell that, the error is ErrRefused. The raise stays
	// even if the restore then fails or is undone. Without it, such a number is ErrRefused, since it would be issued twice.
	RaiseCounters bool
}

// findBackup gives a restore's plan its exact moment, and the time from which the ranges know what has changed.
func (f Fixes) findBackup(ctx context.Context, p *preparedFix, hold pinner) (err error) {
	from := *p.plan.Restore
	p.plan.Restore, from.URL = &from, pb.BackupURL(from.URL)
	spans, err := f.c.plans().switchedBy(ctx, p.plan.Choice())
	if err != nil {
		return err
	} else if len(spans) == 0 {
		return errorf(ErrInvalid, "nothing is to be restored: every key of the spans is left, by the restore itself, as a counter, or by the setting always-leave")
	}
	wanted, _ := wireSpans(spans)
	find := func(at Timestamp, byDate bool) (*pb.FoundBackup, error) {
		resp, err := f.c.ask(ctx, &pb.Request{Op: &pb.Request_FindBackup{FindBackup: &pb.FindBackup{Url: from.URL, Spans: wanted, At: at.wire(), ByDate: byDate}}})
		return resp.GetFoundBackup(), err
	}
	if p.backup, err = find(from.At, from.AtIsDate); err != nil {
		return err
	}
	if from.At, from.AtIsDate = Timestamp(p.backup.GetAt()), false; from.Until != 0 && from.Until < from.At {
		return errorf(ErrInvalid, "the damage cannot have ended before the moment to restore")
	} else if from.Until == 0 || p.plan.To != 0 {
		return nil
	}
	forgotten := func() bool {
		if p.pin, err = hold(ctx, keys.PreviewPin, wanted, int64(p.plan.To)); err == nil || pb.Is(err, pb.Code_TOO_OLD) {
			return err != nil
		}
		// Without a pin, the ranges decide.
		err = f.c.plans().checkWindow(ctx, rewindingOf(&pb.Job{Spans: wanted, To: int64(p.plan.To)}), AsOfNow)
		return errors.Is(err, ErrTooOld)
	}
	if p.plan.To = from.Until; !forgotten() {
		return err
	}
	p.pin.Release()
	latest, err := find(0, false)
	if err != nil {
		return err
	} else if p.plan.To = max(from.Until, Timestamp(latest.GetAt())); forgotten() {
		return errorf(ErrRefused, "the latest backup is older than the history that the cluster has, so what was deleted after the damage is not known; restore without saying when that ended")
	}
	return err
}

// raiseCounters adds, since a put could undo a draw that has come meanwhile.
func (f Fixes) raiseCounters(ctx context.Context, p preparedFix) error {
	if policy, err := f.c.Policy(ctx); err != nil || !policy.CountersAnswered() && !p.plan.NoCounters { // the restore will be refused
		return err
	}
	for question := p.question(); ; question.At++ {
		question.Listing = &pb.PreviewRewind_Lowered{Lowered: new(pb.LoweredQuery)}
		result, err := f.c.plans().askPreview(ctx, question)
		if err != nil || len(result.LoweredNumbers) == 0 {
			return err
		}
		if _, err := f.c.Batch(ctx, each(result.LoweredNumbers, func(n *pb.LoweredNumber) Write { return Add(n.Key, n.Was-n.GetNow()) })); err != nil {
			return err
		}
	}
}

// warnOfBackup is warn for a restore.
func (p *FixPreview) warnOfBackup(ctx context.Context) {
	if p.prepared.backup.GetOtherCluster() {
		p.Warnings = append(p.Warnings, Warning{OtherCluster, "the backup was taken of another cluster, not of this one"})
	}
	resp, _ := p.fixes.c.ask(ctx, listErasures(0))
	erased := keys.Common(keys.Union(p.prepared.backup.GetErased(), keys.OfErasures(resp.GetErasures().GetErasures())), p.prepared.question().Spans)
	if len(erased) > 0 {
		p.Warnings = append(p.Warnings, Warning{ErasedKeys, fmt.Sprintf("these keys have been erased, and are not restored: %s", listFew(erased, keys.Format))})
	}
}
