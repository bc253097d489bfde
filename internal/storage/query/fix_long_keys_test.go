package query_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// edit saves a document several times, changing a field or two of it each time. Now and then it writes something else.
func (l *ledger) edit() {
	key, tag, usual := pick(l.world, l.names[:3]...), pick(l.world, "good", "good", "good", "other", "bad/1"), pick(l.world, "n", "n", "sum", "due", "rate")
	for n := pick(l.world, 1, 2, 12, 40); n > 0; n-- {
		l.now++
		fields := map[string]string{}
		for field := range strings.SplitSeq(strings.Trim(l.eager.Get(key, l.now).Value, "{}"), ",") {
			if name, value, ok := strings.Cut(field, ":"); ok {
				fields[strings.Trim(name, `"`)] = value
			}
		}
		fields[usual] = strconv.Itoa(l.IntN(4))
		if l.IntN(12) == 0 {
			fields[pick(l.world, "rate", "sum", "due", "note")] = pick(l.world, "", "1", "1.0", "2.25", `"3"`, "null")
		}
		var texts []string
		for _, name := range []string{"rate", "n", "sum", "due", "note"} {
			if fields[name] != "" {
				texts = append(texts, fmt.Sprintf("%q:%s", name, fields[name]))
			}
		}
		t := &eager.Txn{At: l.now, Tag: tag, User: pick(l.world, "u", "u", "v"), Writes: []eager.Write{{Key: key, Value: "{" + strings.Join(texts, ",") + "}"}}}
		if l.IntN(150) == 0 {
			t.Writes[0] = l.anyWrite(key)
		}
		if l.store(t, false); tag == "bad/1" && l.coin() {
			return
		}
	}
}

// readFix returns the keys that a fix concerns.
func (l *ledger) readFix(n *node, q *pb.FixQuery, at int64, limits query.Limits) (found []*pb.FixKey, unchanged uint64) {
	for _, r := range n.replicas {
		for spans := []*pb.Span{r.span}; len(spans) > 0; {
			l.read(n, r, r.markers, func(reader *mvcc.Reader) {
				page, err := query.Run(reader, &pb.Page{Spans: spans, At: at, Query: &pb.Page_Fix{Fix: q}}, limits)
				l.must(err)
				if earlier := page.FixEarlier; earlier != nil {
					page.FixKeys, page.FixUnchanged = earlier.FixKeys, earlier.FixUnchanged
				}
				if found, unchanged = append(found, page.FixKeys...), unchanged+page.FixUnchanged; !page.More {
					spans = nil
				}
				spans = keys.Clip(spans, &pb.Span{Start: page.Resume})
			})
		}
	}
	return found, unchanged
}

// The fresh reading judges every write one by one. The other sifts them, and goes on from its digests, at any of the rounds so far.
func TestFixGoesOnFromItsDigestsAsAFreshReadingWould(t *testing.T) {
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+2**seeds; seed++ {
		l := newLedger(t, seed, seen)
		l.busy, l.longChain, l.pinned, l.reverts = true, 2, l.now, true
		step := func() {
			switch roll := l.IntN(40); {
			case roll < 2:
				l.must(l.rewind(false))
			case roll < 3:
				l.fix()
			case roll < 4:
				l.revert()
			case roll < 10:
				l.idle()
			case roll < 18 || seed%4 == 0:
				l.transact()
			default:
				l.edit()
			}
		}
		for range 5 {
			step()
		}
		to := l.now
		for range pick(l.world, 4, 12) {
			step()
		}
		q := &pb.FixQuery{Fix: &pb.Fix{Job: 5000, At: l.now}, To: to, Values: true, Again: true, Rule: &pb.Rule{
			Filter: pick(l.world, &pb.Filter{Tags: []string{"bad/1"}}, &pb.Filter{TagPrefixes: []string{"bad/"}}, nil), Dependents: pick(l.world, pb.Rule_KEEP, pb.Rule_CUT),
		}}
		q.Fix.Source = &pb.Fix_Revert{Revert: &pb.FixRevert{
			Fields: pick(l.world, nil, nil, []string{"rate"}, []string{"rate", "value"}), Additive: pick(l.world, nil, []string{"sum", "due"}, []string{"sum", "due", "value"}),
		}}
		if seed%5 == 0 {
			q.Fix.Source = &pb.Fix_Set{Set: &pb.FixSet{Where: "true", Assignments: []string{"rate=3"}}}
		}
		digests, rounds := query.NewDigests(pick[int64](l.world, 1<<30, 1<<30, 1<<19)), []int64(nil)
		for range 25 {
			rounds = append(rounds, l.now)
			for _, at := range []int64{l.now, pick(l.world, rounds...)} {
				q.First = pick(l.world, 0, 0, to+1+l.Int64N(q.Fix.At-to+1))
				want, wantUnchanged := l.readFix(l.nodes[0], q, at, query.Limits{Bytes: 1 << 20, Work: 1 << 20, LongChain: 1 << 20})
				asked, pageAt := q.CloneVT(), at
				if l.IntN(3) == 0 { // beside a later page, which gives no values for it
					asked.Earlier, pageAt = at, l.now
					for _, k := range want {
						k.Value = nil
					}
				}
				limits := query.Limits{Bytes: pick(l.world, 60, 1<<20), Work: 1 << 20, LongChain: pick(l.world, 2, 2, 2, 256), Digests: digests}
				got, unchanged := l.readFix(pick(l.world, l.nodes[:]...), asked, pageAt, limits)
				if unchanged != wantUnchanged || !slices.EqualFunc(got, want, func(a, b *pb.FixKey) bool { return proto.Equal(a, b) }) {
					t.Fatalf("seed %d: as of %d, %v\ngives %v\nnot   %v", seed, at, q, got, want)
				}
				for _, k := range want {
					seen["a value"] += min(len(k.Value), 1)
					seen["a later writer"] += len(k.LaterWriters)
					seen[k.Claims[0].Why.GetReason().String()]++
				}
			}
			step()
		}
		l.close()
	}
	for _, name := range []string{"a value", "a later writer", "OVERWRITTEN", "EARLIER_FIX"} {
		if seen[name] == 0 && *seeds >= 40 {
			t.Errorf("no seed had %s", name)
		}
	}
}

// laterRoundsAreCheap saves a key with some bad writes and many good ones, and reads it as a fix's rounds do.
func laterRoundsAreCheap(t *testing.T, fix *pb.Fix, bad int) error {
	const saves, budget = 5000, 1000
	w := newWorld(t, 1, noFault)
	defer w.close()
	n, digests := w.nodes[0], query.NewDigests(256<<20)
	save := func(key, tag string, rate, times int) {
		w.commit(n, func(b *mvcc.Batch) {
			for range times {
				w.now++
				b.Write(mvcc.User, []byte(key), w.now, mvcc.Stored{Exists: true, Value: fmt.Appendf(nil, `{"rate":%d,"n":%d}`, rate, w.now), Tag: tag, Alone: true, Count: 1})
			}
		})
	}
	save("k", "old", 1, 1)
	save("next", "old", 1, 1)
	q := &pb.FixQuery{Fix: fix, To: w.now, Values: true, Again: true, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"bad"}}}}
	save("k", "bad", 9, bad)
	save("k", "good", 9, saves)
	fix.Job, fix.At = 1, w.now
	save("k", "good", 9, saves)
	// A page ends before the next key if the first has used up its budget.
	isCheap := func(at int64) (cheap bool) {
		w.read(n, n.replicas[0], nil, func(reader *mvcc.Reader) {
			page, err := query.Run(reader, &pb.Page{Spans: []*pb.Span{keys.All()}, At: at, Query: &pb.Page_Fix{Fix: q}}, query.Limits{Bytes: 1 << 20, Work: budget, LongChain: 16, Digests: digests})
			if w.must(err); len(page.FixKeys) != 1 || !strings.HasPrefix(string(page.FixKeys[0].Value), `{"rate":1,`) {
				t.Fatalf("it gives %v", page.FixKeys)
			}
			cheap = !page.More
		})
		return cheap
	}
	if isCheap(w.now) {
		t.Fatal("the first reading did not use up the budget")
	}
	for range 3 {
		since := w.now
		if save("k", "good", 9, 30); !isCheap(w.now) || !isCheap(since) {
			return fmt.Errorf("a later round took over %d steps", budget)
		}
	}
	return nil
}

func revertOfAmounts() *pb.Fix {
	return &pb.Fix{Source: &pb.Fix_Revert{Revert: &pb.FixRevert{Additive: []string{"n"}}}}
}

// A round's work is that of the writes since the last, whatever lies beneath them.
func TestRoundOfAFixReadsOnlyTheNewVersions(t *testing.T) {
	for _, fix := range []*pb.Fix{revertOfAmounts(), {Source: &pb.Fix_Set{Set: &pb.FixSet{Where: "true", Assignments: []string{"rate=1"}}}}} {
		if err := laterRoundsAreCheap(t, fix, 1); err != nil {
			t.Errorf("%v: %v", fix, err)
		}
	}
}

func TestRoundOfARevertReadsEveryChosenWrite(t *testing.T) {
	knownbug.Shows(t, "a later round took", laterRoundsAreCheap(t, revertOfAmounts(), 5000))
}
