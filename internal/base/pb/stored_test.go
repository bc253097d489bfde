package pb

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func withField[M proto.Message](m M, number protowire.Number) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1))
	return m
}

func TestCheckKnown(t *testing.T) {
	entry := func(c *Command) Stored { return &Commands{Commands: []*Command{{Stamp: 1}, c}} }
	for name, c := range map[string]struct {
		message Stored
		want    string
	}{
		"known":           {entry(&Command{Writes: []*Write{{Kind: Write_DELETE, Key: []byte{0xff, 0xff}}}}), ""},
		"retired field":   {withField(&Node{}, 7), ""},
		"command":         {entry(withField(&Command{}, 999)), "Command has the unknown field 999"},
		"deep field":      {entry(&Command{Lock: &Lock{Txn: &Txn{Then: []*Write{withField(&Write{}, 99)}}}}), "Write has the unknown field 99"},
		"kind of write":   {entry(&Command{Writes: []*Write{{Kind: 77}}}), "Write has the unknown kind 77"},
		"in a packed run": {&Grant{Rights: []Grant_Right{1, 77}}, "Grant has the unknown rights 77"},
	} {
		data, err := proto.Marshal(c.message)
		if err != nil {
			t.Fatal(err)
		}
		err = CheckKnown(c.message, data)
		if errors.Is(err, ErrUnknown) != (c.want != "") || err != nil && !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("%s: got %v, want %q", name, err, c.want)
		}
		if err := CheckKnown(c.message, data[:len(data)-1]); err == nil {
			t.Errorf("%s: a message that was cut short passed", name)
		}
	}
}

func BenchmarkCheckKnown(b *testing.B) {
	entry := &Commands{Commands: []*Command{{
		Stamp: 1 << 50, Tag: "deploy", Client: 1, Sequence: 1, Writes: []*Write{{Key: make([]byte, 32), Value: make([]byte, 256)}},
	}}}
	data, _ := entry.MarshalVT()
	for b.Loop() {
		if err := CheckKnown(entry, data); err != nil {
			b.Fatal(err)
		}
	}
}
