package meta

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Rebuilding is the records of a meta range that has lost its majority, while they are made fit to serve again.
// They may be of any age, or missing. Nodes have acted on later ones, so nothing that any node has heard may be taken back.
type Rebuilding struct {
	// Tx gathers the changes. It cannot read.
	Tx      *Tx
	entries map[string]Entry
}

// RebuildingReads returns the prefixes of the records that this package needs in a Rebuilding.
func RebuildingReads() []string { return []string{clusterPrefix, erasurePrefix, recoveryPrefix} }

// Rebuild starts from some records.
func Rebuild(records []*pb.MetaRecord) *Rebuilding {
	b := &Rebuilding{Tx: &Tx{writes: map[string]*pb.Write{}}, entries: map[string]Entry{}}
	for _, r := range records {
		b.entries[string(r.Key)] = Entry{Key: string(r.Key), Value: r.Value, At: 1}
	}
	return b
}

// Get returns a record as it was at the start.
func (b *Rebuilding) Get(key string) Entry { return b.entries[key] }

// List is Get for the records under a prefix, in key order.
func (b *Rebuilding) List(prefix string) []Entry { return under(inKeyOrder(b.entries), prefix) }

// Finish works in what the nodes know, records the recovery, and returns all the changes.
func (b *Rebuilding) Finish(from *pb.RebuildMeta) ([]*pb.Write, error) {
	tx, policy := b.Tx, from.Known.Policy
	tx.putInt(horizonKey, max(intOf(b.Get(horizonKey)), policy.Horizon))
	tx.putInt(nextRangeKey, max(intOf(b.Get(nextRangeKey)), int64(from.HighestRange))+keys.RecoveryJump)
	seeded := b.Get(seededByKey).At != 0
	if !seeded {
		tx.putInt(seededByKey, 0)
		tx.putInt(beganKey, policy.Began)
		tx.putInt(pacedKey, from.Known.Edition.GetAt())
	}
	err := cmp.Or(b.takeNodes(from.Known.Nodes), b.takeEpoch(from.Epoch), b.takeErasures(from.Known.Erased))
	if !seeded || from.Known.RulesAt > from.Recovery.Meta.Gap.After {
		err = cmp.Or(err, b.takeRules(from.Known))
	}
	b.takeUsers(from)
	last, undecodable := Decode[pb.Recovery](lastOf(b.List(recoveryPrefix)))
	if err = cmp.Or(err, undecodable); err != nil {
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

// takeErasures adds the erasures that the records lack, or else the nodes would forget them. Their stages are then gone through again.
func (b *Rebuilding) takeErasures(known *pb.ErasedKeys) error {
	all, err := Decode[pb.ErasedKeys](b.Get(erasedKey))
	if err != nil || len(known.GetEntries()) <= len(all.Entries) {
		return err
	}
	for _, entry := range known.Entries[len(all.Entries):] {
		all.Entries = append(all.Entries, entry)
		id := uint64(len(all.Entries))
		b.Tx.PutMessage(erasureKey(id), &pb.Erasure{Id: id, Spans: entry.Spans, Reason: "its reason was lost with the meta range", RequestedAt: entry.HiddenAt, HiddenAt: entry.HiddenAt})
	}
	b.Tx.PutMessage(erasedKey, all)
	return nil
}

// takeUsers keeps the newest of the lists that the survivor, the backup and the nodes have.
func (b *Rebuilding) takeUsers(from *pb.RebuildMeta) {
	heard := from.Known.Edition.GetAt()
	if max(heard, from.RecordsAt) <= from.Recovery.Meta.Gap.After {
		return
	}
	for _, e := range b.List(userPrefix) {
		if fromBackup := b.Tx.writes[e.Key] != nil; !fromBackup || heard > from.RecordsAt {
			b.Tx.Delete(e.Key)
		}
	}
	if heard > from.RecordsAt {
		for _, user := range from.Known.Users {
			b.Tx.PutMessage(userPrefix+user.Name, user)
		}
	}
}

// takeRules puts a later reading of the settings, doubts and pins in place of the records'.
// The pin of a feed or a job stays even if it lacks that, since the record which relies on it may have come back.
func (b *Rebuilding) takeRules(known *pb.Known) error {
	tx := b.Tx
	tx.PutMessage(settingsKey, known.Policy.Settings)
	tx.PutMessage(doubtsKey, &pb.Doubts{Spans: known.Policy.Doubts})
	for _, e := range b.List(pinPrefix) {
		name := e.Key[len(pinPrefix):]
		if keys.PinKind(name) == keys.NamedPin && !slices.ContainsFunc(known.Policy.Pins, func(pin *pb.Pin) bool { return pin.Name == name }) {
			tx.Delete(e.Key)
		}
	}
	for _, pin := range known.Policy.Pins {
		stored, err := Decode[pb.PinRecord](b.Get(pinPrefix + pin.Name))
		if err != nil {
			return err
		}
		if dropped := tx.writes[pinPrefix+pin.Name] != nil; !dropped && !proto.Equal(stored.Pin, pin) {
			tx.PutMessage(pinPrefix+pin.Name, &pb.PinRecord{Pin: pin, Due: pin.Expires})
		}
	}
	return nil
}
