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
