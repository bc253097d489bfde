package meta

import (
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// erasedKey holds the pb.ErasedKeys that every node is sent.
	erasedKey = clusterPrefix + "erased"
	// erasurePrefix is followed by an id, and holds a pb.Erasure. None is ever deleted.
	erasurePrefix = "erasure/"
	// hidingWaitsKey and purgingWaitsKey say what each stage is waiting for.
	hidingWaitsKey, purgingWaitsKey = "erasure-waits/hiding", "erasure-waits/purging"
	// mostErasuresAtOnce bounds the records that one transaction changes.
	mostErasuresAtOnce = 500
)

func erasureKey(id uint64) string { return fmt.Sprintf("%s%016x", erasurePrefix, id) }

func getMessage[T any, P message[T]](tx *Tx, key string) (P, error) {
	e, err := tx.Get(key)
	if err != nil {
		return nil, err
	}
	return Decode[T, P](e)
}

// readErased adds the erasures to a snapshot.
func (s *Snapshot) readErased(entries []Entry) (err error) {
	for _, e := range under(entries, erasedKey) {
		s.Edition.Erased = e.At
		s.Erased, err = Decode[pb.ErasedKeys](e)
	}
	return err
}

// AddErasure records an erasure and returns its id, or that of an earlier one which has all its keys.
func (db *DB) AddErasure(ctx context.Context, user string, asked *pb.Erase) (uint64, error) {
	result := new(pb.Erasure)
	err := db.Once(ctx, result, func(tx *Tx) error {
		all, err := getMessage[pb.ErasedKeys](tx, erasedKey)
		if err != nil {
			return err
		}
		covers := func(e *pb.ErasedKeys_Entry) bool { return len(keys.Subtract(asked.Spans, e.Spans)) == 0 }
		if result.Id = uint64(slices.IndexFunc(all.Entries, covers) + 1); result.Id > 0 {
			return nil
		}
		const timestampBytes = 10 // which each entry gains when it is hidden
		if all.Entries = append(all.Entries, &pb.ErasedKeys_Entry{Spans: asked.Spans}); all.SizeVT()+timestampBytes > keys.MaxErasedBytes {
			return pb.Errorf(pb.Code_LIMIT, "the spans of a cluster's erasures may take %d bytes in all, and this one does not fit; nothing was erased", keys.MaxErasedBytes)
		}
		result.Id = uint64(len(all.Entries))
		tx.PutMessage(erasedKey, all)
		tx.PutMessage(erasureKey(result.Id), &pb.Erasure{Id: result.Id, Spans: asked.Spans, Reason: asked.Reason, User: user, RequestedAt: tx.at})
		return nil
	})
	return result.Id, err
}

// Erasures returns the erasure with an id, or all of them if that is 0.
func (db *DB) Erasures(ctx context.Context, id uint64) ([]*pb.Erasure, error) {
	prefix := erasurePrefix
	if id != 0 {
		prefix = erasureKey(id)
	}
	entries, err := db.List(ctx, prefix)
	if err != nil {
		return nil, err
	} else if id != 0 && len(entries) == 0 {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no erasure %d", id)
	}
	return DecodeAll[pb.Erasure](entries)
}

func waitsKey(hidden bool) string {
	if hidden {
		return purgingWaitsKey
	}
	return hidingWaitsKey
}

// ErasuresWaitFor returns what the erasures that are hidden, or those that are not yet, were last seen to wait for.
func (db *DB) ErasuresWaitFor(ctx context.Context, hidden bool) (string, error) {
	e, err := db.Get(ctx, waitsKey(hidden))
	return string(e.Value), err
}

// NoteErasuresWait records that.
func (db *DB) NoteErasuresWait(ctx context.Context, hidden bool, why string) error {
	return db.Update(ctx, func(tx *Tx) error {
		e, err := tx.Get(waitsKey(hidden))
		if err == nil && string(e.Value) != why {
			tx.Put(waitsKey(hidden), []byte(why))
		}
		return err
	})
}

// NoteHidden records that the erasures up to an id are hidden. Of very many, it takes the first.
func (db *DB) NoteHidden(ctx context.Context, id uint64) error {
	return db.editErased(ctx, func(tx *Tx, all *pb.ErasedKeys) (err error) {
		tx.Delete(hidingWaitsKey)
		for i, left := uint64(0), mostErasuresAtOnce; i < id && left > 0 && err == nil; i++ {
			if entry := all.Entries[i]; entry.HiddenAt == 0 {
				entry.HiddenAt, left = tx.at, left-1
				err = tx.editErasure(i+1, func(e *pb.Erasure) { e.HiddenAt = entry.HiddenAt })
			}
		}
		return err
	})
}

// NoteDue has the ranges delete the keys of the erasures up to an id.
func (db *DB) NoteDue(ctx context.Context, id uint64) error {
	return db.editErased(ctx, func(_ *Tx, all *pb.ErasedKeys) error {
		all.Due = max(all.Due, id)
		return nil
	})
}

// NotePurged is NoteHidden for the last stage.
func (db *DB) NotePurged(ctx context.Context, id uint64) error {
	return db.editErased(ctx, func(tx *Tx, all *pb.ErasedKeys) (err error) {
		tx.Delete(purgingWaitsKey)
		for last := min(id, all.Purged+mostErasuresAtOnce); all.Purged < last && err == nil; {
			all.Purged, all.PurgedAt = all.Purged+1, tx.at
			err = tx.editErasure(all.Purged, func(e *pb.Erasure) { e.PurgedAt = tx.at })
		}
		return err
	})
}

func (db *DB) editErased(ctx context.Context, edit func(*Tx, *pb.ErasedKeys) error) error {
	return db.Update(ctx, func(tx *Tx) error {
		all, err := getMessage[pb.ErasedKeys](tx, erasedKey)
		if err == nil {
			err = edit(tx, all)
			tx.PutMessage(erasedKey, all)
		}
		return err
	})
}

func (tx *Tx) editErasure(id uint64, edit func(*pb.Erasure)) error {
	e, err := getMessage[pb.Erasure](tx, erasureKey(id))
	if err == nil {
		edit(e)
		tx.PutMessage(erasureKey(id), e)
	}
	return err
}

// inheritErasures stores the erasures of a restored cluster. Their keys were never loaded, so they are purged from the start.
func (h Inheritance) inheritErasures(update func(func(*Tx) error) error) (err error) {
	all := &pb.ErasedKeys{Due: uint64(len(h.Erasures)), Purged: uint64(len(h.Erasures))}
	for some := range slices.Chunk(h.Erasures, mostErasuresAtOnce) {
		if err = update(func(tx *Tx) error {
			all.Entries, all.PurgedAt = all.Entries[:some[0].Id-1], tx.at
			for _, e := range some {
				if e.PurgedAt = tx.at; e.HiddenAt == 0 {
					e.HiddenAt = tx.at
				}
				all.Entries = append(all.Entries, &pb.ErasedKeys_Entry{Spans: e.Spans, HiddenAt: e.HiddenAt})
				tx.PutMessage(erasureKey(e.Id), e)
			}
			tx.PutMessage(erasedKey, all)
			return nil
		}); err != nil {
			break
		}
	}
	return err
}
