package replica

import (
	"encoding/binary"
	"math"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A retry looks for its earlier try among the versions that its anchor has had since the call began. At a hot key
// those are hundreds of thousands, and a client that comes back has thousands of retries. So an anchor has one
// search under way at a time, and the retries that arrive meanwhile share the next.

// keepReceipt leaves what a search needs to find a transaction that has more than one way to write. If its conditions held and it wrote its
// anchor, that version is enough. Any other gets a receipt beside the anchor's versions, so that neither memory nor a split has to carry it.
// A leader of release 0.5.0 looks only among the decisions, so there they stay until the range has logged that it has no such leader.
func keepReceipt(r *Replica, d *pb.Decision, writesAnchor bool) {
	if !r.applied.ForwardsKeys || r.desc.Id == pb.MetaRange {
		r.decisions.add(r.records(), d.CloneVT())
	} else if !d.Outcome.Succeeded || !writesAnchor {
		r.storeReceipt(&pb.KeyReceipt{Anchor: d.Anchor, Id: tryID(d.Client, d.Sequence), At: d.Outcome.At, Succeeded: d.Outcome.Succeeded})
	}
}

func tryID(client, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, keys.HashBytes), client), sequence)
}

// searchName says which retries share a search. One that began long before the others would make theirs as long as its own.
type searchName struct {
	anchor string
	period int64
}

// searchEarlier returns a lookup of a retry's earlier try, in a state of the range that is no older than the present.
func (d *dedup) searchEarlier(q *Request) *lookup {
	t, l := q.GetTxn(), &lookup{request: q, lead: d.r.lead}
	name := searchName{string(keys.Anchor(t)), t.Start / memory}
	if next, running := d.searches[name]; running {
		d.searches[name] = append(next, l)
	} else {
		d.startSearch(name, []*lookup{l})
	}
	return l
}

func (d *dedup) startSearch(name searchName, retries []*lookup) {
	lead, sought := d.r.lead, make([]soughtTry, len(retries))
	for i, l := range retries {
		sought[i] = d.describeTry(l.request.GetTxn())
	}
	finish := func(err error) {
		for i, l := range retries {
			if l.done, l.earlier, l.err = true, sought[i].result, sought[i].err; err != nil {
				l.err = err
			}
		}
		next := d.searches[name]
		if delete(d.searches, name); len(next) > 0 && d.r.lead == lead {
			d.startSearch(name, next)
		}
	}
	if d.searches == nil {
		d.searches = map[searchName][]*lookup{}
	}
	d.searches[name] = nil
	// The search belongs to no one request, and a refusal is for them all.
	all := NewRequest(nil, 0, func(refusal *pb.Response) { finish(refusal.Error) })
	d.r.lead.lookups.lookUp(all, false, func(reader *mvcc.Reader, l *lookup) func() {
		l.err = findTries(reader, []byte(name.anchor), sought)
		return func() { finish(l.err) }
	})
}

// soughtTry is what a search knows and learns of one transaction.
type soughtTry struct {
	txn       *pb.Txn
	byReceipt bool
	receipt   *pb.Outcome
	// complete says that what an earlier attempt left would still be there, and within that all its keys are in the range.
	complete, within bool

	result *pb.TxnResult
	err    error
}

func (d *dedup) describeTry(t *pb.Txn) soughtTry {
	s := soughtTry{txn: t, byReceipt: keys.NeedsReceipt(t), complete: d.r.applied.Threshold <= t.Start, within: keys.TxnWithin(t, d.r.desc.Span)}
	if s.byReceipt {
		s.complete = s.complete && d.r.env.Clock.Now() <= t.Start+commit.ReceiptLife
		if found := d.r.decisions.table.Receipt(t); found != nil {
			s.receipt = found.Outcome
		}
	}
	s.complete = s.complete && !d.r.gaps.mayHaveLost(t)
	return s
}

// findTries runs off the loop.
func findTries(reader *mvcc.Reader, anchor []byte, sought []soughtTry) error {
	found, after := map[mvcc.Request]int64{}, int64(math.MaxInt64)
	for _, s := range sought {
		found[mvcc.Request{Client: s.txn.Client, Sequence: s.txn.Sequence}], after = 0, min(after, s.txn.Start)
	}
	if err := reader.FindRequests(anchor, after, found); err != nil {
		return err
	}
	for i := range sought {
		s := &sought[i]
		at, succeeded := s.receipt.GetAt(), s.receipt.GetSucceeded()
		if s.byReceipt && at == 0 {
			stored, err := reader.Receipt(anchor, tryID(s.txn.Client, s.txn.Sequence))
			if at, succeeded = stored.GetAt(), stored.GetSucceeded(); err != nil {
				return err
			}
		}
		if at == 0 && (s.complete || !s.byReceipt) { // once a receipt may have gone, a version could be either branch's
			at, succeeded = found[mvcc.Request{Client: s.txn.Client, Sequence: s.txn.Sequence}], true
		}
		if at != 0 {
			if s.result = commit.Written(at, succeeded); s.within {
				s.result.Sums, s.err = sumsAt(reader, keys.Branch(s.txn, succeeded), at)
			}
		} else if !s.complete {
			s.err = pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "an earlier try of the write to %s was interrupted too long ago to tell whether it applied", keys.Format(keys.Point(anchor)))
		}
	}
	return nil
}

// sumsAt returns the results of the adds of a branch that committed at a timestamp.
func sumsAt(reader *mvcc.Reader, branch []*pb.Write, at int64) (sums []int64, err error) {
	for _, key := range keys.Added(branch) {
		v, err := reader.Get(key, at)
		if err != nil {
			return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "an earlier try committed, but the result of its add to %q cannot be read: %v", key, err)
		}
		sum, _ := keys.Number(v.Exists, v.Value)
		sums = append(sums, sum)
	}
	return sums, nil
}
