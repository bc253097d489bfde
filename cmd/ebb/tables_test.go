//go:build integration

package main

import (
	"os"
	"testing"
)

//ci:tables
func TestTablesGuide(t *testing.T) {
	if os.Getenv("EBB_TEST_POSTGRESQL") == "" {
		t.Skip("it needs a PostgreSQL of its own, and DuckDB: run .ci/run tables")
	}
	s, _ := startCluster(t)
	for _, name := range []string{"PGHOST", "PGPORT", "PGUSER", "PGPASSWORD", "PGDATABASE"} {
		s.env = append(s.env, name+"="+os.Getenv(name))
	}
	guide, shown := blocks(t, "tables.md", "sh"), append([]string{""}, blocks(t, "tables.md", "")...)
	if len(guide) != len(shown) {
		t.Fatalf("the guide has %d blocks of commands and %d of output", len(guide), len(shown))
	}
	for i, block := range guide {
		showsLines(t, s.run("set -e; exec 2>&1; %s", block).stdout, shown[i])
	}
	s.run(`ebb export --prefix invoice/ -o before.jsonl; ebb put invoice/t7/00000009 spoiled; ebb import invoices.parquet; ebb export --prefix invoice/ -o after.jsonl`)
	s.run(`duckdb -csv -noheader -c "select count(*) from 'before.jsonl' join 'after.jsonl' using (key, value); select count(*) from 'after.jsonl'"`).prints("3\n3\n")
}
