package replica

import (
	"slices"
	"unsafe"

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

// writeSets returns, in order, what the transactions of a lock write under an outcome by which it commits.
func (in *intent) writeSets(l *pb.Lock, outcome *pb.Outcome) []writeSet {
	if in.replayed != outcome {
		room := replayFor(l)
		in.replayed, in.sets = outcome, room.run(l, outcome)
	}
	return in.sets
}

// replay is the room in which a lock's writes are worked out.
type replay struct {
	sets   []writeSet
	writes []*pb.Write
	adds   []pb.Write
	digits []byte
	// latest has what the members so far have left in each key.
	latest map[string][]byte
}

// replayFor returns the room that a lock needs if all its members succeed.
func replayFor(l *pb.Lock) replay {
	sets, writes, sums := 0, 0, 0
	for _, t := range l.Members {
		sets, writes = sets+min(len(t.Then), 1), writes+len(t.Then)
		for _, w := range t.Then {
			if eval.Adds(w) {
				sums++
			}
		}
	}
	return replay{sets: make([]writeSet, 0, sets), writes: make([]*pb.Write, 0, writes), adds: make([]pb.Write, 0, sums)}
}

// run is writeSets. The result is valid until reset.
func (p *replay) run(l *pb.Lock, outcome *pb.Outcome) []writeSet {
	if l.Txn != nil {
		p.sets = append(p.sets, writeSetOfPart(l.Txn, outcome))
		return p.sets
	}
	outcomes := outcome.Members[:min(len(outcome.Members), len(l.Members))]
	for i, own := range outcomes {
		if own.At == 0 || commit.HasLeft(l.Members[i]) {
			continue
		}
		s, start := writeSetOfPart(l.Members[i], own), len(p.writes)
		for _, w := range s.writes {
			if eval.Adds(w) {
				w = p.add(w)
			}
			if p.writes = append(p.writes, w); i < len(outcomes)-1 {
				p.note(w)
			}
		}
		s.writes = p.writes[start:]
		p.sets = append(p.sets, s)
	}
	return p.sets
}

// add returns an add with its result.
func (p *replay) add(w *pb.Write) *pb.Write {
	before, written := p.latest[string(w.Key)]
	if !written {
		before = w.Value
	}
	// The home has seen that this is a number or absent, and that the sum fits.
	n, _ := keys.Number(len(before) > 0, before)
	start := len(p.digits)
	p.digits = keys.AppendNumber(p.digits, n+w.Amount)
	p.adds = append(p.adds, pb.Write{Kind: w.Kind, Key: w.Key, Amount: w.Amount, Premises: w.Premises, Value: slices.Clip(p.digits[start:])})
	return &p.adds[len(p.adds)-1]
}

func (p *replay) note(w *pb.Write) {
	if p.latest == nil {
		p.latest = map[string][]byte{}
	}
	if p.latest[nameOf(w.Key)] = w.Value; w.Kind == pb.Write_DELETE {
		p.latest[nameOf(w.Key)] = nil
	}
}

func (p *replay) reset() {
	if len(p.writes) > fewWrites {
		*p = replay{}
		return
	}
	clear(p.latest)
	p.sets, p.writes, p.adds, p.digits = emptied(p.sets), emptied(p.writes), emptied(p.adds), p.digits[:0]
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

// nameOf returns a key for a map without copying it. The keys of entries never change.
func nameOf(key []byte) string { return unsafe.String(unsafe.SliceData(key), len(key)) }
