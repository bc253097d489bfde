package fix

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// component is one transaction of a fix: the chosen transactions that go together, and their keys.
type component struct {
	ref     txnRef
	members keys.TransactionSet
	// first is when the earliest of them committed.
	first int64
	keys  []componentKey // in order
	// stale says that some key's value was worked out as if a transaction went that stays.
	stale bool
}

type componentKey struct {
	name   []byte
	record recordRef
	// exists and size are of what the key is left with. source is nil unless the table has kept it.
	exists    bool
	size      int
	source    *pb.FixKey
	guessable bool
	// Unless the key is put or deleted, the component takes amount from it.
	put    bool
	amount int64
	// claims counts the members' writes to it.
	claims int
	// adders are the members that added to it, if the component has several.
	adders []uint64
}

// shared reports whether a key's fate may depend on other keys. That never changes. The others need no memory between rounds.
func shared(k *pb.FixKey) bool {
	return slices.ContainsFunc(k.Claims, func(c *pb.FixClaim) bool { return c.Count != 1 })
}

// tooLarge reports whether the component is larger than any other transaction may be.
func (g *component) tooLarge(limits Limits) bool {
	size := 0
	for _, k := range g.keys {
		size += len(k.name) + k.size
	}
	return len(g.keys) > limits.ComponentWrites || size > keys.MaxTxnBytes
}

// lead returns the first key that the component puts or deletes.
func (g *component) lead() componentKey {
	return g.keys[slices.IndexFunc(g.keys, func(k componentKey) bool { return k.put })]
}

// write returns what the component does to the key. It adds even if the amounts cancel out, so that the key shows which adds were reversed.
func (k componentKey) write() write {
	w := write{key: k.name, kind: kindOf(k.exists), claims: k.claims, size: k.size}
	if !k.put {
		w.kind, w.amount, w.size = pb.Write_ADD, -k.amount, 0
	}
	return w
}

func kindOf(exists bool) pb.Write_Kind {
	if exists {
		return pb.Write_PUT
	}
	return pb.Write_DELETE
}

func (g *component) count(a *pb.FixAccount) {
	countFixed(a, g.members.Len())
	for _, k := range g.keys {
		if countWrite(a, k.write().kind); k.source != nil {
			addLaterWriters(a, k.source.LaterWriters)
			k.source.LaterWriters = nil // other components may add to the key too
		}
	}
}

// wire returns what another reading of the component needs.
func (g *component) wire() *pb.FixComponent {
	wire := &pb.FixComponent{Transactions: slices.Clone(g.members), First: g.first, Count: uint32(len(g.keys)), Writes: make([]byte, 0, 64)}
	var before []byte
	for _, k := range g.keys {
		if wire.Writes, before = k.write().append(wire.Writes, before), k.name; !k.put && len(k.adders) > 0 {
			wire.Reversed = binary.AppendUvarint(wire.Reversed, uint64(len(k.adders)))
			for _, txn := range k.adders {
				wire.Reversed = binary.LittleEndian.AppendUint64(wire.Reversed, txn)
			}
		}
	}
	return wire
}

// cutAdders reads those of the next add from pb.FixComponent.Reversed.
func cutAdders(in *rows.Fields) (adders []uint64) {
	for n := in.Uvarint(); n > 0 && !in.Malformed; n-- {
		adders = append(adders, binary.LittleEndian.Uint64(in.Fixed(8)))
	}
	return adders
}

// unitOf names a component, by its least member.
func unitOf(g *pb.FixComponent) uint64 { return keys.TransactionSet(g.Transactions).Hash(0) }

func linkOf(g *pb.FixComponent, amount int64) chain.Link {
	return chain.Link{Unit: unitOf(g), Count: g.Count, Amount: amount}
}

// write is one of a component's, without its value. A coordinator may hold millions, so pb.FixComponent.Writes packs them in order:
//
//	bytes shared with the key before | the rest of the key | kind | claims | size | amount
type write struct {
	key          []byte
	kind         pb.Write_Kind
	claims, size int
	amount       int64
}

func (w write) append(packed, before []byte) []byte {
	n := 0
	for n < min(len(before), len(w.key)) && before[n] == w.key[n] {
		n++
	}
	packed = append(rows.AppendField(binary.AppendUvarint(packed, uint64(n)), w.key[n:]), byte(w.kind))
	return binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(packed, uint64(w.claims)), uint64(w.size)), w.amount)
}

// writesOf yields a component's writes. Each key is valid until the next.
func writesOf(g *pb.FixComponent) iter.Seq[write] {
	return func(yield func(write) bool) {
		var key []byte
		for in := (rows.Fields{Rest: g.Writes}); len(in.Rest) > 0; {
			key = append(key[:min(in.Uvarint(), uint64(len(key)))], in.Bytes()...)
			w := write{key: key, kind: pb.Write_Kind(in.Uvarint()), claims: int(in.Uvarint()), size: int(in.Uvarint()), amount: in.Varint()}
			if in.Malformed || !yield(w) {
				return
			}
		}
	}
}

// leadOf returns the first key that a component puts or deletes.
func leadOf(g *pb.FixComponent) []byte {
	for w := range writesOf(g) {
		if w.kind != pb.Write_ADD {
			return w.key
		}
	}
	return nil
}

// putsOf returns a component with only those of its puts and deletions that pass a test, unless that is nil.
func putsOf(g *pb.FixComponent, wanted func(key []byte) bool) *pb.FixComponent {
	part := &pb.FixComponent{Transactions: g.Transactions, First: g.First, Count: g.Count}
	var before []byte
	for w := range writesOf(g) {
		if w.kind != pb.Write_ADD && (wanted == nil || wanted(w.key)) {
			part.Writes, before = w.append(part.Writes, before), append(before[:0], w.key...)
		}
	}
	return part
}

// accountOf returns what a component has been counted as.
func accountOf(g *pb.FixComponent) *pb.FixAccount {
	a := new(pb.FixAccount)
	countFixed(a, keys.TransactionSet(g.Transactions).Len())
	for w := range writesOf(g) {
		countWrite(a, w.kind)
	}
	return a
}
