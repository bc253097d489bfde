package backup

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// begin decides between a full backup and an increment, fixes its timestamps, and pins the history that it will read.
func (c *coordinator) begin() error {
	base, err := c.findBase()
	if err == nil {
		err = c.beginIncrement(base)
	}
	if err != nil || c.record.Run.Id != nil {
		return err
	}
	return c.beginFull(base)
}

// editUnbegun is edit for a run that has no timestamp yet. It gives change one to use.
func (c *coordinator) editUnbegun(change func(tx *meta.Tx, record *pb.BackupJob, at int64) error) error {
	ctx, cancel := c.rt.WithTimeout(c.ctx, metaTimeout)
	defer cancel()
	return c.edit(func(tx *meta.Tx, record *pb.BackupJob) error {
		// This comes after the transaction's first read, so it is later than the horizon, and than every request that the record counts.
		at, err := c.cfg.Now(ctx)
		if err != nil || record.Run.Id != nil {
			return err
		}
		record.Run.Answers = record.Requested
		tx.Put(usedKey(c.url), []byte(c.url))
		return change(tx, record, at)
	})
}

// beginIncrement makes the run an increment, if one will do. If not, it resumes any full backup that has made way for it.
func (c *coordinator) beginIncrement(base *pb.BackupID) error {
	return c.editUnbegun(func(tx *meta.Tx, record *pb.BackupJob, at int64) error {
		recovered, err := tx.LastRecovery()
		if err != nil {
			return err
		}
		// A base from the future means that the whole cluster has gone back to copies of its disks.
		// One from before a recovery may have writes that the cluster has lost.
		if base != nil && !fullIsDue(record, base, at) && base.At < at && base.At >= recovered.At {
			if err := holdHistory(tx, record, base.At); !pb.Is(err, pb.Code_TOO_OLD) {
				record.Run.Id, record.Run.From = &pb.BackupID{Full: base.Full, At: at}, base.At
				return err
			}
		}
		if record.Paused != nil {
			resume(tx, record)
			c.noIncrements = true
		}
		return nil
	})
}

func (c *coordinator) beginFull(base *pb.BackupID) error {
	forUndos, err := c.keptForUndos()
	if err != nil {
		return err
	}
	return c.editUnbegun(func(tx *meta.Tx, record *pb.BackupJob, at int64) error {
		horizon, pins, err := tx.History(keys.NamedPin)
		var forFeeds []*pb.Pin
		if err == nil {
			forFeeds, err = holdForFeeds(tx, record)
		}
		if err != nil {
			return err
		}
		run, kept := record.Run, historyToCopy(min(horizon, at), pins, slices.Concat(forUndos, forFeeds))
		run.Id, run.From, run.Pinned = &pb.BackupID{Full: at, At: at}, kept.Highest, &pb.Pinned{Parts: kept.Pinned}
		if base != nil && base.At < run.From { // the old chain is to get increments meanwhile
			if err := holdHistory(tx, record, base.At); !pb.Is(err, pb.Code_TOO_OLD) {
				return err
			}
		}
		return holdHistory(tx, record, run.From)
	})
}

// holdForFeeds copies the pins of the feeds that are behind the horizon, since those move on as a backup runs.
// It leaves out any that does not fit, for a backup matters more.
func holdForFeeds(tx *meta.Tx, record *pb.BackupJob) (held []*pb.Pin, _ error) {
	const life = 7 * longestOutage // the run drops them, unless a recovery loses its record
	horizon, pins, err := tx.History(keys.FeedPin)
	for _, pin := range pins {
		if pin.At >= horizon {
			continue
		}
		own := &pb.Pin{Name: feedPinName(record.Url, record.Run.FeedPins), Spans: pin.Spans, At: pin.At, Expires: tx.Now() + life.Microseconds()}
		if err := tx.PutPin(own); err == nil {
			held, record.Run.FeedPins = append(held, own), record.Run.FeedPins+1
		} else if !pb.Is(err, pb.Code_LIMIT) {
			return nil, err
		}
	}
	return held, err
}

// historyToCopy returns where a full backup starts each key's history. What is kept only for undos or feeds never lowers Highest,
// even if it covers every key: no pin can be taken from that far back, and the backup needs one from Highest.
func historyToCopy(horizon int64, pins, forUndos []*pb.Pin) mvcc.Thresholds {
	readable := mvcc.Thresholds{}.Raise(keys.All(), horizon, pins).Highest
	t := mvcc.Thresholds{}.Raise(keys.All(), readable, slices.Concat(pins, forUndos))
	if t.Highest == readable {
		return t
	}
	var lower []*pb.Span
	for _, part := range t.Pinned {
		lower = append(lower, part.Span.CloneVT())
	}
	for _, span := range keys.Subtract([]*pb.Span{keys.All()}, keys.Normalize(lower)) {
		t.Pinned = append(t.Pinned, &pb.Pinned_Part{Span: span, Threshold: t.Highest})
	}
	slices.SortFunc(t.Pinned, func(a, b *pb.Pinned_Part) int { return bytes.Compare(a.Span.GetStart(), b.Span.GetStart()) })
	return mvcc.Thresholds{Highest: readable, Pinned: t.Pinned}
}

// keptForUndos returns, as pins, the history that named pins keep from before their own time so that rewinds can be undone.
// KeepsFrom holds only what the keys still had when it was set, so the ranges must be asked how much that is.
func (c *coordinator) keptForUndos() (kept []*pb.Pin, _ error) {
	policy, err := c.policy()
	for _, pin := range policy.GetPins() {
		if keys.PinKind(pin.Name) == keys.NamedPin && keys.KeptFrom(pin) < pin.At {
			kept = append(kept, &pb.Pin{Spans: pin.Spans, At: keys.KeptFrom(pin)})
		}
	}
	errs := make([]error, len(kept))
	sched.Parallel(c.rt, len(kept), probeWidth, func(i int) { kept[i].At, errs[i] = c.earliestReadable(kept[i].Spans, kept[i].At) })
	return kept, cmp.Or(err, cmp.Or(errs...))
}

// earliestReadable returns the first timestamp, from one on, at which the ranges can read all of some spans.
func (c *coordinator) earliestReadable(spans []*pb.Span, from int64) (int64, error) {
	ctx, cancel := c.rt.WithTimeout(c.ctx, rangesTimeout)
	defer cancel()
	// The receipts of an empty interval cost a range next to nothing.
	for _, err := range c.cfg.Router.Versions(ctx, spans, from, &pb.VersionsQuery{From: from, Copy: true, Receipts: true}, pinned) {
		if pb.Is(err, pb.Code_TOO_OLD) && pb.AsError(err).Earliest > from {
			return c.earliestReadable(spans, pb.AsError(err).Earliest)
		} else if err != nil {
			return 0, err
		}
	}
	return from, nil
}

// fullIsDue reports whether a backup at a timestamp should start a new chain. A schedule never takes two full backups in a row:
// if each took longer than their period, no increment would ever bring a chain up to date.
func fullIsDue(record *pb.BackupJob, base *pb.BackupID, at int64) bool {
	scheduled := record.FullEvery > 0 && at-base.Full >= record.FullEvery && !base.IsFull()
	return record.Paused == nil && (scheduled || record.FullRequested > record.Answered)
}

// findBase returns the backup that an increment can build on, or nil.
//
// That must be the newest both in the destination and in the job's record. If the destination has a newer one, the cluster may
// have gone back to copies of its disks. An increment would then join two histories that never existed together.
func (c *coordinator) findBase() (*pb.BackupID, error) {
	found, err := c.claim(c.ctx, c.to)
	base := c.record.Chain.GetNewest()
	if err != nil || base == nil || found.newest().GetAt() != base.At || base.Full == c.damaged.chain {
		return nil, err
	}
	if _, err = c.to.manifest(c.ctx, base); err == nil {
		err = c.chains.check(c.ctx, c.to, base)
	}
	if isDamage(err) {
		c.log.Warn("the chain cannot be restored, so this backup starts a new one", "cause", err)
		return nil, nil
	}
	return base, err
}
