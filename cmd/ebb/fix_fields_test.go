//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestRevertStopsAtAFieldThatMatchesNothing(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Nodes: 1, SplitKeys: [][]byte{[]byte("m")}})
	s.run(`ebb txn put a '{"tax":1}' put b text put z '{"total":1}'; ebb txn --tag bad put a '{"tax":2}' put b other put z '{"total":2}'`)
	const revert = "ebb fix --all --only-tag bad --revert --field tax --yes "
	s.exits(3, revert+"--field value.total").says(`"value.total"`)
	s.exits(3, revert+"--additive Total").says(`"Total"`)
	s.run(revert + "--field 'total ' --no-preview || true").says(`"total "`)
	s.run("curl -s 'http://%s/console/fix?all=1&tag=bad&how=revert&field=tax&field=totl'", cluster.Endpoints()[0]).says("a field named").lacks("Confirm")
	s.run("ebb scan --all --json").has("value", `{"tax":2} other {"total":2}`)

	s.run(revert + "--field total")
	s.run("ebb scan --all --json").has("value", `{"tax":1} other {"total":1}`)
}

func TestSecondRevertOfOtherDamageIsNotHeldByTheFirst(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run(`ebb put k '{"a":1,"b":1,"c":1,"owed":10}'; ebb put k '{"a":0,"b":1,"c":1,"owed":15}' --tag first; ebb put k '{"a":0,"b":0,"c":0,"owed":18}' --tag second`)
	const revert = "ebb fix --all --revert --only-tag "
	s.run(revert + `first --additive owed --yes; ebb put k '{"a":1,"b":0,"c":0,"owed":13,"paid":true}'`)
	s.run(revert + "second --field b --yes")
	id := s.run(revert + "second --field c --additive owed --dry-run --json").field("preview")
	const right = `{"a":1,"b":1,"c":1,"owed":10,"paid":true}` + "\n"
	s.run("ebb get k --after-rewind %s", id).prints(right)
	s.run("ebb fix --apply %s --yes", id)
	s.run("ebb rewinds 3 --conflicts").prints("")
	for _, tag := range []string{"first", "second"} {
		s.run(revert+"%s --additive owed --yes", tag).says("may have made this change already")
	}
	s.run("ebb get k").prints(right)
}
