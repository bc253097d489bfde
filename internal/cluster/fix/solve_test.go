package fix

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// keyWith returns a key with a free put by each of some transactions, which have so many writes each.
func keyWith(name string, count uint32, txns ...uint64) *pb.FixKey {
	k := &pb.FixKey{Key: []byte(name), Exists: true, Size: 100}
	for _, txn := range txns {
		k.Claims = append(k.Claims, &pb.FixClaim{Transaction: txn, At: int64(txn), Count: count})
	}
	return k
}

func namesOf(read []*pb.FixKey) string {
	var names []string
	for _, k := range read {
		names = append(names, string(k.Key))
	}
	return strings.Join(names, " ")
}

func TestOpenKeysAreAllThatLeadOutOfThePart(t *testing.T) {
	closed, open := split([]*pb.FixKey{keyWith("a", 1, 1), keyWith("b", 2, 2), keyWith("c", 2, 2), keyWith("d", 2, 3), keyWith("e", 2, 3, 4)})
	if namesOf(closed) != "a b c" || namesOf(open) != "d e" {
		t.Errorf("closed: %s; open: %s", namesOf(closed), namesOf(open))
	}
}

func TestReasonsToStay(t *testing.T) {
	big := func(name string) *pb.FixKey {
		k := keyWith(name, 5, 1)
		k.Size = keys.MaxValue
		return k
	}
	with := func(k *pb.FixKey, edit func(*pb.FixClaim)) *pb.FixKey {
		edit(k.Claims[0])
		return k
	}
	add := func(c *pb.FixClaim) { c.Add = true }
	for reason, part := range map[pb.FixReason][]*pb.FixKey{
		pb.FixReason_OUTSIDE:        {keyWith("a", 3, 1), keyWith("b", 3, 1)},
		pb.FixReason_PARTLY_REWOUND: {keyWith("a", 2, 1), with(keyWith("b", 2, 1), func(c *pb.FixClaim) { c.State = pb.FixClaim_OFF })},
		pb.FixReason_ONLY_ADDS:      {with(keyWith("a", 2, 1), add), with(keyWith("b", 2, 1), add)},
		pb.FixReason_TOO_LARGE:      {big("a"), big("b"), big("c"), big("d"), big("e")},
	} {
		s := &solver{table: new(table), account: new(pb.FixAccount)}
		for _, k := range part {
			s.add(k)
		}
		s.solve(true)
		components := 0
		s.settle(NodeLimits, func(*component) { components++ })
		a := s.account
		if components > 0 || a.Kept != 1 || a.Reasons[0].Reason != reason || string(a.Conflicts[0].Key) != "a" || !s.exceptions.Has(1, 1) {
			t.Errorf("%v: %d components go, with the account %v and the exceptions %x", reason, components, a, s.exceptions)
		}
	}
}

// A third of 2 GiB must hold three million of these, with room to spare for the heap's garbage.
func TestAnInvoiceAndAnAddTakeLittleMemory(t *testing.T) {
	const txns, accounts = 100_000, 1000
	l := new(ledger)
	s := &solver{table: &l.table, account: &l.counts}
	for a := range uint64(accounts) {
		balance := &pb.FixKey{Key: fmt.Appendf(nil, "balance/%05d", a)}
		for txn := a + 1; txn <= txns; txn += accounts {
			s.add(keyWith(fmt.Sprintf("invoice/%09d", txn), 2, txn))
			balance.Claims = append(balance.Claims, &pb.FixClaim{Transaction: txn, At: int64(txn), Count: 2, Add: true, Amount: 100})
		}
		s.add(balance)
	}
	s.solve(true)
	s.settle(NodeLimits, func(g *component) { l.enter(g) })
	if each := (l.table.bytes() + l.balances.bytes) / txns; each > 130 || l.counts.Fixed != txns || l.balances.byKey["balance/00007"].sum.amount != -100*txns/accounts {
		t.Errorf("each takes %d bytes, and the account is %v", each, &l.counts)
	}
	ref, _ := l.componentOf(54_321)
	if lead := leadOf(l.wire(ref)); string(lead) != "invoice/000054321" {
		t.Errorf("a transaction has the key %q", lead)
	}
}

func TestDraftFollowsItsOwnWrites(t *testing.T) {
	put := func(key string) *pb.Write { return &pb.Write{Key: []byte(key)} }
	add := func(key string) *pb.Write { return &pb.Write{Kind: pb.Write_ADD, Key: []byte(key), Amount: 1} }
	d, err := newDraft(&pb.DraftContent{Transactions: []*pb.DraftTxn{
		{Writes: []*pb.Write{put("a"), add("total")}},
		{Writes: []*pb.Write{add("m"), add("total")}},
		{ReadSpans: []*pb.Span{{Start: []byte("k"), End: []byte("p")}}, Writes: []*pb.Write{put("x")}},
		{Writes: []*pb.Write{put("n")}}, // it must not get ahead of the scan
		{ReadKeys: [][]byte{[]byte("a"), []byte("rate")}, Writes: []*pb.Write{add("total")}},
		{ReadKeys: [][]byte{[]byte("rate")}, Writes: []*pb.Write{add("total")}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	if runs := fmt.Sprint(d.runs); runs != "[[0 4] [1 2 3] [5]]" {
		t.Errorf("the runs are %s", runs)
	}
	scan := d.txns[2]
	if len(scan.follows) != 1 || scan.follows[0].txn != 1 || keys.Has(scan.snapshot, []byte("m")) || !keys.Has(scan.snapshot, []byte("n")) {
		t.Errorf("the scan follows %v, and has the snapshot %v", scan.follows, scan.snapshot)
	}
	if !keys.Has(d.txns[1].snapshot, []byte("m")) || slices.ContainsFunc(d.txns, func(t draftTxn) bool { return keys.Has(t.snapshot, []byte("total")) }) {
		t.Error("an add must have a condition just if the draft reads its key")
	}
}

func TestDraftStaysWithinItsFix(t *testing.T) {
	spec := Spec{Spans: []*pb.Span{keys.Prefix([]byte("mine/"))}, To: 10, Fix: &pb.Fix{At: 20}}
	mine := []*pb.Write{{Key: []byte("mine/1")}}
	for name, txn := range map[string]*pb.DraftTxn{
		"a read":  {ReadAt: 10, ReadKeys: [][]byte{[]byte("theirs")}, Writes: mine},
		"a scan":  {ReadAt: 10, ReadSpans: []*pb.Span{keys.All()}, Writes: mine},
		"an add":  {ReadAt: 10, Writes: []*pb.Write{{Kind: pb.Write_ADD, Key: []byte("theirs")}}},
		"a time":  {ReadAt: 21, Writes: mine},
		"nothing": {ReadAt: 10},
	} {
		d, err := newDraft(&pb.DraftContent{Transactions: []*pb.DraftTxn{txn}})
		if err == nil {
			err = d.checkWithin(spec)
		}
		if !pb.Is(err, pb.Code_INVALID) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
