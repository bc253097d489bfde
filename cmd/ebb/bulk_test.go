//go:build integration

package main

import (
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// generated is a snapshot of that many rows in scattered order, with 32-byte keys and 256-byte values.
// A tenth of the keys and half of the values are binary.
type generated int

func (generated) At() client.Timestamp { return 1 }

func (n generated) All() iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		random := rand.NewChaCha8([32]byte{})
		for i := range int(n) {
			key, value := fmt.Appendf(nil, "invoice/%02d/%021d", random.Uint64()%100, i), make([]byte, 256)
			if i%10 == 0 {
				key = append(key[:28], 0xff, byte(i>>16), byte(i>>8), byte(i))
			}
			_, _ = random.Read(value)
			for j := 0; i%2 == 0 && j < len(value); j++ {
				value[j] = ' ' + value[j]%95
			}
			if !yield(client.Row{Key: key, Value: value}, nil) {
				return
			}
		}
	}
}

func (s *shell) writeRows(name string, n int) {
	s.t.Helper()
	f, err := os.Create(filepath.Join(s.dir, name))
	if err == nil {
		err = errors.Join(bulk.Export(f, bulk.FormatOf(name), generated(n), new(atomic.Int64)), f.Sync(), f.Close())
	}
	if err != nil {
		s.t.Fatal(err)
	}
}

// holds checks that the cluster has exactly the rows of an export, by their number and checksum.
func (s *shell) holds(name string) {
	s.t.Helper()
	const seal = "tail -1 | grep -o 'end: .*checksum [0-9a-f]*'"
	s.run("ebb export --all | %s", seal).prints(s.run("<%s %s", name, seal).stdout)
}

func TestImportAndExport(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "invoice/30", "invoice/60")
	s.writeRows("in.jsonl", 5000)
	imported := s.run("ebb import in.jsonl").says("5,000 rows")
	s.holds("in.jsonl")
	full := s.now()
	s.run("%s --yes", imported.suggested("ebb rewind"))
	s.run("ebb scan --all --count").prints("0\n")

	s.run("ebb export --prefix invoice/ --as-of %s -o out.csv --json", full).has("count", "5000").has("at", full)
	s.exits(2, "head -n 4000 out.csv > cut.csv; ebb import cut.csv").says("cut off", "Nothing was written")
	s.exits(2, "sed '3000s/^[^,]*,[^,]*,[^,]*/,,/' out.csv | ebb import").says("line 3000", "Nothing was written")
	s.run("ebb scan --all --count").prints("0\n")
	s.run("cat out.csv | ebb import --tag again --json").has("count", "5000").has("tag", "again")
	s.holds("in.jsonl")

	s.write("sheet.csv", "\ufeffID;Name;Total\r\nk;Ada;1,5\r\nk;Ada;=2\r\n")
	s.run("ebb import sheet.csv --key-column id --value-column total --allow-repeats").says(`leaving out the column "name"`)
	s.run("ebb get k").prints("=2\n")
	s.run("ebb export --key k --format csv").says("\nk,'=2,")
}

func TestFailedImportSaysWhatItWrote(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put big/0 old")
	var file strings.Builder
	for i := range 40 {
		fmt.Fprintf(&file, `{"key":"big/%d","value":%q}`+"\n", i, strings.Repeat("v", 1<<20))
	}
	s.write("in.jsonl", file.String()+"oops\n")
	failed := s.exits(7, "cat in.jsonl | ebb import --timeout 1m").says("line 41", "The 32 rows up to line 32 were written")
	s.run("ebb scan --all --count").prints("32\n")
	s.run("%s --no-counters --yes", failed.suggested("ebb rewind"))
	s.run("ebb scan --all").prints("big/0\told\n")
}

// Pipes hold each command at a known point, so that the leader dies in the middle of its work.
func TestLeaderDiesDuringImportAndExport(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	s.writeRows("in.jsonl", 200_000)
	s.run("mkfifo gate")
	index := nodeIndex(s, cluster)
	interrupt := func(line string) (killed int) {
		s.eventually("ebb status --check")
		killed = index[s.run("ebb ranges --key invoice/ --json").field("leader")]
		running := s.onTerminal("bash -o pipefail -c '%s'", line).answer("halfway", "")
		cluster.Kill(killed)
		s.run("echo > gate")
		running.exits(0).says("200,000 rows")
		return killed
	}
	const halfway = "echo halfway >&2; read < gate"
	killed := interrupt("(head -n 110000 in.jsonl; " + halfway + "; tail -n +110001 in.jsonl) | ebb import --timeout 1m")
	s.holds("in.jsonl")
	if err := cluster.Restart(killed); err != nil {
		t.Fatal(err)
	}
	s.eventually("ebb nodes --json | grep -c '\"live\":true' | grep 3")
	interrupt("ebb export --all --timeout 1m | (head -c 1000000; " + halfway + "; cat) > out.jsonl")
	s.run("ebb import --dry-run out.jsonl")
	s.holds("out.jsonl")
}

// BenchmarkRoundTrip imports three million keys into a new three-node cluster, exports them, and
// checks that they are the same. Run it with -benchtime 1x.
func BenchmarkRoundTrip(b *testing.B) {
	const rows = 3_000_000
	for _, name := range []string{"rows.jsonl", "rows.csv"} {
		b.Run(name, func(b *testing.B) {
			s, _ := startCluster(b)
			s.writeRows(name, rows)
			measure := func(unit, line string) {
				start := time.Now()
				s.run("%s", line)
				b.ReportMetric(rows/time.Since(start).Seconds(), unit)
			}
			measure("imported/s", "ebb import "+name)
			measure("exported/s", "ebb export --all -o out-"+name)
			measure("scanned/s", "ebb scan --all --json > /dev/null")
			s.run("ebb import --dry-run out-%s", name).says("3,000,000 rows")
			s.holds(name)
		})
	}
}
