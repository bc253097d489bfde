package mvcc

import (
	"math"
	"strconv"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

var badOnes = &pb.Rule{Filter: &pb.Filter{Tags: []string{"bad"}}}

// account writes to one key from time 2 on, and indexes that. Each tenth timestamp also has a put of a neighbour.
type account struct {
	*fixture
	index    *ChangeIndex
	now, sum int64
}

func newAccount(t *testing.T, notesAdds bool) *account {
	a := &account{fixture: newFixture(t), now: 1}
	var err error
	a.index, err = OpenChangeIndex(2, nil, 0, 0)
	a.must(err)
	a.index.NotesAdds = notesAdds
	return a
}

func (a *account) write(b *Batch, key string, v Stored) {
	v.Exists, v.Count = true, 1
	b.Write(User, []byte(key), a.now, v)
	a.index.Add([]byte(key), a.now, &v)
}

func (a *account) set(tag string, n int64) {
	a.now, a.sum = a.now+1, n
	a.commit(func(b *Batch) { a.write(b, "k", Stored{Tag: tag, Value: strconv.AppendInt(nil, n, 10)}) })
}

func (a *account) add(tag string, times int, amount int64) {
	a.commit(func(b *Batch) {
		for range times {
			a.now, a.sum = a.now+1, a.sum+amount
			a.write(b, "k", Stored{Tag: tag, Added: true, Amount: amount, Value: strconv.AppendInt(nil, a.sum, 10)})
			if a.now%10 == 0 {
				a.write(b, pickNeighbour(a.now), Stored{Tag: "good"})
			}
			if a.index.TailBytes() > 32<<10 {
				a.index.Seal(b, a.now, 32<<10)
			}
		}
	})
}

func pickNeighbour(at int64) string { return []string{"j", "l"}[at/10%2] }

// repaired returns what the key holds without its bad writes, its chain's length, and the steps that it took to read.
func (a *account) repaired() (value chain.Value, links, steps int) {
	a.view.ChangeIndex = *a.index
	a.read(func(r *Reader) {
		a.must(r.Visit([]byte("k"), func(h *History) {
			c := h.Abridged(2, a.now, ConcernOf(2, badOnes))
			c.Assign(2, badOnes)
			c.Decide(badOnes, nil)
			value, links = c.Replay(2), len(c.Writes)
		}))
		steps = r.KeySteps()
	})
	return value, links, steps
}

// The index of an earlier release has no notes. The adds are then stepped through, but still not held.
func TestLaterAddsCostNeitherMemoryNorSteps(t *testing.T) {
	const later = 100_000
	for _, notesAdds := range []bool{true, false} {
		a := newAccount(t, notesAdds)
		a.set("good", 1000)
		a.add("bad", 10, 7)
		a.add("good", later, 1)
		value, links, steps := a.repaired()
		if value.Number != 1000+later || links > 2*chain.Short || notesAdds != (steps < later/20) {
			t.Errorf("with notes %t, the key would hold %d, by %d links read in %d steps", notesAdds, value.Number, links, steps)
		}
	}
}

func TestAddsThatCouldOverflowAreNotSummed(t *testing.T) {
	a := newAccount(t, true)
	a.set("good", math.MaxInt64-5)
	a.set("bad", 0)
	a.add("good", 1, 10)
	a.add("good", 1, -10)
	a.add("good", 2*chain.Short, 0)
	if _, links, _ := a.repaired(); links != 2*chain.Short+3 {
		t.Errorf("the chain has %d links, so a planner would not see the add that overflows", links)
	}
}
