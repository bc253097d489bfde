//go:build integration

package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

var tableRows = flag.Int("table-rows", 1_000_000, "how many rows BenchmarkTables moves")

const tableKey = "--key 'invoice/{tenant}/{number:08}'"

// tableCSV has the invoices of 50 tenants, in the order of their keys.
func tableCSV(rows int) []byte {
	text := []byte("tenant,number,customer,status,due,total,address,note\n")
	for n := range rows {
		text = fmt.Appendf(text, "t%02d,%d,%d,%s,2027-02-%02d,%d.%02d,\"%d High Street, %x\",%s\n", n*50/rows, n, n*7919%100_000,
			[]string{"open", "paid", "paid"}[n%3], 1+n%28, n*31%9000, n%100, n%977, n*2654435761%(1<<24), []string{"", "by post"}[n%2])
	}
	return text
}

// BenchmarkTables moves one table into and out of new clusters of three nodes, in each format. Run it with -benchtime 1x.
// With EBB_BENCH_OLD set to an earlier release's program, it also moves the same rows as JSON Lines with that.
func BenchmarkTables(b *testing.B) {
	dir := b.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "table.csv"), tableCSV(*tableRows), 0o600); err != nil {
		b.Fatal(err)
	}
	var sum string
	inCluster := func(name, load string, exports ...string) {
		b.Run(name, func(b *testing.B) {
			if name == "old-jsonl" {
				b.Setenv("EBB_TEST_BINARY", os.Getenv("EBB_BENCH_OLD"))
			}
			s, _ := startWith(b, devcluster.Options{Nodes: 3, Undeclared: true})
			s.env = append(s.env, "HOME="+s.dir)
			s.run("ebb put warm up; ebb del warm; sync %s/*", dir)
			timed := func(metric, line string) {
				began := time.Now()
				s.run("cd %s; %s --timeout 1m", dir, line)
				b.ReportMetric(time.Since(began).Seconds()*1000, metric+"-ms")
			}
			timed("import", "ebb import "+load)
			if got := s.run("ebb scan --all --timeout 1m | cksum").stdout; sum == "" {
				sum = got
			} else if got != sum {
				b.Fatal("the rows differ from those of the table")
			}
			for _, file := range exports {
				timed("export"+filepath.Ext(file), "ebb export --all -o "+file)
			}
		})
	}
	inCluster("csv", "table.csv "+tableKey, "rows.jsonl", "rows.parquet")
	inCluster("parquet", "rows.parquet")
	inCluster("jsonl", "rows.jsonl")
	if os.Getenv("EBB_BENCH_OLD") != "" {
		newShell(b).run(`cd %s; sed -E 's/^\{"ebb_seal":"[^"]*","as_of":"[^"]*",/{/' rows.jsonl > unsealed.jsonl`, dir)
		inCluster("old-jsonl", "unsealed.jsonl", "old.jsonl")
	}
}
