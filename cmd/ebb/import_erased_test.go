//go:build integration

package main

import "testing"

func TestImportChecksItsRowsAgainstTheErasures(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.write("rows", "key,value\nt/41/a,1\nt/42/a,2\nt/43/a,3\n")
	s.run("ebb erase --prefix t/42/ --reason asked --yes --timeout 2m")
	for _, flags := range []string{"--dry-run", ""} {
		s.exits(2, "ebb import rows %s --timeout 2m", flags).says("line 3", "t/42/a", "Nothing was written")
	}
	s.run("grep -v 42 rows >rest; ebb import rest").says("2 rows")
}
