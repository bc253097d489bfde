package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A group's lock cannot hold the results of its adds, which depend on the members that commit. Each add has the
// value that its key held before the group instead, so that applying the resolve still reads no data.

// lockedKeys is what a group's prepare has read.
type lockedKeys struct {
	byKey map[string]*pb.Version
	// list is for the answer.
	list []*pb.Locked
}

func (k *lockedKeys) add(key []byte, v *pb.Version) {
	if k.byKey == nil {
		k.byKey = map[string]*pb.Version{}
	}
	told := &pb.Version{At: v.At, Exists: v.Exists}
	if len(v.Value) <= maxLockedValue {
		told.Value = v.Value
	}
	k.byKey[string(key)], k.list = v, append(k.list, &pb.Locked{Key: key, Version: told})
}

// lockedPart returns what a lock keeps of a member's part, whose keys have been read.
func (k *lockedKeys) lockedPart(t *pb.Txn, needsReceipt bool) *pb.Txn {
	based := func(writes []*pb.Write) []*pb.Write {
		writes = slices.Clone(writes)
		for i, w := range writes {
			if adds(w) {
				writes[i] = &pb.Write{Kind: w.Kind, Key: w.Key, Amount: w.Amount, Value: k.byKey[string(w.Key)].Value}
			}
		}
		return writes
	}
	kept := &pb.Txn{Client: t.Client, Sequence: t.Sequence, Tag: t.Tag, User: t.User, Alone: t.Alone, Then: based(t.Then), Otherwise: based(t.Otherwise)}
	if needsReceipt {
		kept.Anchor, kept.Start = t.Anchor, t.Start
	} else if t.Idempotency != nil && keys.WritesKey(t.Then, t.Anchor) {
		kept.Anchor, kept.Idempotency = t.Anchor, t.Idempotency
	}
	return kept
}

// transactions returns the parts of transactions that a lock holds.
func transactions(l *pb.Lock) []*pb.Txn {
	if l.GetTxn() != nil {
		return []*pb.Txn{l.Txn}
	}
	return l.GetMembers()
}

// writeSets returns, in order, what the transactions of a lock write under an outcome by which it commits.
func (l *lock) writeSets(outcome *pb.Outcome) []writeSet {
	if l.replayed != outcome {
		l.replayed, l.sets = outcome, l.replay(outcome)
	}
	return l.sets
}

func (l *lock) replay(outcome *pb.Outcome) []writeSet {
	if l.Txn != nil {
		return []writeSet{writeSetOfPart(l.Txn, outcome)}
	}
	sets, latest := make([]writeSet, 0, len(l.Members)), make(map[string][]byte, len(l.exclusive))
	for i, own := range outcome.Members[:min(len(outcome.Members), len(l.Members))] {
		if own.At == 0 {
			continue
		}
		s := writeSetOfPart(l.Members[i], own)
		s.writes = slices.Clone(s.writes)
		for j, w := range s.writes {
			if adds(w) {
				before, written := latest[string(w.Key)]
				if !written {
					before = w.Value
				}
				// The home has seen that this is a number or absent, and that the sum fits.
				n, _ := keys.Number(len(before) > 0, before)
				s.writes[j] = &pb.Write{Kind: w.Kind, Key: w.Key, Amount: w.Amount, Value: keys.NumberValue(n + w.Amount)}
			}
			if latest[string(w.Key)] = s.writes[j].Value; w.Kind == pb.Write_DELETE {
				latest[string(w.Key)] = nil
			}
		}
		sets = append(sets, s)
	}
	return sets
}

// leaveReceipts lets retries find those of a lock's members that are anchored here, and may have left no version of their anchor.
func (r *Replica) leaveReceipts(l *lock, outcome *pb.Outcome) {
	for i, t := range l.Members[:min(len(outcome.Members), len(l.Members))] {
		switch own := outcome.Members[i]; {
		case own.At == 0 || !keys.WritesKey(t.Then, t.Anchor):
		case t.Idempotency != nil:
			r.storeReceipt(keyReceiptOf(t, t.Anchor, own.At, own.Succeeded))
		default:
			r.decisions.add(r.records(), receiptOf(t, t.Anchor, own).CloneVT())
		}
	}
}

// holdsTry reports whether a lock has a try of a transaction that may yet commit at its anchor.
func (l *lock) holdsTry(t *pb.Txn) bool {
	same := func(m *pb.Txn) bool { return m.Client == t.Client && m.Sequence == t.Sequence }
	if l.Txn != nil {
		return same(l.Txn) && keys.Has(l.exclusive, keys.Anchor(t))
	}
	return len(l.Members) > 0 && keys.Has(l.exclusive, keys.Anchor(t)) && slices.ContainsFunc(l.Members, same)
}
