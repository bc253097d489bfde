package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"reflect"
	"testing"
)

// Pebble's order must be the user's order, and then newest first, for any bytes at all.
func FuzzKeyOrder(f *testing.F) {
	f.Add([]byte("a"), int64(1), []byte("a\x00"), int64(2))
	f.Add([]byte("a"), int64(1), []byte("a"), int64(latest))
	f.Add([]byte("a\x09"), int64(9), []byte("a\x00\xff\xff\xff\xff\xff\xff\xff\xfe"), int64(1))
	f.Add([]byte("abc"), int64(5), []byte("azz"), int64(5))
	f.Fuzz(func(t *testing.T, keyA []byte, atA int64, keyB []byte, atB int64) {
		splitVersion(keyA)
		splitRecordKey(keyA)
		if atA <= 0 || atB <= 0 {
			return
		}
		a := appendSuffix(appendPrefix(nil, regionUser, keyA), atA)
		b := appendSuffix(appendPrefix(nil, regionUser, keyB), atB)
		prefix, at, ok := splitVersion(a)
		if !ok || at != atA || !bytes.Equal(nameOf(prefix), keyA) || compare(prefix, a) >= 0 {
			t.Fatalf("%q came back as %q at %d", a, prefix, at)
		}
		order := cmp.Or(bytes.Compare(keyA, keyB), cmp.Compare(atB, atA))
		if compare(a, b) != order || cmp.Compare(comparer.AbbreviatedKey(a), comparer.AbbreviatedKey(b))*order < 0 {
			t.Fatalf("%q and %q are out of order", a, b)
		}
		if order >= 0 {
			return
		}
		if between := separator(nil, a, b); compare(a, between) > 0 || compare(between, b) >= 0 {
			t.Fatalf("%q does not separate %q and %q", between, a, b)
		}
	})
}

func encoded(v Stored) []byte {
	buf := make([]byte, v.size())
	v.encode(buf)
	return buf
}

var everyField = Stored{
	Exists: true, Value: []byte("7"), Added: true, Amount: -2, Tag: "t", User: "ann", Client: 3, Sequence: 300, Count: 1, Alone: true, Created: 9,
}

func FuzzValue(f *testing.F) {
	f.Add([]byte{})
	f.Add(encoded(Stored{}))
	f.Add(encoded(Stored{Exists: true, Value: []byte("v"), Tag: "t", Client: 1, Sequence: 1 << 63, Share: 5}))
	f.Add(encoded(everyField))
	f.Add(encoded(Stored{Exists: true, Value: []byte("v"), Count: 1, SpanSum: 1 << 31}))
	f.Add([]byte("\x80\x04\x00\x00"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var v Stored
		again := everyField
		valid := v.decode(data)
		if v.RewoundTo == 0 { // Ebb writes no list without a time
			v.Switched = nil
		}
		if valid && (!again.decode(encoded(v)) || !reflect.DeepEqual(v, again)) {
			t.Fatalf("%+v came back as %+v", v, again)
		}
	})
}

func FuzzPlace(f *testing.F) {
	f.Add(place{[]byte("k"), 9, 7, true}.encode())
	f.Add([]byte("short"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if p, err := decodePlace(bytes.Clone(data)); err == nil && !bytes.Equal(p.encode(), data) {
			t.Fatalf("%q came back as %q", data, p.encode())
		}
	})
}

// Changing these bytes is changing the disk format.
func TestFormatOne(t *testing.T) {
	key := appendSuffix(appendPrefix(nil, User.region(), []byte("k")), 0x0102)
	value := encoded(Stored{Exists: true, Value: []byte("v"), Tag: "t", Client: 3, Sequence: 300, Share: 5, Format1: true})
	for got, want := range map[string]string{
		string(key):                          "\x03k\x00\xff\xff\xff\xff\xff\xff\xfe\xfd\x09",
		string(value):                        "\x0f\x01t\x03\x00\x00\x00\x00\x00\x00\x00\xac\x02\x05\x00\x00\x00v",
		string(appendRecordKey(nil, 2, "r")): "\x01\x00\x00\x00\x00\x00\x00\x00\x02r\x00",
		string(formatKey):                    "\x00format\x00",
	} {
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// And so is changing these.
func TestFormatTwo(t *testing.T) {
	for stored, want := range map[string]Stored{
		"\xf7\x03\x01t\x03\x00\x00\x00\x00\x00\x00\x00\xac\x02\x01\x03ann\x03\x097": everyField,
		"\x11\x02v": {Exists: true, Value: []byte("v"), Count: 2},
		"\x01v":     {Exists: true, Value: []byte("v"), Format1: true},
	} {
		var got Stored
		if !got.decode([]byte(stored)) || !reflect.DeepEqual(got, want) || string(encoded(want)) != stored {
			t.Errorf("%q reads as %+v, and %+v is stored as %q", stored, got, want, encoded(want))
		}
		for n := range len(stored) - len(want.Value) {
			if got.decode([]byte(stored[:n])) {
				t.Errorf("the first %d bytes of %q read as %+v", n, stored, got)
			}
		}
	}
	if new(Stored).decode(append(binary.AppendUvarint(nil, flagExists|flagCount|(knownFlags+1)), "\x01v"...)) {
		t.Error("a version with an unknown flag was read")
	}
}

func TestWriteDoesNotAllocate(t *testing.T) {
	b := newFixture(t).engine.NewBatch()
	key, v := []byte("key"), Stored{Exists: true, Value: []byte("value"), Tag: "tag", Client: 1, Share: 1}
	if allocations := testing.AllocsPerRun(1000, func() { b.Write(User, key, 1, v) }); allocations > 0 {
		t.Errorf("%v allocations a write", allocations)
	}
}
