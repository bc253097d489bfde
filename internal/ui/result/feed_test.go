package result

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/ebbkv/ebb/client"
)

func TestATransactionsPartsMakeOneLine(t *testing.T) {
	writes := []client.Change{{Key: []byte("a")}, {Key: []byte("b")}, {Key: []byte("c")}}
	var lines FeedLines
	var line []byte
	for i := range len(writes) + 1 { // the last part's keys have been erased
		part := client.FeedEvent{At: 9, Total: 3, Writes: writes[i:min(i+1, 3)], More: i < 3}
		if !lines.MayAppend(part) || lines.MayAppend(client.FeedEvent{Kind: client.FeedResolved, At: 9}) != (i == 0) {
			t.Errorf("it is wrong about what may follow %d parts", i)
		}
		line = lines.Append(line, part)
	}
	var got, want any
	if err := json.Unmarshal(line, &got); err != nil || lines.Open() || bytes.IndexByte(line, '\n') != len(line)-1 {
		t.Fatalf("%s is not one whole line: %v", line, err)
	}
	if err := json.Unmarshal(AppendFeedEvent(nil, client.FeedEvent{At: 9, Total: 3, Writes: writes}), &want); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("the line is %s (%v)", line, err)
	}
}

func TestLinesAreDividedWhereAClientsEventsAre(t *testing.T) {
	write := client.Change{After: client.Version{Exists: true, Value: bytes.Repeat([]byte{0xff}, 4<<20)}}
	for kind, want := range map[client.FeedEventKind]int{client.FeedRewind: 1, client.FeedTransaction: 16} {
		var line []byte
		lines, parts := FeedLines{Spill: func(piece []byte) []byte { return piece[:min(len(piece), 100)] }}, 0
		for ; parts == 0 || lines.Open(); parts++ {
			line = lines.Append(line, client.FeedEvent{Kind: kind, Writes: []client.Change{write}, More: true})
		}
		if parts != want || bytes.Count(line, []byte(`"more":true`)) != 1 {
			t.Errorf("a %v's line has %d parts, and the ends %s", kind, parts, line)
		}
	}
}
