package pb

import (
	"encoding/binary"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// EntryDecoder decodes log entries, and refuses what CheckKnown refuses. Every follower decodes every write, so the usual
// commands are decoded here in one pass, into messages that are used again. A command with any other field is left
// to the generated code, so a new field needs no change in this file.
//
// Keys, values and strings point into the entry. The zero value is ready for use.
type EntryDecoder struct {
	decoded   []DecodedCommand
	commands  slab[Command]
	writes    slab[Write]
	locks     slab[Lock]
	txns      slab[Txn]
	resolves  slab[Resolve]
	decisions slab[Decision]
	outcomes  slab[Outcome]
	ids       slab[LockID]
	spans     slab[Span]
}

// DecodedCommand is a command whose messages may be the decoder's.
type DecodedCommand struct {
	*Command
	// Reused says that they are.
	Reused bool
}

// largestReused is the size of the largest entry that is decoded into the decoder's messages.
const largestReused = 512 << 10

// Decode returns the commands of an encoded Commands. They are valid until Release.
func (d *EntryDecoder) Decode(entry []byte) ([]DecodedCommand, error) {
	d.decoded = d.decoded[:0]
	f := fields{rest: entry, odd: len(entry) > largestReused}
	for f.next() {
		if f.odd = f.tag != 1<<3|bytesType; f.odd {
			break
		}
		c, ok := d.command(f.bytes)
		if !ok {
			c = DecodedCommand{Command: &Command{}}
			if err := decodeInPlace(c.Command, f.bytes); err != nil {
				return nil, err
			}
		}
		d.decoded = append(d.decoded, c)
	}
	if !f.odd {
		return d.decoded, nil
	}
	var whole Commands
	if err := decodeInPlace(&whole, entry); err != nil {
		return nil, err
	}
	decoded := make([]DecodedCommand, len(whole.Commands))
	for i, c := range whole.Commands {
		decoded[i].Command = c
	}
	return decoded, nil
}

// Release takes the messages back, and lets go of the entries that they point into.
func (d *EntryDecoder) Release() {
	clear(d.decoded)
	d.commands.reset()
	d.writes.reset()
	d.locks.reset()
	d.txns.reset()
	d.resolves.reset()
	d.decisions.reset()
	d.outcomes.reset()
	d.ids.reset()
	d.spans.reset()
}

func decodeInPlace(m interface {
	Stored
	UnmarshalVTUnsafe([]byte) error
}, data []byte) error {
	if err := CheckKnown(m, data); err != nil {
		return err
	}
	return m.UnmarshalVTUnsafe(data)
}

// Each of the methods below reports whether the message had only the usual fields.

func (d *EntryDecoder) command(data []byte) (_ DecodedCommand, ok bool) {
	c, f := DecodedCommand{Command: d.commands.one(), Reused: true}, fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1 << 3:
			c.Stamp = int64(f.number)
		case 2<<3 | bytesType:
			f.odd = !decodeWrite(d.writes.add(&c.Writes), f.bytes)
		case 3<<3 | bytesType:
			c.Tag = f.text()
		case 4<<3 | fixedType:
			c.Client = f.number
		case 5 << 3:
			c.Sequence = f.number
		case 6<<3 | bytesType:
			f.odd = !d.lock(d.locks.field(&c.Lock), f.bytes)
		case 7<<3 | bytesType:
			f.odd = !d.resolve(d.resolves.field(&c.Resolve), f.bytes)
		case 8<<3 | bytesType:
			f.odd = !d.decision(d.decisions.field(&c.Decision), f.bytes)
		case 9<<3 | bytesType:
			f.odd = !decodeID(d.ids.add(&c.Forget), f.bytes)
		case 14<<3 | bytesType:
			c.User = f.text()
		case 15 << 3:
			c.Alone = f.number != 0
		case 16 << 3:
			c.Count = f.number
		default:
			f.odd = true
		}
	}
	return c, !f.odd
}

func decodeWrite(w *Write, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1 << 3:
			w.Kind = Write_Kind(f.number)
			f.odd = f.number != uint64(Write_DELETE) && f.number != uint64(Write_ADD)
		case 2<<3 | bytesType:
			w.Key = f.bytes
		case 3<<3 | bytesType:
			w.Value = f.bytes
		case 6 << 3:
			w.Amount = protowire.DecodeZigZag(f.number)
		case 400<<3 | bytesType:
			w.Premises = f.bytes
		default:
			f.odd = true
		}
	}
	return !f.odd
}

// lock takes only a group's.
func (d *EntryDecoder) lock(l *Lock, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesType:
			f.odd = !decodeID(d.ids.field(&l.Id), f.bytes)
		case 2 << 3:
			l.Stamp = int64(f.number)
		case 3 << 3:
			l.Deadline = int64(f.number)
		case 4 << 3:
			l.Age = int64(f.number)
		case 5<<3 | bytesType:
			f.odd = !decodeSpan(d.spans.add(&l.Spans), f.bytes)
		case 7<<3 | bytesType:
			l.Anchor = f.bytes
		case 10<<3 | bytesType:
			f.odd = !decodeSpan(d.spans.add(&l.Shared), f.bytes)
		case 15<<3 | bytesType:
			f.odd = !d.member(d.txns.add(&l.Members), f.bytes)
		default:
			f.odd = true
		}
	}
	return !f.odd
}

func (d *EntryDecoder) member(t *Txn, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | fixedType:
			t.Client = f.number
		case 2 << 3:
			t.Sequence = f.number
		case 7<<3 | bytesType:
			f.odd = !decodeWrite(d.writes.add(&t.Then), f.bytes)
		case 10<<3 | bytesType:
			t.Tag = f.text()
		case 13<<3 | bytesType:
			t.User = f.text()
		default:
			f.odd = true
		}
	}
	return !f.odd
}

func (d *EntryDecoder) resolve(r *Resolve, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesType:
			f.odd = !decodeID(d.ids.field(&r.Id), f.bytes)
		case 2<<3 | bytesType:
			f.odd = !decodeSpan(d.spans.add(&r.Spans), f.bytes)
		case 3<<3 | bytesType:
			f.odd = !d.outcome(d.outcomes.field(&r.Outcome), f.bytes, true)
		default:
			f.odd = true
		}
	}
	return !f.odd
}

// decision takes no receipt.
func (d *EntryDecoder) decision(m *Decision, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesType:
			f.odd = !decodeID(d.ids.field(&m.Id), f.bytes)
		case 2<<3 | bytesType:
			m.Anchor = f.bytes
		case 3<<3 | bytesType:
			f.odd = !d.outcome(d.outcomes.field(&m.Outcome), f.bytes, true)
		case 4 << 3:
			m.KeepUntil = int64(f.number)
		case 5<<3 | bytesType:
			f.odd = !decodeSpan(d.spans.add(&m.Prepared), f.bytes)
		default:
			f.odd = true
		}
	}
	return !f.odd
}

func (d *EntryDecoder) outcome(o *Outcome, data []byte, ofGroup bool) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1 << 3:
			o.At = int64(f.number)
		case 2 << 3:
			o.Succeeded = f.number != 0
		case 3 << 3:
			o.Count = f.number
		case 4<<3 | bytesType:
			f.odd = !ofGroup || !d.outcome(d.outcomes.add(&o.Members), f.bytes, false)
		default:
			f.odd = true
		}
	}
	return !f.odd
}

func decodeID(id *LockID, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | fixedType:
			id.High = f.number
		case 2<<3 | fixedType:
			id.Low = f.number
		default:
			f.odd = true
		}
	}
	return !f.odd
}

func decodeSpan(s *Span, data []byte) bool {
	f := fields{rest: data}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesType:
			s.Start = f.bytes
		case 2<<3 | bytesType:
			s.End = f.bytes
		default:
			f.odd = true
		}
	}
	return !f.odd
}

// A tag is a field's number, shifted by three bits, and one of these, or 0 for a varint.
const fixedType, bytesType = uint64(protowire.Fixed64Type), uint64(protowire.BytesType)

// fields reads a message one field at a time.
type fields struct {
	rest []byte
	// The field just read has a tag, and a number or bytes.
	tag, number uint64
	bytes       []byte
	// odd ends the reading: the message is malformed, or has an unusual field.
	odd bool
}

func (f *fields) next() bool {
	if f.odd || len(f.rest) == 0 {
		return false
	}
	switch f.tag = f.varint(); {
	case f.tag&7 == 0:
		f.number = f.varint()
	case f.tag&7 == fixedType && len(f.rest) >= 8:
		f.number, f.rest = binary.LittleEndian.Uint64(f.rest), f.rest[8:]
	case f.tag&7 == bytesType:
		if size := f.varint(); size <= uint64(len(f.rest)) {
			f.bytes, f.rest = f.rest[:size:size], f.rest[size:]
		} else {
			f.odd = true
		}
	default:
		f.odd = true
	}
	return !f.odd
}

func (f *fields) varint() (n uint64) {
	size := 1
	if len(f.rest) > 0 && f.rest[0] < 0x80 {
		n = uint64(f.rest[0])
	} else if n, size = protowire.ConsumeVarint(f.rest); size < 0 {
		f.odd = true
		return 0
	}
	f.rest = f.rest[size:]
	return n
}

func (f *fields) text() string { return unsafe.String(unsafe.SliceData(f.bytes), len(f.bytes)) }

// slab hands out empty messages, and lists of them, until it is reset.
type slab[T any] struct {
	messages []T
	// lists has the repeated fields, one after another.
	lists []*T
}

func (s *slab[T]) one() *T {
	n := len(s.messages)
	s.messages = slices.Grow(s.messages, 1)[:n+1] // if that moves them, those handed out stay where they were
	return &s.messages[n]
}

// field returns a singular field's message. A second occurrence of the field merges with the first.
func (s *slab[T]) field(m **T) *T {
	if *m == nil {
		*m = s.one()
	}
	return *m
}

// add appends a message to a repeated field.
func (s *slab[T]) add(list *[]*T) *T {
	m, n, had := s.one(), len(s.lists), len(*list)
	if had > 0 && (*list)[had-1] != s.lists[n-1] { // another list has been begun since
		*list = append(*list, m)
		return m
	}
	s.lists = append(s.lists, m)
	*list = s.lists[n-had : n+1 : n+1]
	return m
}

func (s *slab[T]) reset() {
	const kept = 2048
	if len(s.messages) > kept {
		*s = slab[T]{}
	} else if len(s.messages) > 0 {
		clear(s.messages)
		clear(s.lists)
		s.messages, s.lists = s.messages[:0], s.lists[:0]
	}
}
