package fix

import (
	"bytes"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/revert"
)

// solver follows the rule across the transactions of some keys. It does no I/O.
type solver struct {
	*table
	account *pb.FixAccount
	// exceptions has the transactions that stay although some write of theirs is free, in no order.
	exceptions keys.TransactionSet
	// again says that the keys are those of components that have been solved before, and withValues that components must have their keys' sources.
	again, withValues bool

	// alone are the keys whose one chosen write is all of its transaction, and goes.
	alone []*pb.FixKey
	// graph has only the contended transactions, and contested their free claims on the keys that they contend for.
	graph     revert.Graph
	contested []contestedClaim
	// contendedBytes is about the memory of those two.
	contendedBytes int64
	claims         []revert.Claim
	links          []revert.Link
}

type contestedClaim struct {
	key recordRef
	txn txnRef
}

// Bytes that the graph takes for a transaction, and for each claim or link.
const contendedTxnBytes, contendedClaimBytes = 64, 20

func concerns(c *pb.FixClaim) bool { return c.State == pb.FixClaim_FREE || c.State == pb.FixClaim_HELD }

func (s *solver) add(k *pb.FixKey) {
	if c := k.Claims[0]; len(k.Claims) == 1 && c.Count == 1 {
		if c.Why != nil {
			keep(s.account, k.Key, c.Why, 1)
		} else if c.State == pb.FixClaim_FREE {
			s.alone = append(s.alone, k)
		}
		return
	}
	var key recordRef
	anyPut := false
	s.claims = s.claims[:0]
	for _, c := range k.Claims {
		n, found := s.find(c.Transaction)
		if !found {
			n = s.addRow(txnRow{id: c.Transaction, at: c.At, unseen: int32(c.Count)})
		}
		r := s.row(n)
		switch r.unseen--; c.State {
		case pb.FixClaim_OFF:
			r.is |= hasOff
		case pb.FixClaim_FREE:
			r.is |= hasFree
		case pb.FixClaim_HELD:
			r.is |= hasHeld
		case pb.FixClaim_SKIPPED:
			if !s.again {
				keep(s.account, k.Key, c.Why, 1)
			}
		}
		if !concerns(c) {
			r.is |= hasOther
			continue
		} else if key == 0 {
			key = s.addKey(k, s.withValues)
		}
		if s.addClaim(r, key, c); !c.Add {
			r.is, anyPut = r.is|hasPut, true
		}
		s.claims = append(s.claims, revert.Claim{Txn: c.Transaction, Put: !c.Add})
	}
	if anyPut && len(s.claims) > 1 || len(k.Links) > 0 {
		s.noteContention(k, key)
	}
}

// noteContention tells the graph of a key in which one transaction's fate bears on another's.
func (s *solver) noteContention(k *pb.FixKey, key recordRef) {
	for _, c := range k.Claims {
		n, _ := s.find(c.Transaction)
		if r := s.row(n); r.is&contended == 0 {
			r.is, s.contendedBytes = r.is|contended, s.contendedBytes+contendedTxnBytes
		}
		if c.State == pb.FixClaim_FREE {
			s.contested = append(s.contested, contestedClaim{key, n})
		}
	}
	s.links = s.links[:0]
	for i := 0; i+1 < len(k.Links); i += 2 {
		s.links = append(s.links, revert.Link{Later: k.Claims[k.Links[i]].Transaction, Earlier: k.Claims[k.Links[i+1]].Transaction})
	}
	s.graph.AddKey(s.claims, s.links)
	s.contendedBytes += contendedClaimBytes * int64(len(s.claims)+len(s.links))
}

// split divides the keys of a part into those that can be solved by themselves, and those that lead to a transaction with writes elsewhere.
func split(part []*pb.FixKey) (closed, open []*pb.FixKey) {
	type counted struct {
		seen, count uint32
		keys        []int
	}
	txns := map[uint64]*counted{}
	for i, k := range part {
		if len(k.Claims) == 1 && k.Claims[0].Count == 1 {
			continue
		}
		for _, c := range k.Claims {
			t := txns[c.Transaction]
			if t == nil {
				t = &counted{count: c.Count}
				txns[c.Transaction] = t
			}
			t.seen, t.keys = t.seen+1, append(t.keys, i)
		}
	}
	if len(txns) == 0 {
		return part, nil
	}
	isOpen := make([]bool, len(part))
	var pending []int
	for _, t := range txns { // the order of the map decides nothing
		if t.seen != t.count {
			pending, t.keys = append(pending, t.keys...), nil
		}
	}
	for len(pending) > 0 {
		i := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; !isOpen[i] {
			isOpen[i] = true
			for _, c := range part[i].Claims {
				t := txns[c.Transaction]
				pending, t.keys = append(pending, t.keys...), nil
			}
		}
	}
	for i, k := range part {
		if isOpen[i] {
			open = append(open, k)
		} else {
			closed = append(closed, k)
		}
	}
	return closed, open
}

// isOpen reports whether a row is for the solver to decide.
func (r *txnRow) isOpen() bool { return r.claims != 0 && r.is&given == 0 }

// reason returns why a transaction stays whatever becomes of others, if it does.
func (r *txnRow) reason(needsWhole bool) pb.FixReason {
	switch {
	case r.is&hasHeld != 0:
		return pb.FixReason_OVERWRITTEN // or whatever the key says
	case r.is&hasOff != 0:
		return pb.FixReason_PARTLY_REWOUND
	case needsWhole && r.unseen != 0:
		return pb.FixReason_OUTSIDE
	case r.is&hasPut == 0:
		return pb.FixReason_ONLY_ADDS
	}
	return pb.FixReason_NO_REASON
}

// solve follows the last add. It counts the transactions that stay, and groups the others into components.
// If needsWhole is set, one stays unless the solver has had all its writes.
func (s *solver) solve(needsWhole bool) {
	for n := range s.len() {
		if r := s.row(n); r.isOpen() && r.is&contended != 0 {
			s.graph.AddKey(append(s.claims[:0], revert.Claim{Txn: r.id, Put: r.is&hasPut != 0, Held: r.reason(needsWhole) != pb.FixReason_NO_REASON}), nil)
		}
	}
	s.graph.Solve()
	s.others, s.staleKeys = map[txnRef][]txnRef{}, map[recordRef]bool{}
	for n := range s.len() {
		r := s.row(n)
		switch reason := r.reason(needsWhole); {
		case !r.isOpen():
		case reason != pb.FixReason_NO_REASON:
			s.stay(r, reason)
		case r.is&contended == 0:
			r.is, r.component = r.is|grouped, n
		case s.graph.Stays(r.id): // under a chosen transaction that stays
			s.stay(r, pb.FixReason_OVERWRITTEN)
		default:
			r.is |= grouped
			if r.component, _ = s.find(s.graph.Group(r.id)); r.component != n {
				s.others[r.component] = append(s.others[r.component], n)
			}
		}
	}
	for _, c := range s.contested {
		if s.row(c.txn).is&grouped == 0 {
			s.staleKeys[c.key] = true
		}
	}
	s.graph, s.contested, s.contendedBytes = revert.Graph{}, nil, 0
}

// stay counts a transaction, and shows it by the lowest key that holds it, or else by the lowest of all.
func (s *solver) stay(r *txnRow, reason pb.FixReason) {
	var key, held []byte
	s.eachClaim(r, func(k componentKey, why []byte) {
		if key == nil || len(why) > 0 && len(held) == 0 || len(why) > 0 == (len(held) > 0) && bytes.Compare(k.name, key) < 0 {
			key, held = k.name, why
		}
	})
	why := &pb.FixConflict{Reason: reason}
	_ = why.UnmarshalVT(held) // addClaim has packed it
	if keep(s.account, key, why, 1); r.is&hasFree != 0 {
		s.exceptions = s.exceptions.Append(r.id, r.at)
	}
}

// settle counts the components, and passes on those that go. Each is valid until the next. It returns those that are stale, since they must be read again.
func (s *solver) settle(limits Limits, goes func(*component)) (stale []*pb.FixComponent) {
	g := new(component)
	decide := func() {
		switch {
		case g.stale:
			stale = append(stale, g.wire())
		case g.tooLarge(limits):
			keep(s.account, g.lead().name, &pb.FixConflict{Reason: pb.FixReason_TOO_LARGE}, g.members.Len())
			s.exceptions = append(s.exceptions, g.members...)
		default:
			g.count(s.account)
			goes(g)
		}
	}
	for _, k := range s.alone {
		c := k.Claims[0]
		key := componentKey{name: k.Key, exists: k.Exists, size: int(k.Size), source: k, put: true, claims: 1}
		*g = component{members: g.members[:0].Append(c.Transaction, c.At), first: c.At, keys: append(g.keys[:0], key)}
		decide()
	}
	for n := range s.len() {
		if r := s.row(n); r.isOpen() && r.is&grouped != 0 && r.component == n {
			s.load(g, n)
			decide()
		}
	}
	return stale
}
