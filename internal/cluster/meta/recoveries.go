package meta

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// recoveryPrefix + id has a pb.Recovery. Only the last can be unfinished.
const recoveryPrefix = "recovery/"

func recoveryKey(id uint64) string { return fmt.Sprintf("%s%020d", recoveryPrefix, id) }

// IsRecovery reports whether an exported record is a recovery's.
func IsRecovery(r *pb.MetaRecord) bool { return strings.HasPrefix(string(r.Key), recoveryPrefix) }

// Recoveries lists the recoveries, oldest first.
func (db *DB) Recoveries(ctx context.Context) ([]*pb.Recovery, error) {
	entries, err := db.List(ctx, recoveryPrefix)
	if err != nil {
		return nil, err
	}
	return DecodeAll[pb.Recovery](entries)
}

// LastRecovery returns the latest recovery, or one with the id 0.
func (tx *Tx) LastRecovery() (*pb.Recovery, error) {
	entries, err := tx.List(recoveryPrefix)
	if err != nil {
		return nil, err
	}
	return Decode[pb.Recovery](lastOf(entries))
}

func lastOf(entries []Entry) Entry {
	if len(entries) == 0 {
		return Entry{}
	}
	return entries[len(entries)-1]
}

func (tx *Tx) checkNoRecovery(since int64) error {
	entries, err := tx.List(recoveryPrefix)
	if err != nil || len(entries) == 0 {
		return err
	}
	last, err := Decode[pb.Recovery](lastOf(entries))
	if err == nil && (!last.Finished || lastOf(entries).At > since) {
		return pb.Errorf(pb.Code_CONFLICT, "recovery %d may have rebuilt some ranges since the nodes were asked", last.Id)
	}
	return err
}

// BeginRecovery records what a recovery is about to do. No keys count as abandoned from then on.
//
// checkCurrent must fail if another run has overtaken the caller's. It is called after the records are read, and the commit depends on
// that read. So a run that overtakes later either writes first, and the check is made again, or finds this record and replaces its gaps.
func (db *DB) BeginRecovery(ctx context.Context, r *pb.Recovery, checkCurrent func() error) error {
	return db.Update(ctx, func(tx *Tx) error {
		last, err := tx.LastRecovery()
		if err == nil {
			err = checkCurrent()
		}
		if err == nil {
			tx.continueRecovery(last, r)
			tx.Delete(abandonedKey)
		}
		return err
	})
}

// continueRecovery adds to the record of the last recovery, or makes the next if that has finished.
// What an earlier try recorded stays, since it may have been done, but for the keys that are rebuilt again.
func (tx *Tx) continueRecovery(last, more *pb.Recovery) {
	r := last.CloneVT()
	if last.Finished || last.Id == 0 {
		r = &pb.Recovery{Id: last.Id + 1}
	}
	r.At, r.User, r.Call, r.Lost = max(r.At, more.At), more.User, more.Call, union(r.Lost, more.Lost)
	r.CancelledRewinds, r.FoundRewinds = union(r.CancelledRewinds, more.CancelledRewinds), union(r.FoundRewinds, more.FoundRewinds)
	r.SuspendedUsers = r.SuspendedUsers || more.SuspendedUsers
	if earlier := r.Meta; more.Meta != nil {
		r.Meta = more.Meta.CloneVT()
		r.Meta.Gap.After = min(r.Meta.Gap.After, cmp.Or(earlier, r.Meta).Gap.After)
		if from := earlier.GetUnconfirmedFrom(); from != 0 {
			r.Meta.UnconfirmedFrom = min(from, cmp.Or(r.Meta.UnconfirmedFrom, from))
		}
	}
	var again []*pb.Span
	for _, rg := range more.Ranges {
		again = append(again, rg.Gap.Span.CloneVT())
	}
	earlier := r.Ranges
	r.Ranges, again = slices.Clone(more.Ranges), keys.Normalize(again)
	for _, rg := range earlier {
		for _, span := range keys.Subtract([]*pb.Span{rg.Gap.Span}, again) {
			part := rg.CloneVT()
			part.Gap.Span = span
			r.Ranges = append(r.Ranges, part)
		}
	}
	known := map[[2]uint64]bool{}
	for _, t := range r.Stranded {
		known[[2]uint64{t.Client, t.Sequence}] = true
	}
	for _, t := range more.Stranded {
		if !known[[2]uint64{t.Client, t.Sequence}] {
			r.Stranded = append(r.Stranded, t)
		}
	}
	tx.PutMessage(recoveryKey(r.Id), r)
}

func union[T uint32 | uint64](a, b []T) []T {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// FinishRecovery marks a recovery as finished, with the ranges and rewinds of read, and returns it.
// It fails with UNAVAILABLE if another try has added to it since it was read.
func (db *DB) FinishRecovery(ctx context.Context, read *pb.Recovery) (r *pb.Recovery, err error) {
	err = db.Update(ctx, func(tx *Tx) (err error) {
		if r, err = tx.LastRecovery(); err != nil {
			return err
		} else if r.Id != read.Id || r.At != read.At {
			return pb.Errorf(pb.Code_UNAVAILABLE, "another recovery is under way")
		}
		r.Finished, r.Ranges, r.MissedRewinds = true, read.Ranges, read.MissedRewinds
		r.FoundRewinds, r.CancelledRewinds = read.FoundRewinds, read.CancelledRewinds
		tx.PutMessage(recoveryKey(r.Id), r)
		return nil
	})
	return r, err
}

// ConfirmUsers lets in the users that a recovery has suspended.
func (tx *Tx) ConfirmUsers() error {
	e, err := tx.Get(settingsKey)
	if err != nil {
		return err
	}
	return tx.setUsersUnconfirmed(e, false)
}

func (tx *Tx) setUsersUnconfirmed(stored Entry, unconfirmed bool) error {
	settings, err := Decode[pb.Settings](stored)
	if err == nil && settings.UsersUnconfirmed != unconfirmed {
		settings.UsersUnconfirmed = unconfirmed
		tx.PutMessage(settingsKey, settings)
	}
	return err
}
