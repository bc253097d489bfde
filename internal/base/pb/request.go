package pb

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"
)

// DecodeUsualRequest decodes a get, a transaction on single keys, or a step of a group. It makes a few allocations where
// the generated code makes two or three for each key, and what it returns has no need of CheckKnown.
// It returns nil for anything else, malformed or not, so a new field needs no change in this file.
//
// The keys and values share one copy of data.
func DecodeUsualRequest(data []byte) *Request {
	var head Request
	var op fields
	f := fields{rest: data}
	for f.next() {
		if !decodeHead(&head, &f) {
			op, f.odd = f, op.tag != 0 || f.tag&7 != bytesType
		}
	}
	decode := usualOps[min(op.tag>>3, uint64(len(usualOps)-1))]
	if f.odd || decode == nil {
		return nil
	}
	r, ok := decode(bytes.Clone(op.bytes))
	if !ok {
		return nil
	}
	r.Id, r.Node, r.Cluster, r.Clock, r.TimeoutMs = head.Id, head.Node, head.Cluster, head.Clock, head.TimeoutMs
	r.Call, r.Serial = head.Call, head.Serial
	r.HiddenErasures, r.Token = head.HiddenErasures, head.Token
	return r
}

// usualOps is by the numbers of Request's fields. Each reports whether the operation had only the usual fields.
var usualOps = [...]func([]byte) (*Request, bool){10: decodeGet, 11: decodeTxn, 13: decodePrepare, 14: decodeCommit, 15: decodeResolve, 16: nil}

func decodeHead(r *Request, f *fields) bool {
	switch f.tag {
	case 1 << 3:
		r.Id = f.number
	case 2 << 3:
		r.Node = uint32(f.number)
	case 3<<3 | fixedType:
		r.Cluster = f.number
	case 4 << 3:
		r.Clock = int64(f.number)
	case 5 << 3:
		r.TimeoutMs = uint32(f.number)
	case 100<<3 | bytesType:
		call := new(Call)
		r.Call, f.odd = call, r.Call != nil || !decodeKnown(call, f.bytes)
	case 101 << 3:
		r.Serial = f.number
	case 104<<3 | bytesType:
		r.Token = string(f.bytes)
	case 770 << 3:
		r.HiddenErasures = uint32(f.number)
	default:
		return false
	}
	return true
}

func decodeGet(data []byte) (*Request, bool) {
	m := new(struct {
		request Request
		op      Request_Get
		get     Get
		keys    [1][]byte
	})
	m.request.Op, m.op.Get, m.get.Keys = &m.op, &m.get, m.keys[:0]
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesType:
			m.get.Keys = append(m.get.Keys, f.bytes)
		case 2 << 3:
			m.get.At = int64(f.number)
		default:
			f.odd = true
		}
	}
	return &m.request, !f.odd
}

func decodeTxn(data []byte) (*Request, bool) {
	m := new(struct {
		request Request
		op      Request_Txn
		txn     Txn
		writes  [1]Write
		list    [1]*Write
	})
	m.request.Op, m.op.Txn = &m.op, &m.txn
	d := txnDecoder{left: 1, writes: pool[Write]{m.writes[:], m.list[:]}}
	return &m.request, d.txn(&m.txn, data)
}

// txnDecoder decodes a request's transactions, of which left are yet to be finished.
type txnDecoder struct {
	left       int
	writes     pool[Write]
	conditions pool[Condition]
}

func (d *txnDecoder) txn(t *Txn, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | fixedType:
			t.Client = f.number
		case 2 << 3:
			t.Sequence = f.number
		case 4 << 3:
			t.Start = int64(f.number)
		case 5 << 3:
			t.Sent = int64(f.number)
		case 6<<3 | bytesType:
			d.conditions.decodeRun(&f, &t.Conditions, d.left, decodeCondition)
		case 7<<3 | bytesType:
			d.writes.decodeRun(&f, &t.Then, d.left, decodeWrite)
		case 10<<3 | bytesType:
			t.Tag = string(f.bytes) // a copy, since tables keep tags and users for long
		case 13<<3 | bytesType:
			t.User = string(f.bytes)
		case 14 << 3:
			t.Alone = f.number != 0
		case 15<<3 | bytesType:
			t.Anchor = f.bytes
		case 16 << 3:
			t.Age = int64(f.number)
		default:
			f.odd = true
		}
	}
	d.left--
	return !f.odd
}

func decodeCondition(c *Condition, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1 << 3:
			c.Target, f.odd = Condition_Target(f.number), f.number > uint64(Condition_NUMBER)
		case 2 << 3:
			c.Comparison, f.odd = Condition_Comparison(f.number), f.number > uint64(Condition_AT_MOST)
		case 3<<3 | bytesType:
			c.Key = f.bytes
		case 5 << 3:
			c.At = int64(f.number)
		case 6<<3 | bytesType:
			c.Value = f.bytes
		case 7 << 3:
			c.Number = protowire.DecodeZigZag(f.number)
		default:
			f.odd = true
		}
	}
	return !f.odd
}

// groupRoom is a group with its span.
type groupRoom struct {
	group Group
	span  Span
}

// decode sets a field to the group.
func (room *groupRoom) decode(field **Group, data []byte) bool {
	g, f := &room.group, fields{rest: data}
	for *field = g; f.next(); {
		switch f.tag {
		case 1<<3 | bytesType:
			decodeMembers(&f, g)
		case 2<<3 | bytesType:
			g.Span, f.odd = &room.span, !decodeSpan(&room.span, f.bytes)
		case 3<<3 | bytesType:
			g.Awaited = append(g.Awaited, f.bytes)
		case 4 << 3:
			g.Age = int64(f.number)
		case 5<<3 | bytesType:
			new(pool[Locked]).decodeRun(&f, &g.Locked, 1, decodeKnown)
		case 6 << 3:
			g.Urgent = f.number != 0
		case 7 << 3:
			g.Delegated = f.number != 0
		case 280 << 3:
			g.Clearing = f.number != 0
		case 281<<3 | fixedType:
			g.FollowsHigh = f.number
		case 282<<3 | fixedType:
			g.FollowsLow = f.number
		default:
			f.odd = true
		}
	}
	return !f.odd
}

// decodeKnown leaves a small message to the generated code.
func decodeKnown[M Stored](m M, data []byte) bool {
	return CheckKnown(m, data) == nil && m.UnmarshalVT(data) == nil
}

// decodeMembers decodes the field just read, and the rest of its run. In a clearing group most members have
// no key in any one range, and only hold their places. They share one empty message, as they do at their sender.
func decodeMembers(f *fields, g *Group) {
	n, present := 0, 0
	for ahead, more := *f, true; more; more = ahead.next() && ahead.tag == f.tag {
		n, present = n+1, present+min(len(ahead.bytes), 1)
	}
	if f.odd = g.Members != nil; f.odd {
		return
	}
	d, txns := txnDecoder{left: present}, make([]Txn, min(present+1, n))
	g.Members = make([]*Txn, n)
	for i := 0; i < n && (i == 0 || f.next()); i++ {
		if g.Members[i] = &txns[len(txns)-1]; len(f.bytes) > 0 {
			g.Members[i] = &txns[present-d.left]
			f.odd = !d.txn(g.Members[i], f.bytes)
		}
	}
}

func decodePrepare(data []byte) (*Request, bool) {
	m := new(struct {
		request Request
		op      Request_Prepare
		prepare Prepare
		lock    Lock
		group   groupRoom
		names   nameRoom
	})
	m.request.Op, m.op.Prepare = &m.op, &m.prepare
	f, d := fields{rest: data}, m.names.decoder()
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesType:
			m.prepare.Lock, f.odd = &m.lock, !d.lock(&m.lock, f.bytes)
		case 2 << 3:
			m.prepare.Holding = f.number != 0
		case 15<<3 | bytesType:
			f.odd = !m.group.decode(&m.prepare.Group, f.bytes)
		default:
			f.odd = true
		}
	}
	return &m.request, !f.odd
}

func decodeCommit(data []byte) (*Request, bool) {
	m := new(struct {
		request Request
		op      Request_Commit
		commit  Commit
		id      LockID
		group   groupRoom
	})
	m.request.Op, m.op.Commit = &m.op, &m.commit
	c, f := &m.commit, fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesType:
			c.Id, f.odd = &m.id, !decodeID(&m.id, f.bytes)
		case 3<<3 | bytesType:
			c.Anchor = f.bytes
		case 4 << 3:
			c.Deadline = int64(f.number)
		case 5<<3 | bytesType:
			new(pool[Span]).decodeRun(&f, &c.Prepared, 1, decodeSpan)
		case 15<<3 | bytesType:
			f.odd = !m.group.decode(&c.Group, f.bytes)
		default:
			f.odd = true
		}
	}
	return &m.request, !f.odd
}

func decodeResolve(data []byte) (*Request, bool) {
	m := new(struct {
		request  Request
		op       Request_Resolve
		resolve  Resolve
		names    nameRoom
		outcomes [2]Outcome
		members  [1]*Outcome
	})
	m.request.Op, m.op.Resolve = &m.op, &m.resolve
	d := m.names.decoder()
	d.outcomes = slab[Outcome]{m.outcomes[:0], m.members[:0]}
	return &m.request, d.resolve(&m.resolve, data)
}

// nameRoom is for the id and the span that name a lock.
type nameRoom struct {
	ids   [1]LockID
	spans [1]Span
	list  [1]*Span
}

// decoder returns one that fills the room first, and must not be released.
func (room *nameRoom) decoder() EntryDecoder {
	return EntryDecoder{ids: slab[LockID]{messages: room.ids[:0]}, spans: slab[Span]{room.spans[:0], room.list[:0]}}
}

// run counts the field just read, and those with the same tag that come right after it.
func (f *fields) run() (n int) {
	ahead := *f
	for n = 1; ahead.next() && ahead.tag == f.tag; n++ {
	}
	return n
}

// pool is unused messages, and as many places in lists.
type pool[T any] struct {
	messages []T
	places   []*T
}

// mostAhead bounds the messages that a pool makes for later lists.
const mostAhead = 64

// decodeRun decodes the field just read, and the rest of its run, as a whole repeated field. About so many lists of its length are expected.
func (p *pool[T]) decodeRun(f *fields, list *[]*T, expected int, decode func(*T, []byte) bool) {
	n := f.run()
	if f.odd = *list != nil; f.odd {
		return
	}
	if len(p.messages) < n {
		size := max(n, min(n*expected, mostAhead))
		p.messages, p.places = make([]T, size), make([]*T, size)
	}
	for i := 0; i < n && (i == 0 || f.next()); i++ {
		p.places[i] = &p.messages[i]
		f.odd = !decode(p.places[i], f.bytes)
	}
	*list, p.messages, p.places = p.places[:n:n], p.messages[n:], p.places[n:]
}
