package route

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestGuessedCuts(t *testing.T) {
	for _, c := range [][]string{
		{"n/0100", "n/0180", "n/0330", "n/0480", "n/0630"},
		{"n/10", "n/50"}, // the next would be 125
		{"n/0a0", "n/0c0", "n/0fc", "n/138", "n/174"},
		{"\x01\x00", "\x01\x80", "\x02p", "\x03`", "\x04P"},
		{"", "0"},
	} {
		var got []string
		for cut := range guessCuts([]byte(c[0]), []byte(c[1])) {
			if got = append(got, string(cut)); len(got) == 3 {
				break
			}
		}
		if !slices.Equal(got, c[2:]) {
			t.Errorf("after %q and %q come %q, want %q", c[0], c[1], got, c[2:])
		}
	}
}

func TestCutsRiseWhateverTheKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	draw := func() (key []byte) {
		for range random.IntN(6) {
			key = append(key, "\x00/09afzAZ~\xff"[random.IntN(11)])
		}
		return key
	}
	for range 50_000 {
		from, to := draw(), draw()
		if bytes.Compare(from, to) >= 0 {
			continue
		}
		last, n := to, 0
		for cut := range guessCuts(from, to) {
			if bytes.Compare(cut, last) <= 0 || len(cut) > max(len(from), len(to)) {
				t.Fatalf("after %q and %q, %q follows %q", from, to, cut, last)
			}
			if last, n = cut, n+1; n == 20 {
				break
			}
		}
	}
}

// Time here is virtual, and is all in round trips.
func TestOneLargeRangeIsReadInParallel(t *testing.T) {
	const n, pageRows = 20_000, 100
	hash := func(i int) []byte { return new(sha256.Sum256(fmt.Append(nil, i)))[:] }
	for name, c := range map[string]struct {
		key     func(i int) []byte
		speedUp float64
	}{
		"decimal":  {func(i int) []byte { return fmt.Appendf(nil, "invoice/%09d/%02d", i/10, i%10) }, 8},
		"unpadded": {func(i int) []byte { return fmt.Appendf(nil, "user:%d:name", i) }, 8},
		"hex":      {func(i int) []byte { return fmt.Appendf(nil, "id/%x", hash(i)[:8]) }, 8},
		"binary":   {func(i int) []byte { return hash(i)[:8] }, 8},
		"counter":  {func(i int) []byte { return binary.BigEndian.AppendUint64(nil, uint64(i)) }, 8},
		// Each page ends a run of keys, so what it shows of their spacing is misleading.
		"clumps": {func(i int) []byte { return fmt.Appendf(nil, "%x/%06d", hash(i / 150)[:4], i%150) }, 3},
	} {
		run(t, 1, 1, func(f *fake) {
			f.pageRows = pageRows
			p := &pb.Page{Spans: []*pb.Span{keys.All()}, Query: rowsQuery(false)}
			for i := range n {
				p.At = f.write(c.key(i), nil)
			}
			timed := func(opts ReadOptions) time.Duration {
				began := f.w.Now()
				f.delivered = nil
				f.checkScan(p, opts)
				return f.w.Now() - began
			}
			speedUp := float64(timed(ReadOptions{Narrow: true})) / float64(timed(ReadOptions{}))
			pages := count(f, (*pb.Request).GetPage)
			t.Logf("%s: %.1f times as fast, in %d pages", name, speedUp, pages)
			f.require(speedUp >= c.speedUp && pages <= 2*n/pageRows, "%s: %.1f times as fast, in %d pages", name, speedUp, pages)
		})
	}
}
