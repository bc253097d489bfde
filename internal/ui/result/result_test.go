package result

import (
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// describes fails unless T has every member of line, and encodes to the same JSON.
func describes[T any](t *testing.T, line []byte) {
	t.Helper()
	var typed T
	if err := json.Unmarshal(line, &typed, json.RejectUnknownMembers(true)); err != nil {
		t.Fatalf("%s is no %T: %v", line, typed, err)
	}
	again, err := json.Marshal(typed)
	var want, got any
	if err != nil || json.Unmarshal(line, &want) != nil || json.Unmarshal(again, &got) != nil || !reflect.DeepEqual(want, got) {
		t.Errorf("%T encodes %s as %s (%v)", typed, line, again, err)
	}
}

func TestAppendedItemsMatchTheirTypes(t *testing.T) {
	for _, b := range [][]byte{[]byte("a\"\n\u0085é"), {0xff, 0}, {}} {
		add := client.Version{Exists: true, Value: b, At: 1 << 60, Tag: "v2", User: "ada", Added: true, Amount: -1 << 63}
		change := client.Change{Key: b, Before: add, Negative: true, AddsOnly: true, Discarded: []client.Version{add, {At: 3}}, Omitted: 2}
		describes[Row](t, AppendRow(nil, client.Row{Key: b, Value: b, At: 7, Tag: "v2"}))
		describes[Row](t, AppendRowKey(nil, client.Row{Key: b, At: 7}))
		describes[KeyVersion](t, AppendKeyVersion(nil, b, add))
		describes[Change](t, AppendDiffChange(nil, change))
		describes[Conflict](t, AppendConflict(nil, view.Conflict{Change: change, Holds: add, Repaired: &add}))
		var id client.TransactionID
		if err := id.UnmarshalText([]byte("9-00000000000000a2")); err != nil {
			t.Fatal(err)
		}
		describes[FeedEvent](t, AppendFeedEvent(nil, client.FeedEvent{At: 9, Writes: []client.Change{change}, More: true, Transaction: id, Total: 3, Rewind: 4, RewoundTo: 5}))
		describes[Transaction](t, AppendTransaction(nil, client.Transaction{ID: id, At: 9, Tag: "v2", Writes: []client.TransactionWrite{
			{Key: b, Version: add, InForce: true, Cause: add}, {Span: &client.Span{Start: b, End: b}},
		}}))
	}
}
