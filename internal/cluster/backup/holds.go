package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A hold is to backups what a pin is to history. Whoever reads backups for the cluster first holds the earliest moment that it needs,
// and whatever deletes backups first asks for the holds. Both go through the meta range, which puts them in order:
//
//	reader  in one transaction, puts its hold and learns which chains have expired; it then reads none of those
//	expiry  in one transaction, lists the holds and records which chains expire; it then deletes only those
//
// A hold covers every destination, since two URLs may lead to one folder. It names a moment and not a chain,
// since a reader moves on to a later chain if it meets damage.
const (
	holdPrefix    = "backup/hold/"    // + name: a pb.BackupHold
	expiredPrefix = "backup/expired/" // + a destination's id: a pb.ExpiredBackups
)

const (
	// All reads of one period share a hold, which lasts for readHoldLife after that period. So they need no name and no release.
	readHoldPeriod, readHoldLife = 10 * time.Minute, time.Hour
	// jobHoldLife is how long work that has changed data, and has been interrupted, can count on finding its backups again.
	jobHoldLife = 7 * 24 * time.Hour
)

func expiredKey(url string) string { return fmt.Sprintf("%s%016x", expiredPrefix, idOf(url)) }

// putHold takes a hold, or widens the one of that name. It returns what had already expired at a URL, which the hold cannot bring back.
func putHold(tx *meta.Tx, url, name string, hold *pb.BackupHold) (*pb.ExpiredBackups, error) {
	e, err := tx.Get(holdPrefix + name)
	if err != nil {
		return nil, err
	}
	old, err := meta.Decode[pb.BackupHold](e)
	if err != nil {
		return nil, err
	}
	if e.At == 0 || hold.From < old.From || hold.Until > old.Until {
		tx.PutMessage(holdPrefix+name, &pb.BackupHold{Reader: hold.Reader, From: min(hold.From, cmp.Or(old.From, hold.From)), Until: max(hold.Until, old.Until)})
	}
	if e.At == 0 {
		if _, err := liveHolds(tx); err != nil { // drops those that have ended
			return nil, err
		}
	}
	return expiredAt(tx, url)
}

func dropHold(tx *meta.Tx, name string) { tx.Delete(holdPrefix + name) }

func expiredAt(tx *meta.Tx, url string) (*pb.ExpiredBackups, error) {
	e, err := tx.Get(expiredKey(url))
	if err != nil {
		return nil, err
	}
	return meta.Decode[pb.ExpiredBackups](e)
}

// liveHolds returns the holds, the earliest moment first, and deletes those that have ended. They end by paced time, as chains expire.
func liveHolds(tx *meta.Tx) (live []*pb.BackupHold, _ error) {
	entries, err := tx.List(holdPrefix)
	if err != nil || len(entries) == 0 {
		return nil, err
	}
	paced, err := tx.Paced()
	if err != nil {
		return nil, err
	}
	holds, err := meta.DecodeAll[pb.BackupHold](entries)
	for i, hold := range holds {
		if hold.Until < paced {
			tx.Delete(entries[i].Key)
		} else {
			live = append(live, hold)
		}
	}
	slices.SortStableFunc(live, func(a, b *pb.BackupHold) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(b.Until, a.Until))
	})
	return live, err
}

// unheldBefore lowers a timestamp until no reader holds a chain that ends before it.
func unheldBefore(tx *meta.Tx, before int64) (int64, error) {
	holds, err := liveHolds(tx)
	if len(holds) > 0 {
		before = min(before, holds[0].From)
	}
	return before, err
}

// holdForRead holds a moment for a request that reads it, and for those that may follow.
func (j *Jobs) holdForRead(ctx context.Context, url string, at int64) (expired *pb.ExpiredBackups, _ error) {
	period := j.cfg.Clock.Now()/readHoldPeriod.Microseconds() + 1
	hold := &pb.BackupHold{Reader: "a recent read", From: at, Until: period*readHoldPeriod.Microseconds() + readHoldLife.Microseconds()}
	err := j.cfg.Meta.Update(ctx, func(tx *meta.Tx) (err error) {
		expired, err = putHold(tx, url, fmt.Sprint("reads/", period), hold)
		return err
	})
	if pb.Is(err, pb.Code_UNKNOWN_OUTCOME) { // a hold that nobody uses changes no data
		err = pb.Errorf(pb.Code_UNAVAILABLE, "the backups could not be held for reading: %v", err)
	}
	return expired, err
}

func errExpired(url string) error {
	return pb.Errorf(pb.Code_CONFLICT, "the chain at %s that had this moment has expired under --keep; if you have a copy of it, restore that from another path", url)
}

// Holds returns the holds, the earliest moment first.
func (j *Jobs) Holds(ctx context.Context) (holds []*pb.BackupHold, _ error) {
	err := j.cfg.Meta.View(ctx, func(tx *meta.Tx) (err error) {
		holds, err = liveHolds(tx)
		return err
	})
	return holds, err
}

// Release serves ReleaseBackups. A reader that is still running takes its hold again.
func (j *Jobs) Release(ctx context.Context, call *pb.Call) error {
	return j.cfg.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error {
		entries, err := tx.List(holdPrefix)
		for _, e := range entries {
			tx.Delete(e.Key)
		}
		return err
	})
}
