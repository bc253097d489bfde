//go:build integration

package main

import (
	"bufio"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

var importRows = flag.Int("import-rows", 4_000_000, "how many rows BenchmarkImport loads")

// writeInvoices writes JSON Lines of about 770 bytes, and returns the file's size.
func (s *shell) writeInvoices(name string, rows int, shuffled bool) (size int64) {
	const pieces = 8
	order := rand.Perm(rows)
	var writers errgroup.Group
	for piece := range pieces {
		writers.Go(func() error {
			f, err := os.Create(filepath.Join(s.dir, fmt.Sprint("piece", piece)))
			out := bufio.NewWriter(f)
			for i := piece * rows / pieces; i < (piece+1)*rows/pieces; i++ {
				n := i
				if shuffled {
					n = order[i]
				}
				line := fmt.Appendf(out.AvailableBuffer(), `{"key":"invoice/%012d","value":{"total":%d,"lines":[`, n, n)
				for range 7 {
					line = fmt.Appendf(line, `{"sku":"%016x","description":"Monthly subscription","quantity":%d,"unit_price":%d},`, rand.Uint64(), rand.IntN(100), rand.IntN(1e6))
				}
				_, _ = out.Write(append(line[:len(line)-1], "]}}\n"...)) // Flush has the error
			}
			return errors.Join(err, out.Flush(), f.Close())
		})
	}
	if err := writers.Wait(); err != nil {
		s.t.Fatal(err)
	}
	size, _ = strconv.ParseInt(s.run("cat piece? >%s; rm piece?; printf %%d $(wc -c <%[1]s)", name).stdout, 10, 64)
	return size
}

// BenchmarkImport loads one file into a new cluster whose nodes have two cores each. Run it with -benchtime 1x, and with EBB_TEST_BINARY for another build.
func BenchmarkImport(b *testing.B) {
	for _, order := range []string{"sorted", "shuffled"} {
		for _, nodes := range []int{3, 6, 12} {
			b.Run(fmt.Sprint(order, "/", nodes), func(b *testing.B) {
				s, _ := startWith(b, devcluster.Options{
					Nodes:    nodes,
					Wrap:     func(int) []string { return []string{"env", "GOMAXPROCS=2"} },
					NodeArgs: func(int) []string { return []string{"--memory", "1GiB"} },
				})
				s.env = append(s.env, "HOME="+s.dir)
				rows := *importRows
				size := s.writeInvoices("rows.jsonl", rows, order == "shuffled")
				s.run("sync rows.jsonl")
				began := time.Now()
				b.Log(s.run("TIMEFORMAT='%%R s, with %%U+%%S s of CPU'; time ebb import rows.jsonl --timeout 1m 2>&1 | grep -v back | cut -d, -f1 | xargs >&2").stderr)
				b.ReportMetric(float64(size)/1e6/time.Since(began).Seconds(), "MB/s")
				s.run("ebb scan --all --count --timeout 1m").prints(fmt.Sprintln(rows))
			})
		}
	}
}
