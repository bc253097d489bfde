package replica

import (
	"bytes"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/eval"
	"github.com/ebbkv/ebb/internal/kv/timeline"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// The loop never reads storage for a transaction. One that reads a few keys is evaluated from the
// writes in flight and the cache, so writes to a hot key follow each other into the log without waiting.
//
// Any other is evaluated off the loop, against what has been applied, and that verdict stands if none
// of its keys has changed meanwhile. For a few keys the first such lookup holds nobody up: it fills
// the cache, and that is usually enough. Otherwise the request keeps its place in the queue, lets the
// writes in flight apply, and looks up with younger writers waiting behind it.

const (
	// fewKeys is the most that a transaction's part may read on the loop.
	fewKeys = 64
	// fewWrites is the most that a command in flight may have, and still be searched for a key.
	fewWrites = 256
)

// lookup is one read of storage for a waiting request.
type lookup struct {
	request *Request
	lead    *leadership
	done    bool
	// stale says that the request's keys may no longer hold what was read.
	stale bool
	// exclusive says that the request keeps its place in the queue meanwhile.
	exclusive bool

	// These are set off the loop.
	verdict eval.Verdict
	earlier *pb.TxnResult
	err     error
}

// lookups is a leader's way to what its keys hold, for one term.
type lookups struct {
	r *Replica
	// watched are the evaluations off the loop that a new command may outdate.
	watched []*lookup
}

// lookUp runs read off the loop, and has the request tried again afterwards. What read returns, if
// anything, runs on the loop first. The result is nil if the request has been refused instead.
func (ls *lookups) lookUp(q *Request, bulk bool, read func(*mvcc.Reader, *lookup) (then func())) *lookup {
	return ls.lookUpOnly(q, nil, bulk, read)
}

// lookUpOnly is lookUp for a read of the keys wanted, as in readerOf.
func (ls *lookups) lookUpOnly(q *Request, wanted func(key []byte) bool, bulk bool, read func(*mvcc.Reader, *lookup) (then func())) *lookup {
	reader, err := ls.r.readerOf(wanted)
	if err != nil {
		q.fail(err)
		return nil
	}
	l, host := &lookup{request: q, lead: ls.r.lead}, ls.r.env.Host
	accepted := host.Offload(getsUnless(bulk), func() {
		then := read(reader, l)
		reader.Close()
		host.Soon(func() {
			if l.err != nil && pb.AsError(l.err).Code == pb.Code_INTERNAL {
				host.Fatal(l.err) // and the request is sent elsewhere, as the replica stops
				return
			}
			if l.done = true; then != nil {
				then()
			}
			if ls.r.lead == l.lead {
				ls.r.conflicts.Changed()
				host.Wake(ls.r)
			}
		})
	})
	if !accepted {
		reader.Close()
		ls.r.refuseRead(q)
		return nil
	}
	return l
}

func (q *Request) await(l *lookup) (answered bool) {
	q.AwaitWork(l, l.exclusive)
	q.Why = "a read from its disk"
	q.Timeline.Correct(timeline.Storage)
	return false
}

// evaluate returns the verdict on a transaction's part that no lock stands in the way of. It is as of
// the end of the log, writes in flight included. If not ok, the request waits or has been answered.
func (ls *lookups) evaluate(q *Request, t *pb.Txn) (v eval.Verdict, ok, answered bool) {
	counters := ls.r.Counting.binding(t)
	toRaise := counters.Count(t)
	if t == nil || eval.IsBlind(t) && toRaise == 0 {
		return eval.Verdict{Holds: true, Then: eval.Effect{Writes: t.GetThen()}}, true, false
	}
	if err := ls.r.gaps.checkConditions(t); err != nil {
		return v, false, q.fail(err)
	}
	if q.lookup != nil && q.lookup.lead != ls.r.lead {
		q.lookup = nil
	}
	l, few := q.lookup, readsFewKeys(t) && toRaise <= fewKeys
	if l != nil && !l.done {
		return v, false, q.await(l)
	}
	if few {
		e := eval.Evaluator{Newest: ls.newest, Counters: counters}
		if v, err := e.Evaluate(t); err == nil {
			return v, true, false
		}
	}
	switch exclusive := l != nil || !few; {
	case l != nil && !l.stale && l.err != nil:
		return v, false, q.fail(ls.explain(t, l.err))
	case l != nil && !l.stale && slices.ContainsFunc(t.Conditions, ls.r.Eraser.falsifies):
		return eval.Verdict{Otherwise: l.verdict.Otherwise}, true, false
	case l != nil && !l.stale:
		return l.verdict, true, false
	case exclusive && ls.r.lead.changedInFlight(&q.Guard):
		q.AwaitWork(nil, true)
		return v, false, q.wait("a write in flight")
	default:
		if q.lookup = ls.evaluateStored(q, t, few); q.lookup == nil {
			return v, false, true
		}
		q.lookup.exclusive, q.lookup.stale = exclusive, ls.r.lead.changedInFlight(&q.Guard)
		ls.watched = append(ls.watched, q.lookup)
		return v, false, q.await(q.lookup)
	}
}

func (ls *lookups) evaluateStored(q *Request, t *pb.Txn, few bool) *lookup {
	listable, counters := ls.r.env.FoundBytes, ls.r.Counting.binding(t)
	var cached func(key []byte) bool
	if few {
		cached = q.Has
	}
	return ls.lookUpKeys(q, !few && hasSpans(t), cached, func(e *eval.Evaluator, l *lookup) {
		e.Reader.LimitSteps(eval.MaxSteps)
		if e.Listable, e.Counters = listable, counters; onlyCreates(t) && counters.Count(t) == 0 {
			e.Reader.ExpectAbsent()
		}
		l.verdict, l.err = e.Evaluate(t)
	})
}

// lookUpKeys is lookUp with an evaluator of what has been applied. If few is set, it reads only the keys
// for which that holds, and they go in the cache.
func (ls *lookups) lookUpKeys(q *Request, bulk bool, few func(key []byte) bool, read func(*eval.Evaluator, *lookup)) *lookup {
	cache, epoch, ticket := ls.r.env.Cache, ls.r.lead.cacheEpoch, ls.r.env.Cache.Ticket()
	return ls.lookUpOnly(q, few, bulk, func(reader *mvcc.Reader, l *lookup) func() {
		type found struct {
			key     []byte
			version *pb.Version
		}
		var fills []found
		size := 0
		e := eval.Evaluator{Reader: reader, Newest: func(key []byte) (*pb.Version, error) {
			v, err := reader.Get(key, math.MaxInt64)
			if size += len(v.GetValue()); few != nil && err == nil && size <= smallAnswer {
				fills = append(fills, found{key, v})
			}
			return v, err
		}}
		read(&e, l)
		return func() {
			for _, f := range fills {
				cache.Fill(ticket, epoch, f.key, f.version)
			}
		}
	})
}

// explain words a condition's TOO_OLD as a read's is worded.
func (ls *lookups) explain(t *pb.Txn, err error) error {
	for _, c := range t.GetConditions() {
		if pb.Is(err, pb.Code_TOO_OLD) && c.Target == pb.Condition_UNCHANGED_SINCE {
			if err := ls.r.checkThreshold(c.At, ls.r.thresholds(), []*pb.Span{keys.OfCondition(c)}); err != nil {
				return err
			}
		}
	}
	return err
}

// outdate tells the lookups of a command that is being logged.
func (ls *lookups) outdate(next *proposal) {
	for _, l := range ls.watched {
		l.stale = l.stale || next.changes(&l.request.Guard)
	}
}

// retireLookups stops watching those that have finished. Their requests have had their chance to use them.
func (ls *lookups) retireLookups() {
	ls.watched = slices.DeleteFunc(ls.watched, func(l *lookup) bool {
		if l.done {
			l.stale, l.verdict = true, eval.Verdict{}
		}
		return l.done
	})
}

func hasSpans(t *pb.Txn) bool {
	return slices.ContainsFunc(t.GetThen(), keys.DeletesSpan) || slices.ContainsFunc(t.GetOtherwise(), keys.DeletesSpan) ||
		slices.ContainsFunc(t.GetConditions(), func(c *pb.Condition) bool { return c.Target == pb.Condition_UNCHANGED_SINCE })
}

// onlyCreates reports whether a transaction reads keys only to check that they are absent.
func onlyCreates(t *pb.Txn) bool {
	return countAdds(t) == 0 && !slices.ContainsFunc(t.GetConditions(), func(c *pb.Condition) bool {
		return c.Target != pb.Condition_WRITTEN_AT || c.At != 0
	})
}

func readsFewKeys(t *pb.Txn) bool {
	return len(t.GetConditions())+countAdds(t) <= fewKeys && !hasSpans(t)
}

func countAdds(t *pb.Txn) (n int) {
	for _, branch := range [...][]*pb.Write{t.GetThen(), t.GetOtherwise()} {
		for _, w := range branch {
			if eval.Adds(w) {
				n++
			}
		}
	}
	return n
}

// newest returns what the log leaves in a key, from memory.
func (ls *lookups) newest(key []byte) (*pb.Version, error) {
	v, _, err := ls.r.lead.pending(key)
	if v == nil && err == nil {
		if v = ls.r.cached(key); v == nil {
			err = eval.ErrNotInMemory
		}
	}
	return v, err
}

func (ls *lookups) lookUpMissing(q *Request, missing [][]byte) *lookup {
	slices.SortFunc(missing, bytes.Compare)
	missing = slices.CompactFunc(missing, bytes.Equal)
	wanted := func(key []byte) bool {
		_, found := slices.BinarySearchFunc(missing, key, bytes.Compare)
		return found
	}
	return ls.lookUpKeys(q, false, wanted, func(e *eval.Evaluator, l *lookup) {
		for i := 0; i < len(missing) && l.err == nil; i++ {
			_, l.err = e.Newest(missing[i])
		}
	})
}
