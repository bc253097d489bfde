package pb

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

type decodable interface {
	Stored
	UnmarshalVTUnsafe([]byte) error
}

// everyMessage lists Ebb's messages by name.
func everyMessage() (all []protoreflect.MessageType) {
	protoregistry.GlobalTypes.RangeMessages(func(m protoreflect.MessageType) bool {
		if m.Descriptor().ParentFile().Package() == "ebb.v1" {
			all = append(all, m)
		}
		return true
	})
	slices.SortFunc(all, func(a, b protoreflect.MessageType) int {
		return strings.Compare(string(a.Descriptor().FullName()), string(b.Descriptor().FullName()))
	})
	return all
}

// fill gives most of a message's fields random values, to some depth.
func fill(random *rand.Rand, m protoreflect.Message, depth int) {
	for _, i := range random.Perm(m.Descriptor().Fields().Len()) {
		f := m.Descriptor().Fields().Get(i)
		switch {
		case random.IntN(4) == 0 || f.Message() != nil && depth == 0:
		case f.IsList():
			for list := m.Mutable(f).List(); list.Len() < 2; {
				if f.Message() != nil {
					fill(random, list.AppendMutable().Message(), depth-1)
				} else {
					list.Append(randomScalar(random, f))
				}
			}
		case f.Message() != nil:
			fill(random, m.Mutable(f).Message(), depth-1)
		default:
			m.Set(f, randomScalar(random, f))
		}
	}
}

func randomScalar(random *rand.Rand, f protoreflect.FieldDescriptor) protoreflect.Value {
	n := int64(random.Uint64()) >> random.IntN(64)
	text := strings.Repeat("x", random.IntN(3)*random.IntN(100))
	switch f.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOf(n&1 == 0)
	case protoreflect.EnumKind:
		return protoreflect.ValueOf(protoreflect.EnumNumber(n))
	case protoreflect.Int32Kind, protoreflect.Sint32Kind, protoreflect.Sfixed32Kind:
		return protoreflect.ValueOf(int32(n))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOf(uint32(n))
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOf(uint64(n))
	case protoreflect.FloatKind:
		return protoreflect.ValueOf(float32(n))
	case protoreflect.DoubleKind:
		return protoreflect.ValueOf(float64(n))
	case protoreflect.StringKind:
		return protoreflect.ValueOf(text)
	case protoreflect.BytesKind:
		return protoreflect.ValueOf([]byte(text))
	}
	return protoreflect.ValueOf(n)
}

func encodeRandom(t testing.TB, random *rand.Rand, kind protoreflect.MessageType) []byte {
	m := kind.New()
	fill(random, m, 2)
	data, err := proto.Marshal(m.Interface())
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// decodeBothWays fails if the two ways differ, or if the one that copies has kept any of its input.
func decodeBothWays(t *testing.T, kind protoreflect.MessageType, data []byte) (proto.Message, error) {
	copied, borrowed, input := kind.New().Interface().(decodable), kind.New().Interface().(decodable), slices.Clone(data)
	err := copied.UnmarshalVT(input)
	clear(input)
	if other := borrowed.UnmarshalVTUnsafe(data); (err == nil) != (other == nil) || !proto.Equal(copied, borrowed) {
		t.Fatalf("%T: copying gave %v with %v, and borrowing %v with %v", copied, copied, err, borrowed, other)
	}
	return copied, err
}

func TestEveryMessageDecodesAsTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, kind := range everyMessage() {
		for range 10 {
			const unknownField = "\xf8\xff\x7f\x01"
			data := slices.Concat(encodeRandom(t, random, kind), []byte(unknownField), encodeRandom(t, random, kind)) // which merge
			want := kind.New().Interface()
			if err := proto.Unmarshal(data, want); err != nil {
				t.Fatal(err)
			}
			if got, err := decodeBothWays(t, kind, data); err != nil || !proto.Equal(got, want) {
				t.Fatalf("%T: got %v with %v, and not %v", want, got, err, want)
			}
		}
	}
}

// The library refuses strings that are not UTF-8 and the largest field numbers, and takes a field of the wrong wire type for an unknown one.
func FuzzDecodersAgreeWithTheLibrary(f *testing.F) {
	kinds, random := everyMessage(), rand.New(rand.NewPCG(3, 4))
	for i, kind := range kinds {
		data := encodeRandom(f, random, kind)
		f.Add(uint16(i), data)
		f.Add(uint16(i), data[:len(data)/2])
	}
	f.Fuzz(func(t *testing.T, index uint16, data []byte) {
		kind := kinds[int(index)%len(kinds)]
		got, err := decodeBothWays(t, kind, data)
		want := kind.New().Interface()
		switch refusal := proto.Unmarshal(data, want); {
		case refusal != nil:
			if err == nil && !strings.Contains(refusal.Error(), "UTF-8") && CheckKnown(got, data) == nil {
				t.Errorf("%T: accepted what the library refuses with %v", got, refusal)
			}
		case err != nil:
			if err != errWireType { //nolint:errorlint // it is never wrapped
				t.Errorf("%T: refused with %v what the library accepts", got, err)
			}
		case CheckKnown(got, data) == nil && !proto.Equal(got, want):
			t.Errorf("%T: got %v, and not %v", got, got, want)
		}
	})
}

func TestListsOfNumbersMayBePackedOrNot(t *testing.T) {
	for data, want := range map[string][]int64{
		"\x20\x01\x22\x03\x02\x80\x01\x20\x04": {-1, 1, 64, 2},
		"\x22\x00":                             {},
		"\x22\x02\x01\x80\x08\x01":             nil, // the run ends inside a value
		"\x20":                                 nil,
		"\x25\x01\x00\x00\x00":                 nil,
	} {
		var got TxnResult
		if err := got.UnmarshalVT([]byte(data)); (err != nil) != (want == nil) || err == nil && !slices.Equal(got.Sums, want) {
			t.Errorf("%q gave %v with %v, and not %v", data, got.Sums, err, want)
		}
	}
}

func TestBorrowedBytesPointIntoTheInputAndCannotGrowOverIt(t *testing.T) {
	data, _ := (&Span{Start: []byte("a"), End: []byte("b")}).MarshalVT()
	var span Span
	if err := span.UnmarshalVTUnsafe(data); err != nil || unsafe.SliceData(span.Start) != &data[2] || cap(span.Start) != 1 {
		t.Errorf("got %v with %v, and room for %d bytes", &span, err, cap(span.Start))
	}
}

func BenchmarkDecoding(b *testing.B) {
	entry, _ := usualEntry().MarshalVT()
	get, _ := TxnResponse(&TxnResult{Succeeded: true, At: 1 << 50, ReadAt: 1<<50 - 1, Sums: []int64{120, 4000}}).MarshalVT()
	packet, _ := (&Packet{From: 1, To: 2, Clock: 1 << 50, Turn: 99, Messages: []*RangeMessage{{Range: 3, Entries: []*LogEntry{{Index: 1 << 20, Data: entry}}}, {Range: 4}}}).MarshalVT()
	for name, decode := range map[string]func() error{
		"answer": func() error { return new(Response).UnmarshalVT(get) },
		"packet": func() error { return new(Packet).UnmarshalVT(packet) },
		"entry":  func() error { return new(Commands).UnmarshalVTUnsafe(entry) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := decode(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
