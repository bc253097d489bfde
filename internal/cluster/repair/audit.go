package repair

import (
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// ExceptionSet returns the exceptions as last solved, for a read of the data as the rewind would leave it.
func (p *Plan) ExceptionSet() (keys.TransactionSet, error) {
	n := p.exceptions.count()
	if n > keys.MaxListedTransactions {
		return nil, pb.Errorf(pb.Code_LIMIT, "a preview that keeps or discards %s cannot be read, since the limit is %d", text.Count(n, "transaction"), keys.MaxListedTransactions)
	}
	all := make([]chain.Exception, 0, n)
	for n := range p.exceptions.all() {
		x := p.node(n).exception()
		all = append(all, chain.Exception{Txn: x.Txn, At: int64(uint32(x.At))}) // a set has only that much of the time, and is sorted by it
	}
	set := make(keys.TransactionSet, 0, len(all)*keys.TransactionBytes)
	for _, x := range chain.Sort(all) {
		set = set.Append(x.Txn, x.At)
	}
	return set, tablesFailed(p)
}

// audited is how a plan stood at the timestamp of its preview.
type audited struct {
	at         int64
	exceptions bitset
	account    *pb.Account
}

// MarkAudited notes the plan as last solved, for Drift to compare with.
func (p *Plan) MarkAudited() { p.audited = audited{p.At(), p.exceptions, p.account} }

// Audited reports whether a plan has been marked.
func Audited(p *Plan) bool { return p.audited.at != 0 }

// namedDrift is how many transactions a Drift names.
const namedDrift = 100

// Drift compares the plan as last solved with how it was marked. Nodes keep their numbers as a plan grows, so this costs only
// what has changed. A transaction that is cut otherwise than before counts once, as staying if more of any of its keys stays.
func (p *Plan) Drift() *pb.Drift {
	stays := map[transaction]bool{} // of those that are exceptions on one side only
	for n := range p.exceptions.xor(p.audited.exceptions).all() {
		t := p.transactionOf(n)
		stays[t] = stays[t] || p.exceptions.has(n) != p.discards()
	}
	now, then := p.account, p.audited.account
	d := &pb.Drift{Later: now.Undone + now.Kept + now.Cut - (then.Undone + then.Kept + then.Cut)}
	for _, t := range slices.SortedFunc(maps.Keys(stays), inCommitOrder) {
		switch {
		case t.at <= p.audited.at:
			if stays[t] {
				d.Stay++
			} else {
				d.Go++
			}
			if len(d.First) < namedDrift {
				d.First = append(d.First, &pb.ChangedSide{At: t.at, Transaction: t.txn &^ chain.Returning, Stays: stays[t]})
			}
		case p.discards():
			d.Later++
		case !p.goes(t):
			d.Later--
		}
	}
	return d
}
