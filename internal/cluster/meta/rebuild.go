package meta

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Rebuilding is the records of a meta range that has lost its majority, while they are made fit to serve again.
//
// Its survivor, a backup and the nodes each have some kinds of record, as of some time. For every kind, the newest reading wins.
// The few records that only ever grow, such as the registry and the erasures, take what any source has.
type Rebuilding struct {
	// Tx gathers the changes. It cannot read.
	Tx *Tx
	// Wall is what the rebuilding node's wall clock shows. Cluster time may not be known yet.
	Wall time.Time
	// entries are the survivor's, and readings have been laid over them, oldest first.
	entries  map[string]Entry
	readings []Reading
}

// Reading is some records as one source had them at a timestamp.
type Reading struct {
	At      int64
	Records []*pb.MetaRecord
	// Whole has the prefixes under which a record that it lacks had been deleted.
	Whole []string
}

// ExportedWhole returns this package's part of Reading.Whole for an Export.
func ExportedWhole() []string { return []string{pinPrefix, userPrefix} }

// speaksFor reports whether a record would be in the reading if it had existed.
// The pin of a feed or a job stays regardless, since the record which relies on it may have come back.
func (r Reading) speaksFor(key string) bool {
	if name, isPin := strings.CutPrefix(key, pinPrefix); isPin && keys.PinKind(name) != keys.NamedPin {
		return false
	}
	return slices.ContainsFunc(r.Whole, func(prefix string) bool { return strings.HasPrefix(key, prefix) })
}

func (r *Reading) add(key string, m interface{ MarshalVT() ([]byte, error) }) {
	value, _ := m.MarshalVT() // generated marshalling has no failing path
	r.Records = append(r.Records, &pb.MetaRecord{Key: []byte(key), Value: value})
}

// SettingsReading returns the settings and the doubts about dates as records.
func SettingsReading(at int64, settings *pb.Settings, doubts []*pb.Doubt) Reading {
	r := Reading{At: at}
	r.add(settingsKey, settings)
	r.add(doubtsKey, &pb.Doubts{Spans: doubts})
	return r
}

// KnownReadings returns what a node has heard as records.
func KnownReadings(k *pb.Known) []Reading {
	rules := SettingsReading(max(k.RulesAt, 1), k.Policy.Settings, k.Policy.Doubts) // undated, it is still better than none
	rules.Whole = []string{pinPrefix}
	for _, pin := range k.Policy.Pins {
		rules.add(pinPrefix+pin.Name, &pb.PinRecord{Pin: pin, Due: pin.Expires, Skipped: k.Policy.Skipped})
	}
	for _, u := range k.Policy.Unrestored {
		rules.add(unrestoredKey(u.After), u)
	}
	users := Reading{At: k.Edition.GetAt(), Whole: []string{userPrefix}}
	for _, user := range k.Users {
		users.add(userPrefix+user.Name, user)
	}
	return []Reading{rules, users}
}

// RebuildingReads returns the prefixes of the records that this package needs in a Rebuilding.
func RebuildingReads() []string { return []string{clusterPrefix, erasurePrefix, recoveryPrefix} }

// Rebuild starts from a survivor's records, and takes the readings that are newer.
func Rebuild(records []*pb.MetaRecord, at int64, others []Reading) *Rebuilding {
	b := &Rebuilding{Tx: &Tx{writes: map[string]*pb.Write{}}, entries: map[string]Entry{}, readings: []Reading{{At: at, Whole: []string{""}}}}
	for _, r := range records {
		b.entries[string(r.Key)] = Entry{Key: string(r.Key), Value: r.Value, At: 1}
	}
	for _, r := range slices.SortedStableFunc(slices.Values(others), func(a, b Reading) int { return cmp.Compare(a.At, b.At) }) {
		if r.At > at {
			b.take(r)
		}
	}
	return b
}

func (b *Rebuilding) take(r Reading) {
	b.readings = append(b.readings, r)
	for _, prefix := range r.Whole {
		for _, e := range b.List(prefix) {
			if r.speaksFor(e.Key) {
				b.Tx.Delete(e.Key)
			}
		}
	}
	for _, record := range r.Records {
		b.Tx.Put(string(record.Key), record.Value)
	}
}

// KnownUntil returns the timestamp of the newest reading that speaks for a record.
func (b *Rebuilding) KnownUntil(key string) (at int64) {
	for _, r := range b.readings {
		if r.speaksFor(key) {
			at = r.At
		}
	}
	return at
}

// Survived returns a record as the survivor had it.
func (b *Rebuilding) Survived(key string) Entry { return b.entries[key] }

// Get returns a record, with the changes so far.
func (b *Rebuilding) Get(key string) Entry {
	if w := b.Tx.writes[key]; w != nil {
		return b.Tx.written(w)
	}
	return b.entries[key]
}

// List is Get for the records under a prefix, in key order.
func (b *Rebuilding) List(prefix string) []Entry {
	found := map[string]Entry{}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(b.entries)), maps.Keys(b.Tx.writes)) {
		if e := b.Get(key); e.At != 0 && strings.HasPrefix(key, prefix) {
			found[key] = e
		}
	}
	return inKeyOrder(found)
}

// Finish works in the records that only grow, records the recovery, and returns all the changes. backedUp may be empty.
func (b *Rebuilding) Finish(from *pb.RebuildMeta, backedUp Inheritance) ([]*pb.Write, error) {
	tx, policy := b.Tx, from.Known.Policy
	tx.putInt(horizonKey, max(intOf(b.Get(horizonKey)), policy.Horizon, backedUp.From))
	tx.putInt(nextRangeKey, max(intOf(b.Get(nextRangeKey)), int64(from.HighestRange))+keys.RecoveryJump)
	if policy.Ticked > intOf(b.Get(tickedKey)) {
		tx.putInt(tickedKey, policy.Ticked)
		tx.putInt(skippedKey, policy.Skipped)
	}
	if b.Get(seededByKey).At == 0 {
		tx.putInt(seededByKey, 0)
		tx.putInt(beganKey, policy.Began)
		tx.putInt(pacedKey, from.Known.Edition.GetAt())
	}
	last, err := Decode[pb.Recovery](lastOf(b.List(recoveryPrefix)))
	unheard := UnheardErasures(backedUp.Erasures, from.Known, from.SurvivorAt)
	err = cmp.Or(err, b.takeNodes(from.Known.Nodes), b.closeUnknownIDs(policy.Forgotten), b.takeEpoch(from.Epoch),
		b.takeErasures(from.Known.Erased, unheard))
	from.Recovery.SuspendedUsers = from.Recovery.SuspendedUsers && len(b.List(userPrefix)) > 0
	if err == nil && from.Recovery.SuspendedUsers {
		err = tx.setUsersUnconfirmed(b.Get(settingsKey), true)
	}
	if err != nil {
		return nil, err
	}
	tx.continueRecovery(last, from.Recovery)
	return inKeyOrder(tx.writes), nil
}

// takeNodes adds the nodes that have joined, moved or gone.
func (b *Rebuilding) takeNodes(nodes []*pb.Node) error {
	for _, n := range nodes {
		stored, err := Decode[pb.Node](b.Get(nodeKey(n.Id)))
		if err != nil {
			return err
		}
		if stored.Id == 0 || !stored.Gone() && (n.Gone() || n.Revision > stored.Revision) {
			b.Tx.PutMessage(nodeKey(n.Id), n)
		}
	}
	return nil
}

// takeEpoch keeps an epoch's number from being used twice.
func (b *Rebuilding) takeEpoch(epoch *pb.Epoch) error {
	stored, err := Decode[pb.Epoch](b.Get(epochKey))
	if err == nil && epoch.After(stored) {
		b.Tx.PutMessage(epochKey, epoch)
	}
	return err
}

// UnheardErasures returns those of a backup's erasures that are newer than what the nodes and the meta range's survivor have.
// An older one that they lack was lost by an earlier recovery, and its keys may have taken writes since.
func UnheardErasures(backedUp []*pb.Erasure, known *pb.Known, survivorAt int64) []*pb.Erasure {
	return slices.DeleteFunc(slices.Clone(backedUp), func(e *pb.Erasure) bool { return e.RequestedAt < max(known.RulesAt, survivorAt) })
}

// latestCountFrom leaves room above ErasedKeys.CountFrom, however wrong a wall clock is.
const latestCountFrom = 4_000_000_000

// takeErasures adds the erasures that the records lack. Their stages are then gone through again.
// The nodes' keep their ids. A backup's may have been numbered otherwise, so those go by their keys.
func (b *Rebuilding) takeErasures(known *pb.ErasedKeys, backedUp []*pb.Erasure) error {
	all, err := Decode[pb.ErasedKeys](b.Get(erasedKey))
	if err != nil {
		return err
	}
	had := len(all.Entries)
	// Running clients may have heard of erasures that are lost. The time in seconds covers the loss of an earlier recovery too.
	all.CountFrom = max(max(all.CountFrom, known.GetCountFrom())+keys.MaxErasures, uint32(min(max(b.Wall.Unix(), 0), latestCountFrom)))
	all.Due = max(all.Due, known.GetDue()) // the ranges have deleted those keys, and repairs must allow for it
	add := func(e *pb.Erasure) {
		all.Entries = append(all.Entries, &pb.ErasedKeys_Entry{Spans: e.Spans, HiddenAt: e.HiddenAt})
		e.Id = uint64(len(all.Entries))
		b.Tx.PutMessage(erasureKey(e.Id), e)
	}
	for _, e := range known.GetEntries()[min(had, len(known.GetEntries())):] {
		add(&pb.Erasure{Spans: e.Spans, Reason: "its reason was lost with the meta range", RequestedAt: e.HiddenAt, HiddenAt: e.HiddenAt})
	}
	hidden := keys.OfErasures(all.Entries)
	for _, e := range backedUp {
		if len(keys.Subtract(e.Spans, hidden)) > 0 {
			add(&pb.Erasure{Spans: e.Spans, Reason: e.Reason, User: e.User, RequestedAt: e.RequestedAt})
		}
	}
	b.Tx.PutMessage(erasedKey, all)
	return nil
}
