package meta

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Export is one consistent reading of the records that a restored cluster needs. Of this package's, those are the audit log, the users, the recoveries and
// the named pins, beside the settings and doubts in Policy. Nodes, epochs and named feeds belong to the old cluster alone.
type Export struct {
	// Fingerprint changes whenever one of the records does, though up to an hour later for one that canWait.
	Fingerprint uint64

	tx       *Tx
	prefixes []string
}

// Export reads the keys of those records, and of other packages' records under some prefixes. It does not read
// their values, which may be large and seldom change.
func (db *DB) Export(ctx context.Context, prefixes ...string) (*Export, error) {
	x := &Export{tx: db.begin(ctx), prefixes: append([]string{auditPrefix, pinPrefix, userPrefix, recoveryPrefix, unrestoredPrefix}, prefixes...)}
	entries, err := x.read(true)
	x.Fingerprint = fingerprint(slices.DeleteFunc(entries, func(e Entry) bool { return canWait(e, x.At()) }))
	return x, err
}

// At returns the timestamp of the reading.
func (x *Export) At() int64 { return x.tx.at }

// Records returns the records. It must be called within a minute, since the meta range keeps no more history.
func (x *Export) Records() (records []*pb.MetaRecord, _ error) {
	entries, err := x.read(false)
	for _, e := range entries {
		records = append(records, &pb.MetaRecord{Key: []byte(e.Key), Value: e.Value})
	}
	return records, err
}

func (x *Export) read(keysOnly bool) (all []Entry, _ error) {
	for _, prefix := range x.prefixes {
		entries, err := x.tx.scan(listing{span: keys.Prefix([]byte(prefix)), keysOnly: keysOnly})
		if err != nil {
			return nil, err
		}
		all = append(all, entries...)
	}
	return slices.DeleteFunc(all, func(e Entry) bool {
		name, isPin := strings.CutPrefix(e.Key, pinPrefix)
		return isPin && keys.PinKind(name) != keys.NamedPin
	}), nil
}

// IsUser reports whether an exported record is a user's.
func IsUser(r *pb.MetaRecord) bool { return strings.HasPrefix(string(r.Key), userPrefix) }

// History returns the horizon, and the pins of one kind, which may keep history from before it.
func (tx *Tx) History(kind string) (horizon int64, pins []*pb.Pin, _ error) {
	w, err := tx.peekWindow()
	if err != nil {
		return 0, nil, err
	}
	entries, err := tx.peekPins()
	if err != nil {
		return 0, nil, err
	}
	records, err := DecodeAll[pb.PinRecord](entries)
	for _, r := range records {
		if keys.PinKind(r.Pin.Name) == kind {
			pins = append(pins, r.Pin)
		}
	}
	return max(w.horizon, 1), pins, err
}

const (
	// RestorePin is the name of the pin that keeps a restored cluster's history.
	RestorePin = "restored"
	// restorePinLife leaves time to repair what the backup holds. Without a pin, a backup older than the retention window would lose its history at once.
	restorePinLife = 7 * 24 * time.Hour
	// inheritedBatch is how many bytes of records one transaction stores.
	inheritedBatch = 1 << 20
)

// Inheritance is what a restored cluster takes over from the one that was backed up.
type Inheritance struct {
	// From is where the restored history starts, for keys that no pin holds.
	From, Began int64
	// HistoryOf, if set, says where the restored history of some spans starts.
	HistoryOf func(...*pb.Span) int64
	Doubts    []*pb.Doubt
	Records   []*pb.MetaRecord
	Erasures  []*pb.Erasure
	// Restore is kept for whoever asks for it again.
	Restore *pb.RestoreProgress
}

// InheritSettings returns a backup's settings, changed by those of wanted that are not zero.
func InheritSettings(wanted, old *pb.Settings) *pb.Settings {
	settings := overlay(wanted, old)
	settings.SingleNode = wanted.GetSingleNode()
	return settings
}

// Inherit stores a restored cluster's records, in as many transactions as they need. It must come before Seed.
// Until then no node learns of any user, no history is collected and no rewind can start. Afterwards this changes nothing.
func (db *DB) Inherit(ctx context.Context, h Inheritance) error {
	unlessSeeded := func(change func(*Tx) error) error {
		return db.Update(ctx, func(tx *Tx) error {
			if seeded, err := tx.Get(settingsKey); err != nil || seeded.At != 0 {
				return err
			}
			return change(tx)
		})
	}
	for rest := h.Records; len(rest) > 0; {
		n := 0
		for size := 0; n < len(rest) && size < inheritedBatch; n++ {
			size += len(rest[n].Key) + len(rest[n].Value) + 1<<10
		}
		err := unlessSeeded(func(tx *Tx) (err error) {
			for i := 0; i < n && err == nil; i++ {
				err = h.store(tx, Entry{Key: string(rest[i].Key), Value: rest[i].Value})
			}
			return err
		})
		if rest = rest[n:]; err != nil {
			return err
		}
	}
	if err := h.inheritErasures(unlessSeeded); err != nil {
		return err
	}
	return unlessSeeded(h.storeWindow)
}

func (h Inheritance) store(tx *Tx, e Entry) error {
	if !strings.HasPrefix(e.Key, pinPrefix) {
		tx.Put(e.Key, e.Value)
		return nil
	}
	r, err := Decode[pb.PinRecord](e)
	if err != nil {
		return err
	}
	// A pin that was added after the full backup may hold history that the backup lacks, such as what a feed had kept.
	if h.HistoryOf != nil {
		r.Pin.At = max(r.Pin.At, h.HistoryOf(r.Pin.Spans...))
	}
	tx.putRestoredPin(r.Pin)
	return nil
}

// putRestoredPin stores a pin that may lie beneath the horizon. If it expires, that is no sooner than restorePinLife from now.
func (tx *Tx) putRestoredPin(pin *pb.Pin) {
	if pin.Expires != 0 {
		pin.Expires = max(pin.Expires, tx.at+restorePinLife.Microseconds())
	}
	tx.PutMessage(pinPrefix+pin.Name, &pb.PinRecord{Pin: pin, Due: pin.Expires})
}

// storeWindow records which history the cluster has, and pins it.
func (h Inheritance) storeWindow(tx *Tx) error {
	// The old cluster may have been restored itself, and still have its pin.
	old, err := tx.pinToChange(RestorePin, nil)
	pin := &pb.Pin{Name: RestorePin, Spans: []*pb.Span{keys.All()}, At: h.From, Expires: tx.at}
	if old != nil && old.Pin.At < h.From {
		old.Pin.Name += "-earlier"
		tx.putRestoredPin(old.Pin)
	}
	tx.putRestoredPin(pin)
	// Pins and backups rely on every key being readable from the horizon, however long the new retention is.
	tx.putInt(horizonKey, h.From)
	tx.putInt(beganKey, h.Began)
	tx.PutMessage(restoreKey, h.Restore)
	tx.PutMessage(unrestoredKey(h.Restore.GetAt()), &pb.Unrestored{After: h.Restore.GetAt(), Before: tx.at})
	tx.PutMessage(doubtsKey, &pb.Doubts{Spans: h.Doubts})
	return err
}

// beganKey holds when the history of a restored cluster began. Any other began when it was seeded.
const beganKey = clusterPrefix + "began"

const restoreKey = clusterPrefix + "restore"

// Restore describes the restore that founded the cluster. It returns nil if none has, or it has not finished.
func (db *DB) Restore(ctx context.Context) (*pb.RestoreProgress, error) {
	tx := db.begin(ctx)
	seeded, err := tx.Peek(seededByKey)
	if err != nil || seeded.At == 0 {
		return nil, err
	}
	e, err := tx.Peek(restoreKey)
	if err != nil || e.At == 0 {
		return nil, err
	}
	return Decode[pb.RestoreProgress](e)
}

func (tx *Tx) restored() (bool, error) {
	began, err := tx.Peek(beganKey)
	return began.At != 0, err
}
