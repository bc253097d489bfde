//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestANarrowUsersRepairLeavesPrefixesThatItIsNeverToldOf(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u read,history,rewind --prefix own/; ebb settings --always-leave own/next --always-leave foreign/")
	s.run("ebb txn --tag bad put own/invoice wrong put own/next 1 put foreign/next 1")
	asUser := func(command string) result {
		t.Helper()
		r := s.run("ebb %s --token-file token --json 2>notes", command)
		if said := r.stdout + s.run("cat notes").stdout; strings.Contains(said, "foreign") {
			t.Errorf("%s names the prefix: %s", command, said)
		}
		return r
	}
	const repair = "rewind --prefix own/ --only-tag bad --no-counters"
	s.run("ebb %s --ignore-always-leave --dry-run --token-file token 2>&1 || true", repair).says("outside the spans")
	asUser("pin add mine --prefix own/")
	preview := asUser(repair + " --dry-run").says("own/next").field("preview")
	asUser("scan --prefix own/ --after-rewind "+preview).has("key", "own/next")
	asUser("rewind --apply " + preview + " --yes")

	s.run("ebb settings --stop-leaving foreign/") // what follows must go by the record
	asUser("rewinds 1").has("partial_leave", "false")
	asUser("rewinds 1 --taken-back").has("fate", "undone")
	asUser("rewind --yes --apply " + asUser("undo 1 --dry-run").field("preview"))
	asUser("rewinds")
	s.run("ebb get own/invoice; ebb get foreign/next").prints("wrong\n1\n")
}

// As spans, own/, own0, own1 and own2 merge into one, which ends at own3.
func TestANarrowUserIsNotToldOfLeftPrefixesThatTouchItsOwn(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add u >token; ebb users grant u read,history,rewind --prefix own/; ebb users grant u read --prefix own0")
	s.run("ebb settings --always-leave own0 --always-leave own1 --always-leave own2")
	s.run("ebb txn --tag bad put own/invoice wrong put own0 1 put own2 1")
	asUser := func(command string) result {
		t.Helper()
		r := s.run("ebb %s --token-file token --json 2>notes", command)
		if said := r.stdout + s.run("cat notes").stdout; strings.Contains(said, "own2") || strings.Contains(said, "own3") {
			t.Errorf("%s shows the prefixes: %s", command, said)
		}
		return r
	}
	asUser("pin add mine --prefix own/")
	preview := asUser("rewind --prefix own/ --only-tag bad --no-counters --dry-run").says("own1").field("preview")
	asUser("rewind --apply " + preview + " --yes")
	asUser("rewinds 1 --taken-back").has("fate", "undone")
	asUser("undo 1 --yes")
	asUser("rewinds 1").has("partial_leave", "false")
	asUser("rewinds 2").has("partial_leave", "false")
	s.run("ebb get own/invoice; ebb get own0; ebb get own2").prints("wrong\n1\n1\n")
}
