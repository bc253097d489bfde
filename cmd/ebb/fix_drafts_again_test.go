//go:build integration

package main

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestEditedDraftOfAnotherUserRepeatsItsLoneAdds(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add lead >lead; ebb users grant lead history,write,rewind --all")
	line := func(write string) string {
		return fmt.Sprintf(`{"read_at": "%s", "writes": [%s]}`+"\n", s.now(), write)
	}
	first := line(`{"add": "balance", "amount": "5"}`)
	s.write("first.jsonl", first)
	s.write("edited.jsonl", first+line(`{"put": "note", "value": "done"}`))
	s.run("ebb fix --apply first.jsonl --yes; ebb fix --apply edited.jsonl --yes --token-file lead")
	var err error
	if balance := s.run("ebb get balance").stdout; balance != "5\n" {
		err = errors.New("the balance is " + balance)
	}
	knownbug.Shows(t, "the balance is 10", err)
}
