package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// RewindPinPrefix starts the name of the pin that a rewind holds while it runs.
const RewindPinPrefix = keys.RewindPin + "/"

// PutPin adds or replaces a pin. It fails with TOO_OLD if the timestamp has left the window and
// other pins do not cover the spans.
//
// The commit depends on the horizon still being at or below the pin, or on the covering pins still
// being there. So every reading of the records in which the horizon has passed a pin contains the pin.
func (tx *Tx) PutPin(pin *pb.Pin) error {
	w, err := tx.peekWindow()
	if err != nil {
		return err
	}
	_, err = tx.putPin(w, pin, 0, nil)
	return err
}

// DropPin removes a pin, if there is one.
func (tx *Tx) DropPin(name string) { tx.Delete(pinPrefix + name) }

// PutPin adds a pin that lasts for ttl, or until it is dropped if ttl is 0, and returns it. A pin with no
// timestamp holds all that is still readable. If there is a pin of that name, it is extended: it goes on to
// hold the keys of both, from the earlier timestamp to the later expiry. Nil rights allow anything.
// It holds the first set in also too that it can hold from the same time.
func (db *DB) PutPin(ctx context.Context, pin *pb.Pin, ttl time.Duration, rights *pb.PinRights, also ...[]*pb.Span) (*pb.Pin, error) {
	if ttl < 0 || ttl > longestSetting {
		return nil, pb.Errorf(pb.Code_INVALID, "a pin's lifetime must be from 0 (no end) to 10 years")
	}
	stored := &pb.PinRecord{}
	err := db.Once(ctx, stored, func(tx *Tx) error {
		w, err := tx.peekWindow()
		if err != nil {
			return err
		}
		old, err := tx.pinToChange(pin.Name, rights)
		if err != nil {
			return err
		}
		if err := checkStillGranted(old, rights, also); err != nil {
			return err
		}
		wanted := &pb.Pin{Name: pin.Name, Spans: pin.Spans, At: pin.At, Owner: pin.Owner, KeepsFrom: pin.KeepsFrom}
		if pin.At == 0 {
			if wanted.At, err = tx.readableFrom(w, slices.Concat(pin.Spans, old.GetPin().GetSpans()), pin.Name); err != nil {
				return err
			}
		}
		if ttl > 0 {
			wanted.Expires = w.now + ttl.Microseconds()
		}
		put := func(spans []*pb.Span) (*pb.Pin, error) {
			wanted.Spans = spans
			if old == nil {
				return tx.putPin(w, wanted, 0, rights)
			}
			return tx.extendPin(w, old, wanted, rights)
		}
		for _, more := range also {
			if len(more) == 0 {
				continue
			}
			if stored.Pin, err = put(keys.Normalize(slices.Concat(pin.Spans, more))); !LacksHistory(err) && !pb.Is(err, pb.Code_LIMIT) {
				return err
			}
		}
		stored.Pin, err = put(pin.Spans)
		return err
	}, pinPrefix+pin.Name)
	return stored.Pin, err
}

// checkStillGranted refuses to extend a pin that holds keys whose right has been revoked since it was last put.
// A pin also holds keys that the cluster has added, which need no right, as do those that it is about to add.
func checkStillGranted(old *pb.PinRecord, rights *pb.PinRights, added [][]*pb.Span) error {
	if old == nil || rights == nil {
		return nil
	}
	allowed := keys.Normalize(slices.Concat(rights.History, rights.Administers, slices.Concat(added...)))
	if len(keys.Subtract(keys.Common(old.Pin.Spans, old.Granted), allowed)) > 0 {
		return pb.Errorf(pb.Code_DENIED, "the pin %q holds keys whose history you may no longer read, so you cannot extend it; release it, or pin under another name", old.Pin.Name)
	}
	return nil
}

// grantsOver returns a user's grants of history that meet a pin's spans. They at most double the size of a large pin,
// so a widened pin over very many grants records only the first of them.
func grantsOver(spans []*pb.Span, rights *pb.PinRights) []*pb.Span {
	granted := slices.DeleteFunc(slices.Clone(rights.GetHistory()), func(grant *pb.Span) bool { return len(keys.Overlapping(spans, grant)) == 0 })
	room := max(smallPin, sizeOf(spans))
	if sizeOf(granted) > room {
		granted = keys.Common(granted, spans)
	}
	for sizeOf(granted) > room {
		granted = granted[:len(granted)/2]
	}
	return granted
}

// LacksHistory reports whether PutPin has failed because some of the keys cannot be read at the pin's time.
func LacksHistory(err error) bool { return pb.Is(err, pb.Code_TOO_OLD) || pb.Is(err, pb.Code_CONFLICT) }

// readableFrom returns the oldest time that a pin of some name could hold spans from: the window's edge, unless other pins cover them all.
func (tx *Tx) readableFrom(w window, spans []*pb.Span, name string) (int64, error) {
	entries, err := tx.peekPins()
	if err != nil {
		return 0, err
	}
	records, err := DecodeAll[pb.PinRecord](entries)
	var pins []*pb.Pin
	for _, r := range records {
		pins = append(pins, r.Pin)
	}
	return keys.IndexPins(pins).From(spans, w.edgeFor(name)), err
}

// edgeFor returns the oldest time that a pin of some name may hold without the cover of others. The horizon trails
// the window by up to a tick. A reader's pin must not reach into that, or a read outside the window would be answered.
func (w window) edgeFor(name string) int64 {
	if keys.PinKind(name) == keys.ScanPin {
		return Earliest(&pb.Policy{Settings: w.settings, Horizon: w.horizon}, w.now)
	}
	return w.horizon
}

// peekPins returns the pins' records, without making the commit depend on them.
func (tx *Tx) peekPins() (_ []Entry, err error) {
	if tx.pins == nil {
		tx.pins, err = tx.scan(newListing(pinPrefix, nil))
	}
	return tx.pins, err
}

// extendPin passes the pin to the caller, or its old owner could release what the caller relies on.
func (tx *Tx) extendPin(w window, record *pb.PinRecord, wanted *pb.Pin, rights *pb.PinRights) (*pb.Pin, error) {
	w.postpone(record)
	old := record.Pin
	both := &pb.Pin{Name: old.Name, Spans: keys.Normalize(slices.Concat(old.Spans, wanted.Spans)), At: min(old.At, wanted.At), Owner: wanted.Owner}
	both.KeepsFrom = min(keys.KeptFrom(old), keys.KeptFrom(wanted))
	if old.Expires != 0 && wanted.Expires != 0 {
		both.Expires = max(old.Expires, wanted.Expires)
	}
	stored, err := tx.putPin(w, both, record.Due, rights)
	if pb.Is(err, pb.Code_TOO_OLD) && wanted.At > old.At {
		return nil, pb.Errorf(pb.Code_CONFLICT, "the pin %q holds its keys from %s, and the keys to add have no history from then; pin them under another name",
			old.Name, hlc.Format(old.At))
	}
	return stored, err
}

// KeepUnderPin lowers the KeepsFrom of a pin, if it is still there and starts no later.
func (db *DB) KeepUnderPin(ctx context.Context, pin *pb.Pin, from int64) error {
	return db.Update(ctx, func(tx *Tx) error {
		r, err := tx.pinToChange(pin.Name, nil)
		if err == nil && r != nil && from < keys.KeptFrom(r.Pin) && r.Pin.At <= pin.At {
			r.Pin.KeepsFrom = from
			tx.PutMessage(pinPrefix+pin.Name, r)
		}
		return err
	})
}

// pinToChange returns the pin of a name, or nil. Only its owner, or an administrator of its keys, may change it.
func (tx *Tx) pinToChange(name string, rights *pb.PinRights) (*pb.PinRecord, error) {
	e, err := tx.Get(pinPrefix + name)
	if err != nil || e.At == 0 {
		return nil, err
	}
	r, err := Decode[pb.PinRecord](e)
	if err == nil && rights != nil && r.Pin.Owner != rights.User && len(keys.Subtract(r.Pin.Spans, rights.Administers)) > 0 {
		return nil, pb.Errorf(pb.Code_DENIED, "the pin %q belongs to another user", name)
	}
	return r, err
}

// DropPin removes a pin, or fails with NOT_FOUND. Nil rights allow anything.
func (db *DB) DropPin(ctx context.Context, name string, rights *pb.PinRights) error {
	return db.Once(ctx, nil, func(tx *Tx) error {
		r, err := tx.pinToChange(name, rights)
		if err == nil && r == nil {
			return pb.Errorf(pb.Code_NOT_FOUND, "there is no pin %q", name)
		}
		tx.DropPin(name)
		return err
	})
}

// ExpirePins drops the pins whose time was up in s and that have not been renewed since.
func (db *DB) ExpirePins(ctx context.Context, s *Snapshot) error {
	return db.Update(ctx, func(tx *Tx) error {
		for _, expired := range s.expired {
			e, err := tx.Get(expired.Key)
			if err != nil {
				return err
			}
			if e.At == expired.At {
				tx.Delete(e.Key)
			}
		}
		return nil
	})
}

// expired asks paced time as well as the clock, so that a jump of the clocks takes at most half
// of the remaining life even of a pin that is not postponed.
func (w window) expired(r *pb.PinRecord) bool {
	w.postpone(r)
	return r.Pin.Expires != 0 && r.Pin.Expires < w.now && r.Due < w.paced
}

// windowKeys are the records that windowOf reads.
var windowKeys = []string{horizonKey, pacedKey, settingsKey, skippedKey, tickedKey}

func (tx *Tx) peekWindow() (window, error) {
	entries, err := tx.peekAll(windowKeys...)
	if err != nil {
		return window{}, err
	}
	return windowOf(slices.DeleteFunc(entries, func(e Entry) bool { return e.At == 0 }), tx.at)
}

func (tx *Tx) tooOld(at, edge int64) error {
	seeded, err := tx.Get(seededByKey)
	if err != nil {
		return err
	}
	began, err := tx.Peek(beganKey)
	return cmp.Or(err, error(keys.TooOld(at, edge, cmp.Or(intOf(began), seeded.At))))
}

// putPin stores a pin, which does not expire before paced time has reached due, and returns what it stored.
func (tx *Tx) putPin(w window, pin *pb.Pin, due int64, rights *pb.PinRights) (*pb.Pin, error) {
	stored := &pb.Pin{Name: pin.Name, At: pin.At, Owner: pin.Owner, Expires: pin.Expires}
	if pin.KeepsFrom < pin.At {
		stored.KeepsFrom = pin.KeepsFrom
	}
	var held []*pb.Span // widening must not claim keys whose history may be gone
	var err error
	if earliest := w.edgeFor(pin.Name); pin.At >= earliest {
		tx.needHorizonBy(pin.At)
	} else if held, err = tx.heldFor(pin); err != nil {
		return nil, err
	} else if len(keys.Subtract(pin.Spans, held)) > 0 {
		return nil, tx.tooOld(pin.At, earliest)
	}
	if stored.Spans, err = tx.fit(pin, held); err != nil {
		return nil, err
	}
	record := &pb.PinRecord{Pin: stored, Due: max(due, w.paced+pin.Expires-w.now), Skipped: w.skipped()}
	if pb.GatePinGrants.OpenAt(w.settings.GetVersion()) {
		record.Granted = grantsOver(stored.Spans, rights)
	}
	tx.PutMessage(pinPrefix+pin.Name, record)
	return stored, nil
}

// needHorizonBy makes the commit depend on the horizon being at or below a timestamp.
func (tx *Tx) needHorizonBy(at int64) {
	tx.conditions = append(tx.conditions, &pb.Condition{
		Target: pb.Condition_VALUE, Comparison: pb.Condition_LESS, Key: []byte(horizonKey), Value: intValue(at + 1),
	})
}

// heldFor returns the keys that pins which meet a new one keep readable at its timestamp, and makes the commit depend on those pins.
// A backup's pin counts only for another backup's: see keys.IndexPins.
func (tx *Tx) heldFor(pin *pb.Pin) ([]*pb.Span, error) {
	entries, err := tx.peekPins()
	if err != nil {
		return nil, err
	}
	records, err := DecodeAll[pb.PinRecord](entries)
	var held []*pb.Span
	for i, r := range records {
		if r.Pin.At <= pin.At && keys.Meet(r.Pin.Spans, pin.Spans) && (!keys.IsBackupPin(r.Pin) || keys.IsBackupPin(pin)) {
			held = append(held, r.Pin.Spans...)
			tx.dependOn(entries[i])
		}
	}
	return keys.Normalize(held), err
}
