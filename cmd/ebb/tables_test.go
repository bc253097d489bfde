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

	// The last block must also copy the cells that the export keeps from spreadsheets.
	s.write("awkward.jsonl", `{"key":"invoice/a","value":{"total":1,"note":"Merci\u00a0!"}}
{"key":"invoice/b","value":{"total":2,"note":"net 30; -2% if early"}}
{"key":"invoice/c;=","value":"{\n\"total\": 4}"}
{"key":"invoice/d","value":"{\"total\":8,\"note\":\"\u00a0\"}"}
{"key":"invoice/e","value":-30}
`)
	s.run(`ebb import awkward.jsonl --input-format jsonl; psql -c "drop schema public cascade; create schema public"`)
	showsLines(t, s.run("set -e; %s", guide[len(guide)-1]).stdout, "8|215.60\n")
	s.run(`psql -At -c "select value from copied where key in ('invoice/c;=', 'invoice/e') order by key"`).prints("{\"total\": 4}\n-30\n")
}
