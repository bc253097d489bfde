package meta

import (
	"context"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The layout of the cluster's records. Other packages keep theirs outside clusterPrefix.
const (
	clusterPrefix = "cluster/"
	nodePrefix    = clusterPrefix + "node/"
	pinPrefix     = clusterPrefix + "pin/"
	userPrefix    = clusterPrefix + "user/"
	nextRangeKey  = clusterPrefix + "next-range"
	seededByKey   = clusterPrefix + "seeded-by"
	abandonedKey  = clusterPrefix + "abandoned"
	doubtsKey     = clusterPrefix + "time/doubts"
	confirmedKey  = clusterPrefix + "time/confirmed"
	windowPrefix  = clusterPrefix + "window/"
	horizonKey    = windowPrefix + "horizon"
	pacedKey      = windowPrefix + "paced"
	tickedKey     = windowPrefix + "ticked"
	skippedKey    = windowPrefix + "skipped"
	settingsKey   = windowPrefix + "settings"
)

// errUnseeded is the answer of a meta range that Seed has not reached.
var errUnseeded = pb.Errorf(pb.Code_UNAVAILABLE,
	"the cluster's start has not finished; if `ebb init` was interrupted, run it again with the same arguments")

// Seed writes a new cluster's first records, for a call of Init. It changes nothing if there are records already,
// and fails with CONFLICT if they have other settings.
func (db *DB) Seed(ctx context.Context, call uint64, nodes []*pb.Node, settings *pb.Settings, nextRange uint64) error {
	settings = WithDefaults(settings)
	return db.Update(ctx, func(tx *Tx) error {
		e, err := tx.Get(settingsKey)
		if err != nil {
			return err
		} else if e.At != 0 {
			return checkSeeded(e, settings)
		}
		inherited, err := tx.Get(horizonKey) // only a restored cluster has one yet
		if err != nil {
			return err
		}
		tx.PutMessage(settingsKey, settings)
		tx.putInt(horizonKey, max(intOf(inherited), tx.at-settings.Retention))
		tx.putInt(pacedKey, tx.at)
		window{settings: settings, now: tx.at}.tick(tx)
		tx.putInt(nextRangeKey, int64(nextRange))
		tx.putInt(seededByKey, int64(call))
		for _, n := range nodes {
			tx.PutMessage(nodeKey(n.Id), n)
		}
		return nil
	})
}

func checkSeeded(e Entry, wanted *pb.Settings) error {
	stored, err := Decode[pb.Settings](e)
	if err == nil && !proto.Equal(overlay(wanted, stored), stored) {
		return pb.Errorf(pb.Code_CONFLICT, "another `ebb init` has started the cluster with other settings; `ebb settings` shows and changes them")
	}
	return err
}

// SeededBy reports whether it was this call of Init that wrote the first records.
func (db *DB) SeededBy(ctx context.Context, call uint64) (bool, error) {
	e, err := db.Get(ctx, seededByKey)
	return err == nil && e.At != 0 && uint64(intOf(e)) == call, err
}

// ReserveRanges takes count range ids that nobody has had or will have, and returns the first.
func (db *DB) ReserveRanges(ctx context.Context, count uint64) (first uint64, err error) {
	err = db.Update(ctx, func(tx *Tx) error {
		e, err := tx.Get(nextRangeKey)
		if err != nil {
			return err
		}
		if e.At == 0 {
			return errUnseeded
		}
		first = uint64(intOf(e))
		tx.putInt(nextRangeKey, int64(first+count))
		return nil
	})
	return first, err
}

// Snapshot is one consistent reading of the cluster's records. It is immutable.
type Snapshot struct {
	Edition *pb.Edition
	Policy  *pb.Policy
	Nodes   []*pb.Node     // by id
	Users   []*pb.User     // by name, with their token hashes
	Epoch   *pb.Epoch      // nil before the first
	Erased  *pb.ErasedKeys // likewise

	confirmed     int64
	nodeWrittenAt []int64
	expired       []Entry // pins whose time is up
}

// Snapshot reads the cluster's current records.
func (db *DB) Snapshot(ctx context.Context) (*Snapshot, error) {
	tx := db.begin(ctx)
	entries, err := tx.scan(newListing(clusterPrefix, nil))
	if err != nil {
		return nil, err
	}
	w, err := windowOf(entries, tx.at)
	if err != nil {
		return nil, err
	}
	nodes, pins, users := under(entries, nodePrefix), under(entries, pinPrefix), under(entries, userPrefix)
	rules := fingerprint(under(entries, settingsKey), under(entries, skippedKey), under(entries, seededByKey), under(entries, doubtsKey), under(entries, abandonedKey), under(entries, erasedKey), under(entries, forgottenKey), pins, nodes)
	s := &Snapshot{
		Edition: &pb.Edition{At: tx.at, Rules: rules, Users: fingerprint(users)},
		Policy:  &pb.Policy{Settings: w.settings, Horizon: w.horizon, Ticked: w.ticked, Skipped: w.skippedAtTick},
	}
	for _, seeded := range under(entries, seededByKey) { // written once, by Seed
		s.Policy.Began = seeded.At
		w.findOldHistory(seeded.At)
	}
	for _, e := range under(entries, beganKey) {
		s.Policy.Began = intOf(e)
	}
	if s.Policy.Unrestored, err = DecodeAll[pb.Unrestored](under(entries, unrestoredPrefix)); err != nil {
		return nil, err
	}
	for _, e := range under(entries, doubtsKey) {
		doubts, err := Decode[pb.Doubts](e)
		if err != nil {
			return nil, err
		}
		s.Policy.Doubts = doubts.Spans
	}
	for _, e := range under(entries, confirmedKey) {
		s.confirmed = intOf(e)
	}
	for _, e := range under(entries, epochKey) {
		if s.Epoch, err = Decode[pb.Epoch](e); err != nil {
			return nil, err
		}
	}
	for _, e := range under(entries, abandonedKey) {
		abandoned, err := Decode[pb.Abandoned](e)
		if err != nil {
			return nil, err
		}
		s.Policy.Abandoned = abandoned.Spans
	}
	for _, e := range under(entries, forgottenKey) {
		if s.Policy.Forgotten, err = Decode[pb.NodeIDs](e); err != nil {
			return nil, err
		}
	}
	if err := s.readErased(entries); err != nil {
		return nil, err
	}
	if s.Nodes, err = DecodeAll[pb.Node](nodes); err != nil {
		return nil, err
	}
	for i, n := range s.Nodes {
		s.nodeWrittenAt = append(s.nodeWrittenAt, nodes[i].At)
		s.Edition.Nodes = max(s.Edition.Nodes, nodes[i].At)
		if n.Gone() {
			s.Policy.Lost = append(s.Policy.Lost, n.Id)
		}
	}
	if s.Users, err = DecodeAll[pb.User](users); err != nil {
		return nil, err
	}
	records, err := DecodeAll[pb.PinRecord](pins)
	for i, r := range records {
		w.postpone(r)
		s.Policy.Pins = append(s.Policy.Pins, r.Pin)
		if w.expired(r) {
			s.expired = append(s.expired, pins[i])
		}
	}
	return s, err
}

// Since returns what a node that has seen an edition needs in order to catch up. While nothing
// but the horizon changes, neither its size nor its cost depends on the size of the cluster.
func (s *Snapshot) Since(seen *pb.Edition) *pb.Update {
	u := &pb.Update{Edition: s.Edition, Horizon: s.Policy.Horizon, Ticked: s.Policy.Ticked, Confirmed: s.confirmed, Epoch: s.Epoch.GetNumber()}
	if seen.GetRules() != s.Edition.Rules {
		u.Rules = s.Policy
	}
	if seen.GetUsers() != s.Edition.Users {
		u.Users = &pb.UserList{Users: s.Users}
	}
	if seen.GetErased() != s.Edition.Erased {
		u.Erased = s.Erased
	}
	if seen.GetNodes() < s.Edition.Nodes {
		for i, n := range s.Nodes {
			if s.nodeWrittenAt[i] > seen.GetNodes() {
				u.Nodes = append(u.Nodes, n)
			}
		}
	}
	return u
}

func under(entries []Entry, prefix string) []Entry {
	return slices.DeleteFunc(slices.Clone(entries), func(e Entry) bool { return !strings.HasPrefix(e.Key, prefix) })
}

// fingerprint changes whenever one of the records is written or deleted.
func fingerprint(lists ...[]Entry) uint64 {
	var b []byte
	for _, e := range slices.Concat(lists...) {
		b = binary.BigEndian.AppendUint64(append(b, e.Key...), uint64(e.At))
	}
	return xxhash.Sum64(b)
}

// Integers are stored big-endian, so that a condition on the value compares them as numbers.
func intValue(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// intOf returns the number in a record, or 0 if it is absent.
func intOf(e Entry) int64 {
	if e.At == 0 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(e.Value))
}

func (tx *Tx) putInt(key string, n int64) { tx.Put(key, intValue(n)) }
