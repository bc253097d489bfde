package rows

import "encoding/binary"

// Fields reads one field after another from packed bytes. What it returns means nothing once Malformed is set.
type Fields struct {
	Rest      []byte
	Malformed bool
}

func (f *Fields) skip(n int) {
	f.Rest, f.Malformed = f.Rest[max(n, 0):], f.Malformed || n <= 0
}

// Uvarint reads an unsigned number.
func (f *Fields) Uvarint() uint64 {
	x, n := binary.Uvarint(f.Rest)
	f.skip(n)
	return x
}

// Varint reads a signed number.
func (f *Fields) Varint() int64 {
	x, n := binary.Varint(f.Rest)
	f.skip(n)
	return x
}

// Fixed reads n bytes. The result starts with them.
func (f *Fields) Fixed(n int) []byte {
	field := f.Rest
	if len(field) < n {
		f.Malformed = true
		return make([]byte, n)
	}
	f.skip(n)
	return field
}

// Bytes reads what AppendField has packed.
func (f *Fields) Bytes() []byte {
	field, rest, ok := CutField(f.Rest)
	f.Rest, f.Malformed = rest, f.Malformed || !ok
	return field
}

// Text is Bytes for a string. It returns last itself if the field is the same.
func (f *Fields) Text(last string) string {
	if field := f.Bytes(); last != string(field) {
		return string(field)
	}
	return last
}
