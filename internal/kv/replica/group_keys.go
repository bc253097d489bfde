package replica

import (
	"bytes"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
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
	s.seen, s.keys = emptied(s.seen), emptied(s.keys)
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
func (r *Replica) see(key []byte) *seenKey {
	s := &r.env.scratch.group
	if seen := s.find(key); seen != nil {
		return seen
	}
	v, err := r.newest(key)
	if err != nil {
		return nil
	}
	return s.note(key, v.At, v.Exists, v.Value)
}

// versionOf answers an evaluator. The result is valid until the next call.
func (s *groupScratch) versionOf(seen *seenKey) (*pb.Version, error) {
	if seen == nil {
		return nil, errNotInMemory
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
