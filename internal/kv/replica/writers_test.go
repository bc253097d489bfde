package replica

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestASummaryNeverHidesAWrite(t *testing.T) {
	t.Parallel()
	type write struct {
		tag, user string
		at        int64
	}
	spared := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		tags, step := 1+random.IntN(3*maxWriters), 1+random.Int64N(quietWriter/4)
		tag := func() string { return strconv.Itoa(random.IntN(tags)) }
		user := func() string { return strconv.Itoa(random.IntN(2)) }
		var s writers
		var all []write
		for now := 3 * step; len(all) < 200; now += step {
			w := write{tag(), user(), now - random.Int64N(3*step)}
			all = append(all, w)
			s.note(w.tag, w.user, w.at)

			f := &pb.Filter{Tags: []string{tag()}, Users: []string{user()}[:random.IntN(2)], Until: random.Int64N(2) * random.Int64N(now)}
			after := now - random.Int64N(min(now, 40*step))
			chooses := slices.ContainsFunc(all, func(w write) bool { return w.at > after && f.Matches(w.tag, w.user, w.at) })
			if !s.mayChoose(f, after) {
				if spared++; chooses {
					t.Fatalf("seed %d: %v chooses a write after %d, which the summary hides", seed, f, after)
				}
			}
		}
		if len(s.list) > maxWriters {
			t.Fatalf("seed %d: the summary has %d writers", seed, len(s.list))
		}
	}
	if spared < 1000 {
		t.Errorf("only %d questions were spared a reading", spared)
	}
}
