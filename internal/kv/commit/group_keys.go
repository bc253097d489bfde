package commit

import (
	"bytes"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// searchedKeys is how many keys a group may have seen before they are found through a map.
const searchedKeys = 8

// groupScratch is what a leader works with during one try at a group's request. The replica's other requests
// wait meanwhile, so only the group's own members can change a key that it has seen.
type groupScratch struct {
	seen []seenKey
	// places indexes seen, once that is long.
	places map[string]int
	// keys are those that a prepare is to lock.
	keys [][]byte

	// member stands in for one member, and probe for one of its keys.
	member, probe concurrency.Guard
	part          pb.Txn
	version       pb.Version
}

// seenKey is what a key holds after the members so far.
type seenKey struct {
	key, value []byte
	at         int64
	exists     bool
	// told says that the prepare's answer has it.
	told bool
}

func (s *groupScratch) reset() {
	if len(s.seen) > searchedKeys {
		clear(s.places)
	}
	clear(s.seen)
	clear(s.keys)
	s.seen, s.keys = s.seen[:0], s.keys[:0]
}

// find returns what has been seen of a key, or nil. The result is valid until another is noted.
func (s *groupScratch) find(key []byte) *seenKey {
	if len(s.seen) > searchedKeys {
		if i, ok := s.places[string(key)]; ok {
			return &s.seen[i]
		}
		return nil
	}
	for i := range s.seen {
		if bytes.Equal(s.seen[i].key, key) {
			return &s.seen[i]
		}
	}
	return nil
}

func (s *groupScratch) note(key []byte, at int64, exists bool, value []byte) *seenKey {
	seen := s.find(key)
	if seen == nil {
		s.seen = append(s.seen, seenKey{key: key})
		if seen = &s.seen[len(s.seen)-1]; len(s.seen) > searchedKeys {
			if s.places == nil {
				s.places = map[string]int{}
			}
			for i := len(s.places); i < len(s.seen); i++ {
				s.places[nameOf(s.seen[i].key)] = i
			}
		}
	}
	seen.at, seen.exists, seen.value = at, exists, value
	return seen
}

// see returns what one of the range's keys holds, or nil if that is not in memory.
func (p *Participant) see(key []byte) *seenKey {
	s := &p.stripe.group
	if seen := s.find(key); seen != nil {
		return seen
	}
	v, err := p.replica.Newest(key)
	if err != nil {
		return nil
	}
	return s.note(key, v.At, v.Exists, v.Value)
}

// versionOf answers an evaluator. The result is valid until the next call.
func (s *groupScratch) versionOf(seen *seenKey) (*pb.Version, error) {
	if seen == nil {
		return nil, eval.ErrNotInMemory
	}
	s.version.At, s.version.Exists, s.version.Value = seen.at, seen.exists, seen.value
	return &s.version, nil
}

// locked returns the key as a prepare reports it.
func (k *seenKey) locked() *pb.Locked {
	m := &struct {
		locked  pb.Locked
		version pb.Version
	}{locked: pb.Locked{Key: k.key}, version: pb.Version{At: k.at, Exists: k.exists}}
	if m.locked.Version = &m.version; len(k.value) <= maxLockedValue {
		m.version.Value = k.value
	}
	return &m.locked
}

// A group's lock cannot hold the results of its adds, which depend on the members that commit. Each add has the
// value that its key held before the group instead, so that applying the resolve still reads no data.

// lockedPart returns what a lock keeps of a member's part, whose keys have been read.
func (s *groupScratch) lockedPart(t *pb.Txn, needsReceipt bool) *pb.Txn {
	based := func(kept, writes []*pb.Write) []*pb.Write {
		kept = append(kept, writes...)
		for i, w := range kept {
			if eval.Adds(w) {
				kept[i] = &pb.Write{Kind: w.Kind, Key: w.Key, Amount: w.Amount, Premises: w.Premises, Value: s.find(w.Key).value}
			}
		}
		return kept
	}
	m := &struct {
		txn  pb.Txn
		then [1]*pb.Write
	}{txn: pb.Txn{Client: t.Client, Sequence: t.Sequence, Tag: t.Tag, User: t.User, Alone: t.Alone}}
	kept := &m.txn
	kept.Then, kept.Otherwise = based(m.then[:0], t.Then), based(nil, t.Otherwise)
	if needsReceipt {
		kept.Anchor, kept.Start = t.Anchor, t.Start
	} else if t.Idempotency != nil && keys.HasAnchor(t) {
		kept.Anchor, kept.Idempotency, kept.AtReceiptKey = t.Anchor, t.Idempotency, t.AtReceiptKey
	}
	return kept
}

// nameOf returns a key for a map without copying it. The keys of requests and entries never change.
func nameOf(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }
