//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestPreviewIsAuditedAndThenAppliedByASecondPerson(t *testing.T) {
	t.Parallel()
	s := startSecure(t)
	s.run("ebb users add auditor >auditor; ebb users grant auditor history --all; ebb users add lead >lead; ebb users grant lead history,rewind --all")
	s.run("ebb users add clerk >clerk; ebb users grant clerk read --all; ebb users add tenant >tenant; ebb users grant tenant history,rewind --prefix invoice/")
	before := damageLedger(s)
	const plan = `ebb rewind --all --only-tag deploy-4711/issue --leave counter/ --no-counters --where 'key.startsWith("invoice/") && after > 0' --token-file auditor`
	s.run("%s --dry-run", plan).says("This is preview p", "--after-rewind p", "--apply p")
	id := s.run("%s --dry-run --json", plan).field("preview")
	after := " --token-file auditor --after-rewind " + id

	s.run("ebb scan --prefix account/ --sum value%s", after).prints("44\n")
	s.run("ebb get account/ada%s", after).says("-6\n", "as preview "+id+" would leave it")
	s.exits(3, "ebb get invoice/1042%s", after)
	s.run("ebb diff --all --json%s", after).has("key", "account/ada invoice/1042 invoice/1044")
	s.run("ebb diff --prefix account/ --from %s --where 'before != null' --sum 'after - before'%s", before, after).prints("-15\n")
	s.run("ebb diff --all --summary%s", after).says("rewind:preview")
	s.run("ebb export --prefix invoice/ --output books.jsonl%s; grep -c invoice/ books.jsonl", after).prints("3\n")
	s.run(everything).prints(damagedLedger)

	s.exits(2, "ebb scan --all --after-rewind 7").says("not the id of a preview")
	s.exits(2, "ebb scan --all --as-of now%s", after)
	s.exits(3, "ebb rewind --apply p000000000000 --yes")
	s.exits(2, "ebb rewind --apply %s --dependents undo --yes", id).says("takes no --dependents")
	s.exits(2, "ebb rewind --all --only-tag x --max-changed 0 --yes").says("add --apply")
	for _, denied := range []string{"scan --prefix account/ --token-file clerk --after-rewind", "scan --prefix invoice/ --token-file tenant --after-rewind",
		"rewind --yes --token-file auditor --apply", "rewind --yes --token-file tenant --apply"} {
		s.exits(1, "ebb %s %s", denied, id).says("does not have the")
	}

	s.run("ebb put invoice/1044 paid")
	apply := "ebb rewind --token-file lead --yes --apply " + id
	s.exits(2, "%s --max-changed 0", apply).says("1 would now stay")
	s.run("%s --max-changed 1", apply).says("by auditor", "It left 1 transaction that preview "+id+" took back.", " stayed\n")
	s.run("ebb rewinds 2 --json").has("user", "lead").has("preview", id).has("changed_sides.stayed", "1")
	s.run(everything).prints(strings.NewReplacer("ada=-6", "ada=3994", "invoice/1045", "invoice/1044=paid invoice/1045").Replace(keptLedger))
}

func TestAdviceAfterApplyingAPreviewHasItsList(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a/1 7 --tag v2; ebb put a/2 7 --tag v2; ebb put a/3 8 --tag v2; ebb put a/2 paid")
	id := s.run("ebb rewind --prefix a/ --only-tag v2 --where 'after == 7' --dry-run --json").field("preview")
	s.run("ebb rewind --apply %s --yes", id).says("--transaction-list 2-")
}

func TestPinnedPreviewIsReadBesideUnpinnedKeys(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put b/1 good; ebb put a/1 good; ebb pin add held --prefix a/; ebb put a/1 bad --tag v2")
	s.passHorizon(s.now())
	s.run("ebb retention 1h")
	preview := s.run("ebb rewind --prefix a/ --only-tag v2 --no-counters --dry-run --json")
	id, to := preview.field("preview"), preview.field("to")
	s.run("ebb scan --prefix a/ --after-rewind %s; ebb scan --prefix b/ --after-rewind %[1]s", id).prints("a/1\tgood\nb/1\tgood\n")
	s.run("ebb scan --all --after-rewind %s", id).prints("a/1\tgood\nb/1\tgood\n")
	s.run("ebb diff --all --after-rewind %s --json", id).has("key", "a/1")
	s.exits(4, "ebb diff --all --from %s --after-rewind %s", to, id)
}
