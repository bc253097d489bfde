package meta

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The audit log's records. Package audit says what goes in them.
const (
	// auditEntryPrefix + id has a pb.AuditEntry. An id is a time, a mark and a number. A shared counter would make all changes conflict.
	auditEntryPrefix = auditPrefix + "entry/"
	// auditCallPrefix + AuditEntry.Call has the key of that call's entry.
	auditCallPrefix = auditPrefix + "call/"
	auditPrefix     = "audit/"

	backupMark, changeMark, countMark = "-b", "-c", "-n"
	// backupAction is that of the changes with backupMark.
	backupAction = "backup run"
)

func auditFrom(at int64) string { return fmt.Sprintf("%s%016x", auditEntryPrefix, at) }

type auditKey struct{}

// WithAudit returns a context whose change is stored together with an entry. See Tx.Audit.
func WithAudit(ctx context.Context, e *pb.AuditEntry) context.Context {
	return context.WithValue(ctx, auditKey{}, e)
}

// Audited reports whether the transaction's context has an entry.
func (tx *Tx) Audited() bool { return tx.ctx.Value(auditKey{}) != nil }

// Audit marks the transaction as the one that makes a user's change, so its context's entry commits with it or not at all.
// subject, if any, names what the change has made. After Prefetch this takes no round trip.
func (tx *Tx) Audit(subject string) error {
	e, _ := tx.ctx.Value(auditKey{}).(*pb.AuditEntry)
	if e == nil {
		return nil
	}
	e = e.CloneVT()
	if e.At = tx.at; subject != "" {
		e.Details = subject + ": " + e.Details
	}
	tx.PutAudit(e)
	return nil
}

// AuditAs is Audit for a change that the request alone does not describe.
func (tx *Tx) AuditAs(action, details string) {
	if e, _ := tx.ctx.Value(auditKey{}).(*pb.AuditEntry); e != nil {
		e = e.CloneVT()
		e.At, e.Action, e.Details = tx.at, action, details
		tx.PutAudit(e)
	}
}

// PutAudit adds an entry for a change, and returns its key.
func (tx *Tx) PutAudit(e *pb.AuditEntry) string {
	mark := changeMark
	if e.Action == backupAction {
		mark = backupMark
	}
	key := fmt.Sprintf("%s%s%016x", auditFrom(e.At), mark, tx.db.rt.Uint64())
	tx.PutMessage(key, e)
	return key
}

// MergeAudit stores entries that a node has gathered. A call has one entry however often it is stored, and
// counts are added to those of the same minute, user, source, action and details.
func (db *DB) MergeAudit(ctx context.Context, entries []*pb.AuditEntry) error {
	names := make([]string, len(entries))
	for i, e := range entries {
		if names[i] = auditCallPrefix + e.Call; e.Count > 0 {
			same := sha256.Sum256(fmt.Appendf(nil, "%q", []string{e.User, e.Source.GetAddress(), e.Source.GetVia(), e.Action, e.Details}))
			names[i] = fmt.Sprintf("%s%s%x", auditFrom(minuteOf(e.At)), countMark, same[:8])
		}
	}
	return db.Update(ctx, func(tx *Tx) error {
		err := tx.Prefetch(names...)
		for i := 0; i < len(entries) && err == nil; i++ {
			if entries[i].Count > 0 {
				err = tx.addCount(names[i], entries[i].CloneVT())
			} else {
				err = tx.mergeCall(names[i], entries[i])
			}
		}
		return err
	})
}

func minuteOf(at int64) int64 { return at - at%time.Minute.Microseconds() }

func (tx *Tx) auditEntry(key string) (*pb.AuditEntry, error) {
	record, err := tx.Get(key)
	if err != nil {
		return nil, err
	}
	return Decode[pb.AuditEntry](record)
}

func (tx *Tx) addCount(key string, e *pb.AuditEntry) error {
	stored, err := tx.auditEntry(key)
	e.At, e.Count = minuteOf(e.At), e.Count+stored.GetCount()
	tx.PutMessage(key, e)
	return err
}

func (tx *Tx) mergeCall(callKey string, e *pb.AuditEntry) error {
	earlier, err := tx.Get(callKey)
	switch {
	case err != nil:
		return err
	case earlier.At == 0:
		tx.Put(callKey, []byte(tx.PutAudit(e)))
	case !e.OutcomeUnknown:
		stored, err := tx.auditEntry(string(earlier.Value))
		if err != nil || !stored.OutcomeUnknown {
			return err
		}
		stored.OutcomeUnknown = false
		tx.PutMessage(string(earlier.Value), stored)
	}
	return nil
}

// AuditEntries lists up to limit entries from since on, newest first. until and before, unless zero, bound their times and ids.
func (db *DB) AuditEntries(ctx context.Context, since, until int64, before string, limit int) ([]*pb.AuditEntry, error) {
	opts := []Option{Reverse(), Limit(limit), func(l *listing) { l.span.Start = []byte(auditFrom(since)) }}
	if until != 0 {
		opts = append(opts, Below(auditFrom(until)+"\xff"))
	}
	if before != "" {
		opts = append(opts, Below(auditEntryPrefix+before))
	}
	records, err := db.List(ctx, auditEntryPrefix, opts...)
	if err != nil {
		return nil, err
	}
	entries, err := DecodeAll[pb.AuditEntry](records)
	for i, e := range entries {
		e.Id = strings.TrimPrefix(records[i].Key, auditEntryPrefix)
	}
	return entries, err
}

// DropAudit removes entries, of which it needs only Id and Call, and adds a note of that unless it is nil.
func (db *DB) DropAudit(ctx context.Context, entries []*pb.AuditEntry, note *pb.AuditEntry) error {
	return db.Update(ctx, func(tx *Tx) error {
		for _, e := range entries {
			if tx.Delete(auditEntryPrefix + e.Id); e.Call != "" {
				tx.Delete(auditCallPrefix + e.Call)
			}
		}
		if note != nil {
			tx.PutAudit(note)
		}
		return nil
	})
}

func hasMark(key, mark string) bool {
	return strings.HasPrefix(key, auditEntryPrefix) && strings.Contains(key, mark)
}

// IsAudit reports whether an exported record is the audit log's.
func IsAudit(r *pb.MetaRecord) bool { return strings.HasPrefix(string(r.Key), auditPrefix) }

// canWait reports whether a record is a count, or the entry for a backup, from this half hour or the last. Those come all
// the time, and if they changed an Export's fingerprint at once, every incremental backup would copy all the records.
func canWait(e Entry, now int64) bool {
	const period = int64(30 * time.Minute / time.Microsecond)
	return (hasMark(e.Key, countMark) || hasMark(e.Key, backupMark)) && e.At/period >= now/period-1
}
