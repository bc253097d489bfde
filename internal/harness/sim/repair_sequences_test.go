package sim

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/harness/tier"
)

var (
	sequenceSteps = flag.Int("sequence-steps", 0, "try every sequence of this many repairs, in place of the usual number")
	sequenceWalks = flag.Int("sequence-walks", 0, "draw this many long sequences of repairs, in place of the usual number")
)

// Each sequence has keys of its own. Its two bad transactions share a document, so one transaction of a fix reverts both:
//
//	put a, put b, add 1 to the balance
//	put b, add 10 to the balance
//
// The oracle is the balance. Each of its last two digits is 6 while its add counts and 5 while it does not, and never anything else.
const soundBalance = 555

// sequence is some repairs of that damage.
type sequence struct {
	*office
	prefix string
	before client.Timestamp
	// moments has a time from before each step. jobs has each step's job, if it made one.
	moments []client.Timestamp
	jobs    []client.Rewind
	story   []string
	// cut says that some step has treated only part of a transaction, and edited that a good writer has come, or steps have raced.
	cut, edited bool
}

// move is a step that an operator or a writer may take next. It has one of its last three fields.
type move struct {
	name   string
	cuts   bool
	rewind *client.RewindPlan
	fix    *client.FixPlan
	edit   string
}

func (o *office) newSequence() *sequence {
	o.serial++
	s := &sequence{office: o, prefix: fmt.Sprintf("s%06d/", o.serial)}
	put := func(name string, value sheet) client.Write { return putSheet(s.prefix+name, value) }
	o.commit("good", put("a", sheet{}), put("b", sheet{}), client.Put(s.key("balance"), fmt.Append(nil, soundBalance)))
	s.before = client.Timestamp(o.admin.now())
	o.commit("bad", put("a", sheet{F: 1}), put("b", sheet{F: 1}), client.Add(s.key("balance"), 1))
	o.commit("bad", put("b", sheet{F: 2}), client.Add(s.key("balance"), 10))
	return s
}

func (s *sequence) key(name string) []byte { return []byte(s.prefix + name) }

// spans returns some keys, or with no names none.
func (s *sequence) spans(names string) (spans []client.Span) {
	for name := range strings.FieldsSeq(names) {
		spans = append(spans, client.Key(s.key(name)))
	}
	return spans
}

// moves lists what may come next: the main kinds of step, or with more all of them.
func (s *sequence) moves(more bool) (moves []move) {
	all := []client.Span{client.Prefix([]byte(s.prefix))}
	fix := func(name string, tags []string, leave string) {
		moves = append(moves, move{name: fmt.Sprintf("fix %s, leaving [%s]", name, leave), cuts: leave != "",
			fix: &client.FixPlan{Spans: all, Leave: s.spans(leave), To: s.before, Filter: client.Filter{Tags: tags}, Revert: &client.Revert{}}})
	}
	rewind := func(name string, tags []string, leave string, dependents client.Dependents) {
		moves = append(moves, move{name: fmt.Sprintf("rewind %s, leaving [%s], %v", name, leave, dependents), cuts: leave != "" || dependents == client.CutTransactions,
			rewind: &client.RewindPlan{Spans: all, Leave: s.spans(leave), To: s.before, Filter: client.Filter{Tags: tags}, Dependents: dependents}})
	}
	repairs := func(name string, tags ...string) {
		fix(name, tags, "")
		rewind(name, tags, "a b", client.KeepDependents)
		if name == "bad" || more {
			rewind(name, tags, "", client.KeepDependents)
			rewind(name, tags, "", client.CutTransactions)
			rewind(name, tags, "", client.UndoDependents)
		}
		if more {
			fix(name, tags, "a")
			fix(name, tags, "b")
			rewind(name, tags, "b", client.KeepDependents)
			rewind(name, tags, "balance", client.KeepDependents)
			rewind(name, tags, "a b", client.UndoDependents)
		}
	}
	plain := func(name string, to client.Timestamp, keys string) {
		plan := &client.RewindPlan{Spans: s.spans(keys), To: to}
		if keys == "" {
			plan.Spans = all
		}
		moves = append(moves, move{name: fmt.Sprintf("rewind [%s] to before %s", keys, name), cuts: keys != "", rewind: plan})
	}
	repairs("bad", "bad")
	for i, job := range s.jobs {
		name := fmt.Sprint("step ", i+1)
		if job.ID == 0 {
			continue
		}
		moves = append(moves, move{name: "undo " + name, rewind: &client.RewindPlan{Undo: job.ID}})
		if job.Fix != nil {
			repairs(name, job.Tag())
			plain(name, s.moments[i], "a b")
		}
		if !more {
			continue
		}
		moves = append(moves, move{name: "undo " + name + ", cutting", cuts: true, rewind: &client.RewindPlan{Undo: job.ID, Dependents: client.CutTransactions}})
		for _, keys := range []string{"", "a b", "balance"} {
			plain(name, s.moments[i], keys)
		}
		if job.Fix != nil {
			repairs("bad and "+name, "bad", job.Tag())
		}
	}
	if more {
		plain("the damage", s.before, "")
		plain("the damage", s.before, "a b")
		plain("the damage", s.before, "balance")
		for _, name := range []string{"a", "b"} {
			moves = append(moves, move{name: "edit " + name, edit: s.prefix + name})
		}
	}
	return moves
}

// take makes a move and judges the result. It reports whether anything changed.
func (s *sequence) take(m move) (changed bool) {
	ctx, cancel := s.admin.process.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	db, moment := s.admin.client, client.Timestamp(s.admin.now())
	step := len(s.jobs)
	s.story, s.jobs, s.moments = append(s.story, m.name), append(s.jobs, client.Rewind{}), append(s.moments, moment)
	var job client.Rewind
	var err error
	switch {
	case m.fix != nil:
		job, err = db.Fixes().Run(ctx, *m.fix)
	case m.rewind != nil:
		job, err = db.Rewind(ctx, *m.rewind)
	default:
		s.edited = true
		_, err = db.Update(ctx, [][]byte{[]byte(m.edit)}, func(read []client.Version) ([]client.Write, error) {
			value, err := sheetOf(read[0].Value)
			value.G++
			return []client.Write{putSheet(m.edit, value)}, err
		})
	}
	refused := errors.Is(err, client.ErrRefused)
	undoesLast := m.rewind != nil && m.rewind.Undo != 0 && m.rewind.Undo == s.jobs[step-1].ID
	switch {
	case refused && (!s.cut && !m.cuts || undoesLast && !s.edited || strings.Contains(err.Error(), "twice")):
		s.fail("repairs", "%q: the last is needlessly refused: %v", s.story, err)
	case refused, errors.Is(err, client.ErrNotFound):
		job = client.Rewind{}
	case err != nil:
		s.fail("repairs", "%q: %v", s.story, err)
	}
	s.cut, s.jobs[step] = s.cut || m.cuts && err == nil, job
	rows, err := db.Scan(ctx, []client.Span{client.Prefix([]byte(s.prefix))}, client.ScanOptions{}).Collect()
	if err != nil || len(rows) != 3 || !slices.Contains([]string{"555", "556", "565", "566"}, string(rows[2].Value)) {
		s.fail("repairs", "%q: the balance is %s (%v)", s.story, rows[len(rows)-1].Value, err)
	}
	return slices.ContainsFunc(rows, func(row client.Row) bool { return row.At > moment })
}

// race makes two moves at about the same time. Either may then be refused for the other's sake.
func (s *sequence) race(first, second move) {
	s.cut, s.edited, second.name = s.cut || first.cuts || second.cuts, true, second.name+", meanwhile"
	both := sched.NewGroup(s.driver)
	both.Go(func() { s.take(first) })
	s.driver.Sleep(s.world.Between(0, 40*time.Millisecond))
	s.take(second)
	both.Wait()
}

// playSequences calls next until it returns false. It starts a new cluster now and then, since each job reads the records of those before.
func playSequences(t *testing.T, seed uint64, next func(*sequence) bool) {
	const perCluster = 12
	for more := true; more; seed += 1 << 20 {
		w, s := world.New(seed), calm(1)
		s.settings.Retention = time.Hour
		o := &office{cluster: newCluster(w, Options{Seed: seed}, s)}
		if err := w.Run(o.driver, maxEvents, func() {
			o.found()
			for n := 0; n < perCluster && more; n++ {
				more = next(o.newSequence())
			}
			o.shutDown()
		}); err != nil {
			t.Fatal(err)
		}
	}
}

// It does not go on from a step that changed nothing.
func TestNoShortSequenceOfRepairsCountsAnAddTwice(t *testing.T) {
	t.Parallel()
	steps := tier.Size(4, 5)
	if testing.Short() {
		steps = 4
	}
	steps = cmp.Or(*sequenceSteps, steps)
	for first := range new(sequence).moves(false) {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			t.Parallel()
			// path has the choice at each step, and widths how many there were.
			path, tried := []int{first}, 0
			playSequences(t, uint64(first), func(s *sequence) bool {
				var widths []int
				for goesOn := true; goesOn && len(widths) < steps; {
					moves := s.moves(false)
					if widths = append(widths, len(moves)); len(path) < len(widths) {
						path = append(path, 0)
					}
					goesOn = s.take(moves[path[len(widths)-1]])
				}
				tried++
				for path = path[:len(widths)]; len(path) > 1; path = path[:len(path)-1] {
					if path[len(path)-1]++; path[len(path)-1] < widths[len(path)-1] {
						return true
					}
				}
				return false
			})
			t.Logf("%d sequences", tried)
		})
	}
}

func TestNoLongSequenceOfRepairsCountsAnAddTwice(t *testing.T) {
	t.Parallel()
	const shares, steps = 4, 16
	for n := range uint64(shares) {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			left := cmp.Or(*sequenceWalks, int(share(tier.Size[uint64](40, 160)))) / shares
			playSequences(t, n, func(s *sequence) bool {
				// Undos and fixes make the states that matter, so half of the steps are of the main kinds.
				draw := func() move { return pick(s.world, s.moves(s.world.OneIn(2))...) }
				for range steps {
					if s.world.OneIn(4) {
						s.race(draw(), draw())
					} else {
						s.take(draw())
					}
				}
				left--
				return left > 0
			})
		})
	}
}

// The second fix has staged its opposite add by then.
func TestFixSeesARewindThatCutsAnEarlierFixAfterItHasBegun(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		o.commit("bad", putSheet("c0", sheet{F: 1}), client.Add([]byte("h0"), 7))
		first := o.awaitFix(o.startFix(o.revertOf("bad")).ID)
		rewind := func(plan client.RewindPlan) {
			o.must("a rewind", func(ctx context.Context, c *client.Client) error {
				_, err := c.Rewind(ctx, plan)
				return err
			})
		}
		rewind(client.RewindPlan{Undo: first.ID})
		job := o.beforeFixCommits(o.revertOf("bad"), func() { rewind(client.RewindPlan{Spans: []client.Span{client.Key([]byte("h0"))}, To: first.At}) })
		o.expect(job, 0, client.EarlierFix, map[string]string{"h0": "0"})
	})
}
