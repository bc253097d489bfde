package cli

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// The commands are tested through the real program, in cmd/ebb. Here is what a small cluster cannot show.

func printed(print func(a *app)) string {
	var out bytes.Buffer
	a := &app{stdout: bufio.NewWriter(&out), rawStdout: &out, stderr: &out, zone: zoneFlag{time.UTC}}
	print(a)
	_ = a.stdout.Flush()
	return out.String()
}

func checkKeysReadBack(t rapid.TB, x, y []byte) {
	for _, appendLine := range []func([]byte, client.Row) []byte{new(app).appendRow, new(app).appendRowKey} {
		listing := appendLine(append(appendLine(nil, client.Row{Key: x, Value: y}), '\n'), client.Row{Key: y, Value: x})
		got, err := (&app{stdin: bytes.NewReader(listing)}).readKeys("-", bulk.ReadOptions{})
		if err != nil || !slices.EqualFunc(got.keys, [][]byte{x, y}, bytes.Equal) {
			t.Fatalf("%s read back as %q, %v", listing, got.keys, err)
		}
	}
}

func TestKeyThatIsAHeaderOnlyOnceQuotedReadsBack(t *testing.T) {
	for _, key := range []string{`";key;`, `",KEY,key,`, `"|key_base64|`} {
		checkKeysReadBack(t, []byte(key), []byte("a"))
	}
}

func TestShownKeysAndSpansReadBack(t *testing.T) {
	key := rapid.Custom(func(t *rapid.T) []byte {
		piece := rapid.SampledFrom([]string{"a", "b", ".", "..", `"`, " ", "\t", ",", ";", "|", "#", "{", `\`, "\x00", "\xff", "é", "[", "]", "--", "(1 row)", "key", "value", "ebb_export", "\u200b"})
		return []byte(strings.Join(rapid.SliceOfN(piece, 1, 4).Draw(t, "pieces"), ""))
	})
	rapid.Check(t, func(t *rapid.T) {
		x, y := key.Draw(t, "x"), key.Draw(t, "y")
		checkKeysReadBack(t, x, y)
		for _, span := range []client.Span{client.Key(x), client.Prefix(x), {Start: x}, {End: x}, {Start: x, End: y}} {
			if span.IsAll() || len(span.End) > 0 && bytes.Compare(span.Start, span.End) >= 0 {
				continue
			}
			got, err := parseSpanLine(view.Span(span))
			if err != nil || !bytes.Equal(got.Start, span.Start) || !bytes.Equal(got.End, span.End) {
				t.Fatalf("%s read back as %q, %v", view.Span(span), got, err)
			}
		}
	})
}

func TestStatusOfAThousandNodesFitsAScreen(t *testing.T) {
	s := client.Status{Ranges: 80_000, Unavailable: 50, Now: client.TimestampOf(time.Now())}
	for i := range 1000 {
		s.Nodes = append(s.Nodes, client.NodeStatus{Node: client.Node{ID: uint32(i + 1), Zone: fmt.Sprint("z", i%3)}, Live: i%3 > 0, Replicas: 200 + i%50})
	}
	for _, kind := range []string{"range_unavailable", "node_down", "under_replicated"} {
		s.Problems = append(s.Problems, slices.Repeat([]client.Problem{{Kind: kind, Message: "message"}}, 50)...)
	}
	out := printed(func(a *app) { _ = a.admin().printStatus(s, nil, nil, nil) })
	if strings.Count(out, "\n") > 35 || !strings.HasPrefix(out, "PROBLEMS\n  range unavailable") ||
		!strings.Contains(out, "666 of 1,000 up") || !strings.Contains(out, "0 of 334") || !strings.Contains(out, "and 45 more") {
		t.Error(out)
	}
}

func TestChartShowsABurstAndATrickle(t *testing.T) {
	out := printed(func(a *app) {
		a.printChart(client.Activity{From: 1799157600000000, Width: time.Minute, Buckets: 5, Tags: []client.TagActivity{
			{Tag: "web", Writes: []uint64{1, 1, 0, 1, 1}}, {Tag: "deploy", Writes: []uint64{0, 0, 1_000_000, 500_000, 0}},
		}})
	})
	if want := "web    │▁▁ ▁▁│\ndeploy │  █▄ │\n        └14:00:00\n"; !strings.HasPrefix(out, want) {
		t.Errorf("got\n%swant\n%s", out, want)
	}
}

func TestUnknownOutcomeOutranksItsCause(t *testing.T) {
	if got := exitCode(errors.Join(context.DeadlineExceeded, client.ErrUnavailable, client.ErrUnknownOutcome)); got != exitUnknown {
		t.Errorf("exit code %d", got)
	}
	partial := &bulk.Loader{Done: 10, Tried: 20}
	partial.Rows.Store(12)
	if err := importFailure(client.ErrUnavailable, partial, 0, "Importing again is safe.", "ebb rewind", false); exitCode(err) != exitUnknown || !strings.Contains(err.Error(), "up to line 10") {
		t.Errorf("exit code %d for %v", exitCode(err), err)
	}
}

func TestTokenMistakesAreNamed(t *testing.T) {
	t.Setenv("EBB_CA", "")
	for content, says := range map[string]string{"\n": "is empty", "secret\n": "--ca"} {
		a := app{endpointList: defaultEndpoint, timeout: time.Second, tokenFile: filepath.Join(t.TempDir(), "token")}
		if err := os.WriteFile(a.tokenFile, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := a.clientOptions(); exitCode(err) != exitUsage || !strings.Contains(err.Error(), says) {
			t.Errorf("a token file with %q: %v, want a usage error with %q", content, err, says)
		}
	}
}

func TestEveryCommandIsDocumented(t *testing.T) {
	reference, err := os.ReadFile(referencePath)
	if err != nil {
		t.Fatal(err)
	}
	for _, cmd := range new(app).root().Commands() {
		if !bytes.Contains(reference, []byte("`"+cmd.Name())) {
			t.Errorf("docs/command-reference.md does not have %s", cmd.Name())
		}
		checkExamples(t, cmd)
	}
}

// checkExamples checks that the flags in a command's examples exist.
func checkExamples(t *testing.T, cmd *cobra.Command) {
	for line := range strings.Lines(cmd.Example) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] != "ebb" {
			continue
		}
		target, _, err := cmd.Root().Find(words[1:])
		for _, word := range words {
			if name, isFlag := strings.CutPrefix(word, "--"); err != nil || isFlag && name != "" && target.Flag(strings.Split(name, "=")[0]) == nil {
				t.Errorf("%s: no %s (%v)", strings.TrimSpace(line), word, err)
			}
		}
	}
	for _, sub := range cmd.Commands() {
		checkExamples(t, sub)
	}
}

func TestFailedReadIsNotAnAbsentKey(t *testing.T) {
	closed, err := client.Open(client.Options{Endpoints: []string{"127.0.0.1:1"}})
	if err != nil || closed.Close() != nil {
		t.Fatal(err)
	}
	reads := closed.Scan(t.Context(), []client.Span{client.All()}, client.ScanOptions{At: 1})
	out := printed(func(a *app) {
		a.json = true
		err = a.reportTxn(client.Txn{}, addedKeys{}, client.TxnResult{Reads: reads}, client.ErrConditionFailed)
	})
	if err == nil || errors.Is(err, client.ErrConditionFailed) || strings.Contains(out, "reads") {
		t.Errorf("it printed %q, with the error %v", out, err)
	}
}

func TestEveryListingReadsBack(t *testing.T) {
	cell := rapid.Custom(func(t *rapid.T) []byte {
		piece := rapid.SampledFrom([]string{"a", "key", "Key", "\u212aEY", "_base64", "value", ",", ";", "|", `"`, " ", "\t", "\n", "\ufeff", "{"})
		return []byte(strings.Join(rapid.SliceOfN(piece, 1, 3).Draw(t, "pieces"), ""))
	})
	rapid.Check(t, func(t *rapid.T) {
		var listing []byte
		a, want := &app{}, rapid.SliceOfN(cell, 1, 3).Draw(t, "keys")
		form := rapid.IntRange(0, 2).Draw(t, "form")
		for _, key := range want {
			v := client.Version{Exists: true, Value: cell.Draw(t, "value")}
			switch form {
			case 0:
				listing = a.appendRowKey(listing, client.Row{Key: key})
			case 1:
				listing = a.appendRow(listing, client.Row{Key: key, Value: v.Value})
			default:
				listing = appendConflict(listing, view.Conflict{Change: client.Change{Key: key}, Holds: v})
			}
			listing = append(listing, '\n')
		}
		a.stdin = bytes.NewReader(listing)
		if got, err := a.readKeys("-", bulk.ReadOptions{}); err != nil || !slices.EqualFunc(got.keys, want, bytes.Equal) {
			t.Fatalf("%q read back as %q, %v", listing, got.keys, err)
		}
	})
}

func TestStatusKeepsANodesCountOfFurtherProblems(t *testing.T) {
	problems := slices.Repeat([]client.Problem{{Kind: "under_replicated", Message: "a range"}}, 5)
	problems = append(problems, client.Problem{Kind: "under_replicated", Message: "and 22 more like these"})
	if out := printed(func(a *app) { a.admin().printProblems(problems) }); !strings.Contains(out, "22 more") || strings.Contains(out, "--json") {
		t.Errorf("status prints:\n%s", out)
	}
}

func TestStatusGivesNoAgeOfAnUnknownWindow(t *testing.T) {
	if got := printed(func(a *app) { _ = a.admin().printStatus(client.Status{Now: 1.8e15}, nil, nil, nil) }); strings.Contains(got, "readable from") {
		t.Errorf("status says:\n%s", got)
	}
}

func TestImportOfAnErasedKeyIsNotToBeRepeated(t *testing.T) {
	partial := &bulk.Loader{Done: 10, Tried: 20}
	partial.Rows.Store(12)
	if err := importFailure(client.ErrErased, partial, 0, "Importing again is safe.", "ebb rewind", false); strings.Contains(err.Error(), "is safe") {
		t.Error(err)
	}
}
