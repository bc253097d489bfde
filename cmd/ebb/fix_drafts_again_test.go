//go:build integration

package main

import (
	"fmt"
	"testing"
)

func TestEditedDraftOfAnotherUserRepeatsNothing(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add lead >lead; ebb users grant lead history,write,rewind --all")
	line := func(write string) string {
		return fmt.Sprintf(`{"read_at": "%s", "writes": [%s]}`+"\n", s.now(), write)
	}
	first := line(`{"add": "balance", "amount": "5"}`)
	s.write("first.jsonl", first)
	s.write("edited.jsonl", first+line(`{"put": "note", "value": "done"}`))
	s.run("ebb fix --apply first.jsonl --yes")
	s.run("ebb fix --apply edited.jsonl --dry-run --json --token-file lead").has("fixed", "1").has("conflicts.0.reason", "earlier_fix")
	s.run("ebb fix --apply edited.jsonl --yes --token-file lead")
	s.run("ebb get balance; ebb get note").prints("5\ndone\n")
}
