package mvcc

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func item(n int) []byte { return fmt.Appendf(nil, "q%06d", n) }

// queue writes numbered keys, one timestamp to a batch, and surveys their deletions as a replica would.
type queue struct {
	*fixture
	now      int64
	surveyor Surveyor
}

// newQueue has a real node's sizes of dead spans.
func newQueue(f *fixture) *queue {
	f.engine.dead.least, f.engine.dead.leastStored = leastDead, leastStoredDead
	return &queue{fixture: f}
}

func (q *queue) write(from, to int, exists bool) {
	q.now++
	q.commit(func(b *Batch) {
		for n := from; n < to; n++ {
			if b.Write(User, item(n), q.now, Stored{Exists: exists}); !exists {
				q.surveyor.Note(item(n))
			}
		}
	})
}

func (q *queue) survey(every, budget int) {
	for q.surveyor.Due(every) {
		pass := q.surveyor.Begin()
		q.read(func(r *Reader) { q.must(r.Survey(&pass, budget)) })
		q.surveyor.End(pass)
	}
}

// scan returns the first live keys of a walk, page by page, and the work that they took.
func (f *fixture) scan(r *Reader, w Walk, limit int) (live []string, work int) {
	f.t.Helper()
	before := r.stepsLeft
	for w.Live = w.After == 0; ; {
		resume, err := r.Each(w, func(c *Cursor) bool {
			live = append(live, fmt.Sprint(string(c.Key()), "@", c.Newest().At))
			return len(live) < limit
		})
		if f.must(err); resume == nil || len(live) == limit {
			return live, before - r.stepsLeft
		}
		if w.Reverse {
			w.Spans = keys.Clip(w.Spans, &pb.Span{End: resume})
		} else {
			w.From = resume
		}
	}
}

// expect checks the first live key as of a time, and that at most so much work finds it.
func (q *queue) expect(what string, reverse bool, at int64, first, most int) {
	q.t.Helper()
	q.read(func(r *Reader) {
		live, work := q.scan(r, Walk{Spans: everything, UpTo: at, Reverse: reverse, Budget: 1000}, 1)
		if len(live) != 1 || live[0][:7] != string(item(first)) || work > most {
			q.t.Errorf("%s: %d steps found %v, want item %d in %d", what, work, live, first, most)
		}
	})
}

func TestAQueuesHeadCostsTheSameAfterManyDeletes(t *testing.T) {
	const items, page = 20_000, 100
	for _, reverse := range []bool{false, true} {
		q := newQueue(newFixture(t))
		q.write(0, items, true)
		place := func(n int) int {
			if reverse {
				return items - 1 - n
			}
			return n
		}
		for head := page; head < items; head += page {
			from := min(place(head-page), place(head-1))
			q.write(from, from+page, false)
			q.expect("the head", reverse, latest, place(head), 3*page+100)
			q.expect("a moment ago", reverse, q.now-1, place(head-page), 6*page+100)
		}
		q.must(q.engine.Flush())
		newQueue(q.crashed()).expect("after a crash", reverse, latest, place(items-page), 12*page)
	}
}

func TestNoReaderIsTheFirstToWalkSurveyedDeletions(t *testing.T) {
	const items = 30_000
	for name, order := range map[string]func(n int) int{
		"ascending": func(n int) int { return n }, "descending": func(n int) int { return items/10 - 1 - n },
		"scattered": func(n int) int { return n * 1237 % (items / 10) },
	} {
		q := newQueue(newFixture(t))
		q.write(0, items+1, true)
		for n := range items / 10 {
			q.write(10*order(n), 10*order(n)+10, false)
			q.survey(300, 500)
		}
		q.expect(name, false, latest, items, items/10)
	}
}

func TestScatteredDeletionsPayForTheirSurvey(t *testing.T) {
	q := newQueue(newFixture(t))
	q.write(0, 30_000, true)
	q.write(5, 6, false)
	q.write(29_000, 29_001, false)
	if q.survey(2, 100); bytes.Compare(q.surveyor.pass.from, item(20)) > 0 {
		t.Errorf("two deletions had the survey go as far as %s", q.surveyor.pass.from)
	}
}

func TestRefillingADeadSpanKeepsTheRestAndLeavesNoCrumbs(t *testing.T) {
	const items = 20_000
	q := newQueue(newFixture(t))
	q.write(0, items, false)
	q.write(items, items+1, true)
	q.survey(1, math.MaxInt32)
	for n := range 3000 {
		q.write(n, n+1, true)
	}
	q.read(func(r *Reader) {
		if live, work := q.scan(r, Walk{Spans: everything, UpTo: latest, Budget: 1000}, items); len(live) != 3001 || work > 3500 {
			t.Errorf("%d steps found %d keys", work, len(live))
		}
	})
}

func TestDeletedKeysDoNotCountAgainstASpanDelete(t *testing.T) {
	q := newQueue(newFixture(t))
	q.write(0, 10_000, false)
	q.write(10_000, 10_010, true)
	q.read(func(r *Reader) {
		r.LimitSteps(100)
		if live, err := r.LiveKeys(keys.All(), 10); len(live) != 10 || err != nil {
			t.Errorf("found %d keys: %v", len(live), err)
		}
	})
	q.expect("the next reader", false, latest, 10_000, 100)
}

func TestDeadSpansStayWithinTheirMemory(t *testing.T) {
	q := newQueue(newFixture(t))
	q.engine.dead.limit = 4 << 10
	q.write(0, 5000, false)
	for n := 5000; n < 20_000; n += 20 {
		q.write(n, n+1, true)
		q.write(n+1, n+20, false)
	}
	if q.survey(1, 1000); q.engine.dead.bytes > 4<<10 {
		t.Errorf("they take %d bytes", q.engine.dead.bytes)
	}
	q.expect("the largest", false, latest, 5000, 100)
}

// deadWorld writes, reads, collects, rewinds, installs snapshots and crashes at random. Its readers are often old ones.
type deadWorld struct {
	*queue
	*rand.Rand
	readers []*Reader
}

const worldKeys = 60

func TestDeadSpansChangeNoAnswer(t *testing.T) {
	var skipped atomic.Int64
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(16) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				w := &deadWorld{queue: &queue{fixture: newFixture(t), now: 1}, Rand: rand.New(rand.NewPCG(seed, 1))}
				for step := 0; step < 300 && !t.Failed(); step++ {
					skipped.Add(int64(w.step()))
					if w.checkSpans(); t.Failed() {
						t.Errorf("at step %d", step)
					}
				}
				w.closeReaders()
			})
		}
	})
	if skipped.Load() < 1000 {
		t.Errorf("only %d steps were skipped", skipped.Load())
	}
}

func (w *deadWorld) closeReaders() {
	for _, r := range w.readers {
		w.must(r.Close())
	}
	w.readers = nil
}

func (w *deadWorld) some() (from, to int) {
	from = w.IntN(worldKeys)
	return from, from + 1 + w.IntN([]int{1, 5, worldKeys}[w.IntN(3)])
}

func (w *deadWorld) span() *pb.Span {
	from, to := w.some()
	return []*pb.Span{{Start: item(from), End: item(to)}, {Start: item(from)}, {End: keys.Next(item(to))}, {}}[w.IntN(4)]
}

func (w *deadWorld) time(r *View) int64 { return max(w.now-w.Int64N(1<<w.IntN(6)), r.Threshold, 1) }

// step returns the work that dead spans have saved.
func (w *deadWorld) step() (saved int) {
	switch roll := w.IntN(100); {
	case roll < 30:
		from, to := w.some()
		if exists := w.IntN(2) == 0; exists && w.IntN(5) > 0 {
			w.write(from, from+1, true)
		} else {
			w.write(from, to, exists)
		}
	case roll < 60:
		r, err := w.engine.NewReader(w.view)
		w.must(err)
		w.readers = append(w.readers, r)
		if w.IntN(3) == 0 {
			break
		}
		fallthrough
	case roll < 78 && len(w.readers) > 0:
		last := len(w.readers) - 1
		defer func() { w.must(w.readers[last].Close()); w.readers = w.readers[:last] }()
		return w.compare(w.readers[last])
	case roll < 82:
		w.survey(1, 1+w.IntN(50))
	case roll < 86:
		to := w.time(&w.view)
		w.now++
		w.view.Markers = append(slices.Clip(w.view.Markers), &pb.Marker{Spans: []*pb.Span{w.span()}, At: w.now, To: to})
	case roll < 92:
		w.throughSettling(func() {})
	case roll < 94:
		w.view.Threshold = w.time(&w.view)
		w.collect(0, w.view.Threshold, 20, func() {})
	case roll < 96:
		w.must(w.engine.Flush())
	case roll < 98:
		w.install()
	default:
		w.closeReaders()
		view := w.view
		w.fixture = w.crashed()
		w.view = view
	}
	return 0
}

// compare walks with the reader's dead spans and without.
func (w *deadWorld) compare(r *Reader) (saved int) {
	walk := Walk{Spans: keys.Normalize([]*pb.Span{w.span(), w.span()}), UpTo: latest, Reverse: w.IntN(2) == 0, Budget: 1 << w.IntN(10)}
	if w.IntN(2) == 0 {
		walk.UpTo = w.time(&r.view)
	}
	if w.IntN(4) == 0 {
		walk.After = w.time(&r.view)
	}
	limit := 1 << w.IntN(8)
	got, work := w.scan(r, walk, limit)
	r.dead, r.deadIndex = nil, new(deadIndex)
	want, plainWork := w.scan(r, walk, limit)
	if !slices.Equal(got, want) {
		w.t.Errorf("%+v\n got %v\nwant %v", walk, got, want)
	}
	return max(plainWork-work, 0)
}

// install replaces a span by a snapshot, which is now and then large enough to be ingested.
func (w *deadWorld) install() {
	sender, span := &queue{fixture: openFixture(w.t, vfs.NewMem()), now: w.now}, w.span()
	for range 4 {
		from, to := w.some()
		sender.write(from, to, w.IntN(2) == 0)
	}
	if w.now = sender.now + 1; w.IntN(4) == 0 {
		sender.put(string(keys.Next(span.Start)), w.now, string(make([]byte, smallSnapshot)), "")
	}
	out, err := sender.engine.NewOutgoing(2, User, span)
	w.must(err)
	data, _, err := out.Next(math.MaxInt32)
	w.must(err)
	in, err := w.engine.NewIncoming(2, User, span)
	w.must(err)
	w.must(in.Add(data))
	_, err = in.Commit(span)
	w.must(err)
}

// checkSpans compares every dead span with what is stored.
func (w *deadWorld) checkSpans() {
	r, err := w.engine.NewReader(View{})
	w.must(err)
	defer r.Close()
	dead := r.dead
	if r.dead = nil; dead == nil {
		return
	}
	var end []byte
	for d := range dead.touching(nil, nil, false) {
		if bytes.Compare(d.start, end) < 0 {
			w.t.Errorf("%s overlaps the dead span before it", keys.Format(d.span()))
		}
		end = d.end
		_, err := r.Each(Walk{Spans: []*pb.Span{d.span()}, UpTo: latest, Budget: math.MaxInt32}, func(c *Cursor) bool {
			if v := c.Newest(); v.At > d.latest || c.Load(v).Exists {
				w.t.Errorf("%s is dead since %d, but has %q at %d", keys.Format(d.span()), d.latest, c.Key(), v.At)
			}
			return true
		})
		w.must(err)
	}
}

// A walk of the past skips blocks of later versions, so the gap between two dead spans may look empty to it.
func TestASievedWalkFindsNoDeadSpan(t *testing.T) {
	q := newQueue(newFixture(t))
	q.write(0, 100, true)
	q.write(100, 200, false)
	q.write(300, 400, false)
	q.must(q.engine.Flush())
	then := q.now
	q.write(0, 100, true)
	q.write(250, 251, true)
	q.must(q.engine.Flush())
	q.survey(1, 1000)
	q.read(func(r *Reader) { q.scan(r, Walk{Spans: everything, UpTo: then, Budget: 1000}, 1000) })
	q.view.Span = &pb.Span{Start: item(100)}
	q.expect("the key in the gap", false, latest, 250, 100)
}

func TestValuesDoNotCountAgainstASpanDelete(t *testing.T) {
	f := newFixture(t)
	f.fill("k", 100, 1, 64<<10)
	f.read(func(r *Reader) {
		r.LimitSteps(500)
		if live, err := r.LiveKeys(keys.All(), 100); len(live) != 100 || err != nil {
			t.Errorf("found %d keys: %v", len(live), err)
		}
	})
}

// LiveKeys collects what EachLive visits.
func (r *Reader) LiveKeys(span *pb.Span, limit int) (live [][]byte, err error) {
	err = r.EachLive(span, limit, func(key []byte) { live = append(live, []byte(string(key))) })
	return live, err
}
