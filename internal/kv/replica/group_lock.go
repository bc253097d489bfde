package replica

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/kv/eval"
)

// A group's lock has, for each add, the value that its key held before the group. This file works out the results.

// transactions returns the parts of transactions that a lock holds.
func transactions(l *pb.Lock) []*pb.Txn {
	if l.GetTxn() != nil {
		return []*pb.Txn{l.Txn}
	}
	return l.GetMembers()
}

// cloneOfGroupLock copies a lock that is the decoder's. In a clearing group most members only hold
// their places, and the copy has one message for them all.
func cloneOfGroupLock(l *pb.Lock) *pb.Lock {
	members := l.Members
	l.Members = nil
	clone := l.CloneVT()
	clone.Members = slices.Clone(members)
	for i, t := range members {
		if clone.Members[i] = commit.Nothing; t.SizeVT() > 0 {
			clone.Members[i] = t.CloneVT()
		}
	}
	l.Members = members
	return clone
}

// writeSets returns, in order, what the transactions of a lock write under an outcome by which it commits.
func (in *intent) writeSets(l *pb.Lock, outcome *pb.Outcome) []writeSet {
	if in.replayed != outcome {
		in.replayed, in.sets = outcome, replay(l, outcome)
	}
	return in.sets
}

// replay works those out.
func replay(l *pb.Lock, outcome *pb.Outcome) (sets []writeSet) {
	if l.Txn != nil {
		return []writeSet{writeSetOfPart(l.Txn, outcome)}
	}
	latest := map[string][]byte{} // what the members so far have left in each key
	for i, own := range outcome.Members[:min(len(outcome.Members), len(l.Members))] {
		if own.At == 0 || commit.HasLeft(l.Members[i]) {
			continue
		}
		s := writeSetOfPart(l.Members[i], own)
		s.writes = slices.Clone(s.writes)
		for j, w := range s.writes {
			if eval.Adds(w) {
				s.writes[j] = withSum(w, latest)
			}
			if latest[string(w.Key)] = s.writes[j].Value; w.Kind == pb.Write_DELETE {
				latest[string(w.Key)] = nil
			}
		}
		sets = append(sets, s)
	}
	return sets
}

// withSum returns an add with its result.
func withSum(w *pb.Write, latest map[string][]byte) *pb.Write {
	before, written := latest[string(w.Key)]
	if !written {
		before = w.Value
	}
	// The home has seen that this is a number or absent, and that the sum fits.
	n, _ := keys.Number(len(before) > 0, before)
	return &pb.Write{Kind: w.Kind, Key: w.Key, Amount: w.Amount, Premises: w.Premises, Value: keys.AppendNumber(nil, n+w.Amount)}
}

// leaveReceipts lets retries find those of a lock's members that are anchored here, and may have left no version of their anchor.
func (r *Replica) leaveReceipts(l *lock, outcome *pb.Outcome) {
	for i, t := range l.Members[:min(len(outcome.Members), len(l.Members))] {
		switch own := outcome.Members[i]; {
		case own.At == 0 || !keys.HasAnchor(t):
		case t.Idempotency != nil:
			r.storeReceipt(commit.KeyReceiptOf(t, t.Anchor, own.At, own.Succeeded))
		default:
			keepReceipt(r, commit.ReceiptOf(t, t.Anchor, own), true)
		}
	}
}
