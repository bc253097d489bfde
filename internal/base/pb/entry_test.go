package pb

import (
	"testing"
)

// usualEntry has every field that an EntryDecoder reads itself.
func usualEntry() *Commands {
	id, spans := &LockID{High: 1 << 50, Low: 7}, []*Span{{Start: []byte("a"), End: []byte("b")}, {Start: []byte("c"), End: []byte("d")}}
	writes := []*Write{{Key: []byte("a"), Value: []byte("1")}, {Kind: Write_DELETE, Key: []byte("b")}, {Kind: Write_ADD, Key: []byte("c"), Value: []byte("5"), Amount: -300, Premises: []byte("p")}}
	outcome := &Outcome{At: 9, Members: []*Outcome{{At: 8, Succeeded: true, Count: 3}, {}}}
	member := &Txn{Client: 3, Sequence: 4, Then: writes, Tag: "tag", User: "ann"}
	return &Commands{Commands: []*Command{
		{Stamp: 1, Writes: writes, Tag: "tag", Client: 1 << 60, Sequence: 300, User: "ann", Alone: true, Count: 3, Forget: []*LockID{id, id}},
		{Stamp: 2, Lock: &Lock{Id: id, Stamp: 2, Deadline: 3, Age: -4, Spans: spans, Shared: spans[1:], Anchor: []byte("z"), Members: []*Txn{member, {}, member}}},
		{Stamp: 3, Resolve: &Resolve{Id: id, Outcome: outcome}},
		{Stamp: 4, Decision: &Decision{Id: id, Anchor: []byte("z"), Outcome: outcome, KeepUntil: 10, Prepared: spans}},
	}}
}

func encoded(t testing.TB, entry *Commands) []byte {
	data, err := entry.MarshalVT()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestUsualEntriesAreDecodedWithoutAllocating(t *testing.T) {
	var d EntryDecoder
	data := encoded(t, usualEntry())
	if n := testing.AllocsPerRun(10, func() {
		if commands, err := d.Decode(data); err != nil || len(commands) != 4 {
			t.Fatal(commands, err)
		}
		d.Release()
	}); n > 0 {
		t.Errorf("an entry took %v allocations", n)
	}
}

func FuzzEntryDecoderAgreesWithTheGeneratedCode(f *testing.F) {
	usual, unusual := encoded(f, usualEntry()), usualEntry()
	unusual.Commands[0].Threshold, unusual.Commands[1].Lock.Failed, unusual.Commands[3].Decision.Client = 1, true, 1
	f.Add(encoded(f, unusual))
	addNear(f, usual)
	var d EntryDecoder
	f.Fuzz(func(t *testing.T, data []byte) {
		var want, got Commands
		wantErr := decodeInPlace(&want, data)
		commands, err := d.Decode(data)
		defer d.Release()
		if (err == nil) != (wantErr == nil) {
			t.Fatalf("got the error %v, and not %v", err, wantErr)
		}
		for _, c := range commands {
			got.Commands = append(got.Commands, c.Command)
		}
		if err == nil && string(encoded(t, &got)) != string(encoded(t, &Commands{Commands: want.Commands})) {
			t.Errorf("got %v, and not %v", &got, &want)
		}
	})
}
