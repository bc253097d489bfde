package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// A scrub gets the values of erased keys out of the node's files, once its replicas have deleted them. Every node
// does one, since it may have had the keys in a replica that has since moved.

const (
	scrubPoll = 100 * time.Millisecond
	// scrubGrace lets followers get the last entries of the old log before it goes, or they would need snapshots.
	scrubGrace = 2 * time.Second

	installing = "is installing a snapshot"
)

// scrubber is the state of that work. Its fields belong to the loop, unless they are atomic.
type scrubber struct {
	scrubProgress
	running bool
	// cutsLog is set while the log before the position logCut is being removed.
	cutsLog  bool
	logCut   int64
	doing    atomic.Pointer[string]
	erasures atomic.Pointer[keys.Erasures]
}

// SetErased gives the store the cluster's erasures. The first are those that the node had saved, which may lack some. Calls must not overlap.
func (s *Store) SetErased(e *pb.ErasedKeys) {
	erasures := keys.IndexErasures(e)
	erasures.Heard(s.cfg.Clock.Now(), s.Erasures())
	s.engine.SetErased(erasures.Hidden)
	if s.scrub.erasures.Swap(&erasures) == nil {
		s.shared.StaleErasures.Raise()
	}
	s.loop.soon(func() { s.shared.Erasures = erasures })
}

// AskingForErasures must be called before the node asks the meta range for them, and answered once SetErased has had the answer.
func (s *Store) AskingForErasures() (answered func()) {
	doubt := &s.shared.StaleErasures
	number, asked := doubt.Number(), s.rt.Mono()
	return func() {
		if doubt.Renew(asked); doubt.Stands() {
			s.loop.soon(func() { doubt.Settle(number) })
		}
	}
}

// MayLackErasures reports whether Erasures could be from an old disk or an old memory. It never blocks.
func (s *Store) MayLackErasures() bool { return s.shared.StaleErasures.Stands() }

// Erasures returns what SetErased was last given.
func (s *Store) Erasures() keys.Erasures { return *cmp.Or(s.scrub.erasures.Load(), new(keys.Erasures)) }

// ConfirmErasures serves that request, without waiting.
func (s *Store) ConfirmErasures(c *pb.ConfirmErasures) error {
	var why string
	var entries []*pb.ErasedKeys_Entry
	check := func() {
		entries = s.shared.Erasures.GetEntries()
		if s.checkScrub(); uint64(len(entries)) < c.GetHidden() || s.shared.Erasures.GetDue() < c.GetPurged() {
			why = "has yet to hear of it"
		} else if c.GetPurged() > 0 {
			why = s.whyNotPurged(c.Purged)
		}
	}
	err := s.loop.onLoop(check)
	if err == nil && why == "" && c.GetPurged() > 0 { // the node may have crashed just after a snapshot
		set := keys.OfErasures(entries[:c.Purged])
		if err = s.loop.visitAll(func(r *replica.Replica) { s.scrub.noteValuesOf(r, set) }); err == nil {
			err = s.loop.onLoop(check)
		}
	}
	if err == nil && why == "" && c.GetHidden() > 0 {
		err = s.loop.visitAll(func(r *replica.Replica) {
			if r.Eraser.LogErasures(); !r.Eraser.HasLoggedErasures() {
				why = fmt.Sprintf("has yet to log it in range %d", r.Range().Id)
			}
		})
	}
	if err == nil && why != "" {
		return pb.Errorf(pb.Code_CONFLICT, "%s", why)
	}
	return err
}

// whyNotPurged returns what may still have values of the erasures up to an id, or "". A snapshot that is under way has
// whatever its sender had when it was taken, even if that was only in memory. So it counts at both ends.
func (s *Store) whyNotPurged(id uint64) string {
	switch {
	case s.scrub.scrubbed() < id:
		return *cmp.Or(s.scrub.doing.Load(), new("has yet to begin"))
	case s.sender.sendsValuesOf(id):
		return "is sending a snapshot from before the purge"
	case s.receiver.receivesValuesOf(id):
		return "is receiving a snapshot from before the purge"
	}
	return ""
}

// checkScrub starts a scrub if one is due.
func (s *Store) checkScrub() {
	due := s.shared.Erasures.GetDue()
	if s.scrub.scrubbed() >= due || s.scrub.running {
		return
	}
	s.scrub.running = true
	entries := s.shared.Erasures.Entries[:due]
	s.tasks.Go(func() {
		for err := s.scrubFiles(entries); err != nil; err = s.scrubFiles(entries) {
			if s.scrub.doing.Store(new("cannot rewrite its files: " + err.Error())); !sched.Sleep(s.ctx, s.rt, time.Minute) {
				return
			}
		}
		_ = s.awaitOnLoop(func() string { // if the store stops, the next start scrubs again
			s.loop.commit()
			s.scrub.scrubbed()
			s.scrub.running, s.scrub.done = false, s.scrub.aim
			s.scrub.save()
			s.scrub.doing.Store(nil)
			return ""
		})
	})
}

// scrubFiles takes the values of the first few erasures.
func (s *Store) scrubFiles(entries []*pb.ErasedKeys_Entry) error {
	set, err := s.awaitDeletions(entries)
	if err == nil {
		err = s.awaitMeta(uint64(len(entries)))
	}
	if err != nil {
		return err
	}
	for _, step := range []func([]*pb.Span) error{s.scrubChangeIndexes, s.scrubLog, s.scrubEngine, s.awaitBacklog} {
		if err := step(set); err != nil {
			return err
		}
	}
	return nil
}

// poll repeats a check until it gives no reason to wait.
func (s *Store) poll(check func() (why string, _ error)) error {
	for {
		why, err := check()
		if err != nil || why == "" {
			return err
		}
		if s.scrub.doing.Store(&why); !sched.Sleep(s.ctx, s.rt, scrubPoll) {
			return context.Canceled
		}
	}
}

// awaitOnLoop is poll for a check that runs on the loop, and may write to the engine.
func (s *Store) awaitOnLoop(check func() (why string)) error {
	return s.poll(func() (why string, _ error) {
		if err := s.loop.onLoop(func() {
			if why = installing; s.loop.ingesting == 0 {
				why = check()
			}
		}); err != nil {
			return "", err
		}
		return why, nil
	})
}

// awaitDeletions sets the scrub's aim, once the replicas have been looked at without any values turning up. It returns the keys to scrub.
func (s *Store) awaitDeletions(entries []*pb.ErasedKeys_Entry) (set []*pb.Span, _ error) {
	due := uint64(len(entries))
	err := s.poll(func() (why string, _ error) {
		var done uint64
		if err := s.loop.onLoop(func() { done, s.scrub.aim = min(s.scrub.scrubbed(), due), due }); err != nil {
			return "", err
		}
		set = keys.OfErasures(entries[done:])
		if err := s.loop.visitAll(func(r *replica.Replica) {
			switch {
			case r.Stopped() || s.loop.ingesting > 0:
				why = installing
			case r.Eraser.HoldsValuesOf(set):
				why = fmt.Sprintf("has yet to delete the keys in range %d", r.Range().Id)
				r.Changes.SealIfOld(true)
			default:
				r.Eraser.DropStagedValues(set)
			}
		}); err != nil {
			return "", err
		}
		err := s.awaitOnLoop(func() string {
			if s.receiver.receiving(pb.MetaRange) {
				return installing
			}
			s.loop.commit()
			if s.scrub.scrubbed(); s.scrub.aim < due {
				why = cmp.Or(why, "is deleting the keys")
			}
			return ""
		})
		return why, err
	})
	return set, err
}

// awaitMeta waits until the meta range quotes none of the erasures up to an id.
func (s *Store) awaitMeta(id uint64) error {
	return s.poll(func() (string, error) {
		entries := s.Erasures().GetEntries() // these may have been dated since the scrub began
		erasures := keys.IndexErasures(&pb.ErasedKeys{Entries: entries, Due: min(id, uint64(len(entries)))})
		quotes := func(key, value []byte) bool { return s.cfg.MayQuote != nil && s.cfg.MayQuote(key, value, erasures) }
		if has, err := s.engine.MetaHas(s.ctx, quotes); !has || err != nil {
			return "", err
		}
		sched.Sleep(s.ctx, s.rt, time.Second) // each look reads the whole range
		return "has yet to collect the meta range's old records of rewinds", nil
	})
}

// scrubChangeIndexes looks again after each pass, since a split may have copied the chunks meanwhile.
func (s *Store) scrubChangeIndexes(set []*pb.Span) error {
	return s.poll(func() (string, error) {
		ids, err := s.engine.ChangeIndexesWithValues(set)
		if err != nil || len(ids) == 0 {
			return "", err
		}
		return "is rebuilding its index of changes", s.awaitOnLoop(func() string {
			for _, id := range ids {
				if r := s.loop.replicas.byID[id]; r == nil {
					s.loop.stripeFor(id).env.Batch.DropChangeIndex(id)
				} else if !r.Stopped() {
					r.Changes.DropChangeIndex()
				}
			}
			s.loop.commit()
			return ""
		})
	})
}

// scrubLog removes every file of the log as it is now. Any of them may have once been another, and have that one's bytes past its own.
func (s *Store) scrubLog([]*pb.Span) error {
	var cut int64
	if err := s.loop.onLoop(func() {
		s.scrub.cutsLog = true
		s.log.SetFrugal(true)
		cut = s.log.BeginSegment()
	}); err != nil {
		return err
	}
	defer s.loop.soon(func() { s.scrub.cutsLog, s.scrub.logCut = false, 0 })
	const why = "is removing its old Raft log"
	s.scrub.doing.Store(new(why))
	return s.poll(func() (string, error) {
		if has, err := s.log.HasFileBefore(cut); !has || err != nil {
			return "", err
		}
		sched.Sleep(s.ctx, s.rt, scrubGrace)
		return why, s.awaitOnLoop(func() string {
			if s.scrub.logCut = cut; !s.disk.flushing && s.log.Appended()-s.log.Bytes() < cut {
				s.shortenLog()
			}
			return ""
		})
	})
}

func (s *Store) scrubEngine(set []*pb.Span) error {
	s.scrub.doing.Store(new("is rewriting its tables"))
	gone, err := s.engine.Scrub(s.ctx, set)
	if err != nil {
		return err
	}
	return s.poll(func() (string, error) {
		if ok, err := gone(); ok || err != nil {
			return "", err
		}
		return "still has old tables open", nil
	})
}

// awaitBacklog lets the backlog's files go in their own time. Dropping them would cost an absent node a snapshot of all its ranges.
func (s *Store) awaitBacklog([]*pb.Span) error {
	s.absences.holdsUpScrub.Store(true)
	defer s.absences.holdsUpScrub.Store(false)
	var old []string
	return s.poll(func() (string, error) {
		names, err := s.cfg.FS.List(s.cfg.FS.PathJoin(s.cfg.Dir, backlogFolder))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		if old = slices.DeleteFunc(names, func(name string) bool { return old != nil && !slices.Contains(old, name) }); len(old) == 0 {
			return "", nil
		}
		return "keeps old entries for a node that has been away", nil
	})
}
