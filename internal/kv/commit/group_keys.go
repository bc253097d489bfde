package commit

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// groupScratch is what a leader works with during one try at a group's request. The replica's other requests
// wait meanwhile, so only the group's own members can change a key that it has seen.
type groupScratch struct {
	seen map[string]*seenKey
	// keys are those that a prepare is to lock.
	keys [][]byte
	// unjudged are counters of other ranges that the home would judge by other rules than theirs.
	unjudged [][]byte

	// member stands in for one member, and probe for one of its keys.
	member, probe concurrency.Guard
	part          pb.Txn
}

// seenKey is what a key holds after the members so far.
type seenKey struct {
	pb.Version
	// told says that the prepare's answer has it.
	told bool
}

func (s *groupScratch) reset() { s.seen, s.keys, s.unjudged = nil, nil, nil }

func (s *groupScratch) note(key []byte, at int64, exists bool, value []byte) *seenKey {
	if s.seen == nil {
		s.seen = map[string]*seenKey{}
	}
	seen := &seenKey{Version: pb.Version{At: at, Exists: exists, Value: value}}
	s.seen[string(key)] = seen
	return seen
}

// see returns what one of the range's keys holds, or nil if that is not in memory.
func (p *Participant) see(key []byte) *seenKey {
	s := &p.stripe.group
	if seen := s.seen[string(key)]; seen != nil {
		return seen
	}
	v, err := p.replica.Newest(key)
	if err != nil {
		return nil
	}
	return s.note(key, v.At, v.Exists, v.Value)
}

// locked returns the key as a prepare reports it.
func (k *seenKey) locked(key []byte) *pb.Locked {
	if len(k.Value) > maxLockedValue {
		return &pb.Locked{Key: key, Version: &pb.Version{At: k.At, Exists: k.Exists}}
	}
	return &pb.Locked{Key: key, Version: &k.Version}
}

// A group's lock cannot hold the results of its adds, which depend on the members that commit. Each add has the
// value that its key held before the group instead, so that applying the resolve still reads no data.

// lockedPart returns what a lock keeps of a member's part, whose keys have been read.
func (s *groupScratch) lockedPart(t *pb.Txn, needsReceipt bool) *pb.Txn {
	based := func(writes []*pb.Write) []*pb.Write {
		kept := slices.Clone(writes)
		for i, w := range kept {
			if eval.Adds(w) {
				kept[i] = &pb.Write{Kind: w.Kind, Key: w.Key, Amount: w.Amount, Premises: w.Premises, Value: s.seen[string(w.Key)].Value}
			}
		}
		return kept
	}
	kept := &pb.Txn{Client: t.Client, Sequence: t.Sequence, Tag: t.Tag, User: t.User, Alone: t.Alone, Then: based(t.Then), Otherwise: based(t.Otherwise)}
	if needsReceipt {
		kept.Anchor, kept.Start = t.Anchor, t.Start
	} else if t.Idempotency != nil && keys.HasAnchor(t) {
		kept.Anchor, kept.Idempotency, kept.AtReceiptKey = t.Anchor, t.Idempotency, t.AtReceiptKey
	}
	return kept
}
