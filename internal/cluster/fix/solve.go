package fix

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/revert"
)

// solver follows the rule across the transactions of some keys. It does no I/O.
type solver struct {
	account *pb.FixAccount
	// exceptions has the transactions that stay although some write of theirs is free, in no order.
	exceptions keys.TransactionSet
	groups     []*group
	// again says that the keys are those of groups that have been solved before.
	again bool

	// keys have the claims that matter, of transactions that do not stand alone.
	keys []*pb.FixKey
	txns map[uint64]*txnState
}

type txnState struct {
	claim *pb.FixClaim
	// seen counts its writes.
	seen uint32
	// concerned says that it has a write that is free or held, and free that it has the former.
	concerned, free, off bool
	// why is the reason that it stays, and key is a key to show that by.
	why *pb.FixConflict
	key []byte
}

// Bytes that a solver holds for a key beside its name, for a claim of that key, and for a transaction.
const keyBytes, claimBytes, txnBytes = 320, 128, 256

func concerns(c *pb.FixClaim) bool { return c.State == pb.FixClaim_FREE || c.State == pb.FixClaim_HELD }

// add takes a key, and returns how many more bytes the solver holds.
func (s *solver) add(k *pb.FixKey) (grown int64) {
	if c := k.Claims[0]; len(k.Claims) == 1 && c.Count == 1 {
		s.addAlone(k, c)
		return 0
	}
	if s.txns == nil {
		s.txns = map[uint64]*txnState{}
	}
	matters := false
	for _, c := range k.Claims {
		t := s.txns[c.Transaction]
		if t == nil {
			t, grown = &txnState{claim: c}, grown+txnBytes
			s.txns[c.Transaction] = t
		}
		t.seen, t.off, t.free = t.seen+1, t.off || c.State == pb.FixClaim_OFF, t.free || c.State == pb.FixClaim_FREE
		if matters = matters || concerns(c) || c.State == pb.FixClaim_SKIPPED; concerns(c) {
			// The lowest key that is held, or else the lowest of all.
			if order := cmp.Or(compareBools(t.why == nil, c.Why == nil), bytes.Compare(t.key, k.Key)); !t.concerned || order > 0 {
				t.why, t.key = c.Why, k.Key
			}
			t.concerned = true
		}
	}
	if matters {
		s.keys, grown = append(s.keys, k), grown+keyBytes+int64(len(k.Key)+claimBytes*len(k.Claims))
	}
	return grown
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

// addAlone decides the usual key, whose one chosen write is all of its transaction.
func (s *solver) addAlone(k *pb.FixKey, c *pb.FixClaim) {
	if c.Why != nil {
		keep(s.account, k.Key, c.Why, 1)
	} else if c.State == pb.FixClaim_FREE {
		room := &struct {
			group
			key [1]groupKey
		}{key: [1]groupKey{{FixKey: k, put: true, claims: 1}}}
		room.members, room.keys = k.Claims, room.key[:]
		s.groups = append(s.groups, &room.group)
	}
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

// solve follows the last add. It counts the transactions that stay, and groups the others.
// If needsWhole is set, one stays unless the solver has had all its writes.
func (s *solver) solve(needsWhole bool) {
	if len(s.keys) == 0 {
		return
	}
	slices.SortFunc(s.keys, func(a, b *pb.FixKey) int { return bytes.Compare(a.Key, b.Key) })
	var graph revert.Graph
	var claims []revert.Claim
	var links []revert.Link
	for _, k := range s.keys {
		claims, links = claims[:0], links[:0]
		for _, c := range k.Claims {
			if t := s.txns[c.Transaction]; concerns(c) {
				t.noteIfPartial(needsWhole)
				claims = append(claims, revert.Claim{Txn: c.Transaction, Put: !c.Add, Held: t.why != nil})
			} else if c.State == pb.FixClaim_SKIPPED && !s.again {
				keep(s.account, k.Key, c.Why, 1)
			}
		}
		for i := 0; i+1 < len(k.Links); i += 2 {
			links = append(links, revert.Link{Later: k.Claims[k.Links[i]].Transaction, Earlier: k.Claims[k.Links[i+1]].Transaction})
		}
		graph.AddKey(claims, links)
	}
	graph.Solve()
	groups := map[uint64]*group{}
	for _, k := range s.keys {
		stale := slices.ContainsFunc(k.Claims, func(c *pb.FixClaim) bool { return c.State == pb.FixClaim_FREE && graph.Stays(c.Transaction) })
		for _, c := range k.Claims {
			if !concerns(c) {
				continue
			}
			t := s.txns[c.Transaction]
			isFirst := t.concerned
			if t.concerned = false; graph.Stays(c.Transaction) {
				if isFirst {
					s.stay(t, graph.OnlyAdds(c.Transaction))
				}
				continue
			}
			g := groups[graph.Group(c.Transaction)]
			if g == nil {
				g = new(group)
				groups[graph.Group(c.Transaction)], s.groups = g, append(s.groups, g)
			}
			g.take(k, c, isFirst, stale)
		}
	}
	s.keys, s.txns = nil, nil
}

// noteIfPartial gives a transaction a reason to stay if the fix could take back only some of it.
func (t *txnState) noteIfPartial(needsWhole bool) {
	switch {
	case t.why != nil:
	case t.off:
		t.why = &pb.FixConflict{Reason: pb.FixReason_PARTLY_REWOUND}
	case needsWhole && t.seen != t.claim.Count:
		t.why = &pb.FixConflict{Reason: pb.FixReason_OUTSIDE}
	}
}

func (s *solver) stay(t *txnState, onlyAdds bool) {
	if t.why == nil && onlyAdds {
		t.why = &pb.FixConflict{Reason: pb.FixReason_ONLY_ADDS}
	} else if t.why == nil { // by a chosen transaction that stays
		t.why = &pb.FixConflict{Reason: pb.FixReason_OVERWRITTEN}
	}
	if keep(s.account, t.key, t.why, 1); t.free {
		s.exceptions = s.exceptions.Append(t.claim.Transaction, t.claim.At)
	}
}

// settle counts the groups, and returns those that go. It leaves out of the count those that are stale, since they must be read again.
func (s *solver) settle(limits Limits) (going, stale []*group) {
	going = slices.DeleteFunc(s.groups, func(g *group) bool {
		switch {
		case g.stale:
			stale = append(stale, g)
		case g.tooLarge(limits):
			keep(s.account, g.lead(), &pb.FixConflict{Reason: pb.FixReason_TOO_LARGE}, len(g.members))
			for _, c := range g.members {
				s.exceptions = s.exceptions.Append(c.Transaction, c.At)
			}
		default:
			g.count(s.account)
			return false
		}
		return true
	})
	s.groups = nil
	return going, stale
}
