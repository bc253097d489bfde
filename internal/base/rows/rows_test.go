package rows

import (
	"errors"
	"reflect"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func unpack(buf []byte) (list []Row, err error) {
	for row, err := range All(buf) {
		if err != nil {
			return list, err
		}
		list = append(list, row)
	}
	return list, nil
}

func pack(list []Row) (buf []byte) {
	for _, r := range list {
		buf = Append(buf, r.Key, r.At, r.Tag, r.Value)
	}
	return buf
}

var sample = []Row{
	{Key: []byte("a"), Value: make([]byte, 300), At: 1 << 50, Tag: "deploy"},
	{Key: []byte("b"), Value: []byte{}, At: 2},
}

func TestRowsComeBack(t *testing.T) {
	got, err := unpack(pack(sample))
	if err != nil || !reflect.DeepEqual(got, sample) {
		t.Fatalf("got %v, %v", got, err)
	}
	if cap(got[0].Key) != 1 {
		t.Error("appending to a key would overwrite the rest of its row")
	}
}

func TestTruncatedRowIsAnError(t *testing.T) {
	buf := pack(sample[:1])
	for size := 1; size < len(buf); size++ {
		if got, err := unpack(buf[:size]); !errors.Is(err, ErrMalformed) || len(got) > 0 {
			t.Fatalf("%d bytes gave %v, %v", size, got, err)
		}
	}
}

func FuzzAll(f *testing.F) {
	f.Add(pack(sample))
	f.Add([]byte("12345678\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	f.Fuzz(func(t *testing.T, data []byte) {
		list, _ := unpack(data)
		if again, err := unpack(pack(list)); err != nil || !reflect.DeepEqual(list, again) {
			t.Fatalf("%v came back as %v, %v", list, again, err)
		}
	})
}

func TestAddSummary(t *testing.T) {
	samples := func(keys string) (list []*pb.Change) {
		for _, key := range []byte(keys) {
			list = append(list, &pb.Change{Key: []byte{key}})
		}
		return list
	}
	a := &pb.Summary{BroughtBack: 2, Data: []*pb.PrefixCount{{Prefix: []byte("n/"), Count: 1}}, Samples: samples("mnopqrs"), Tags: []*pb.TagSummary{
		{Tag: "a", Changed: 1},
		{Tag: "b", Changed: 1, Created: 2, Deleted: 3, Conflicts: 4, Discarded: 5, FirstWrite: 20, LastWrite: 50},
	}}
	b := &pb.Summary{BroughtBack: 1, Data: []*pb.PrefixCount{{Prefix: []byte("m/"), Count: 5}, {Prefix: []byte("n/"), Count: 2}}, Samples: samples("abcde"), Tags: []*pb.TagSummary{
		{Tag: "b", Changed: 10, Created: 20, Deleted: 30, Conflicts: 40, Discarded: 50, FirstWrite: 10, LastWrite: 40},
		{Tag: "c", Deleted: 1},
	}}
	lowered := []*pb.PrefixCount{{Prefix: []byte("m/"), Count: 5}, {Prefix: []byte("n/"), Count: 3}}
	want := &pb.Summary{BroughtBack: 3, Data: lowered, Samples: samples("abcdemnopq"), Tags: []*pb.TagSummary{
		{Tag: "a", Changed: 1},
		{Tag: "b", Changed: 11, Created: 22, Deleted: 33, Conflicts: 44, Discarded: 55, FirstWrite: 10, LastWrite: 50},
		{Tag: "c", Deleted: 1},
	}}
	for _, parts := range [][]*pb.Summary{{a, b}, {b, nil, a}} {
		got := &pb.Summary{}
		for _, part := range parts {
			AddSummary(got, part)
		}
		if !proto.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
}

func TestSumOfPages(t *testing.T) {
	var sum Sum
	sum.Add(&pb.PageResult{Count: 3, FirstWrite: 12, Buckets: []*pb.Bucket{{Index: 0, Tag: "b", Writes: 1}, {Index: 1, Tag: "a", Writes: 2, FirstWrite: 12, LastWrite: 13}}})
	sum.Add(&pb.PageResult{Count: 12, FirstWrite: 11, Buckets: []*pb.Bucket{{Index: 0, Tag: "a", Writes: 4}, {Index: 1, Tag: "a", Writes: 8, FirstWrite: 11, LastWrite: 12}}})
	want := &pb.PageResult{Count: 15, FirstWrite: 11, Summary: new(pb.Summary), Buckets: []*pb.Bucket{
		{Index: 0, Tag: "b", Writes: 1}, {Index: 1, Tag: "a", Writes: 10, FirstWrite: 11, LastWrite: 13}, {Index: 0, Tag: "a", Writes: 4},
	}}
	for i := range 100 {
		page := &pb.PageResult{Summary: &pb.Summary{Tags: []*pb.TagSummary{{Tag: strconv.Itoa(i % 30), Changed: 1}}}}
		sum.Add(page)
		AddSummary(want.Summary, page.Summary)
	}
	if got := sum.Page(); !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
