package replica

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// maxSpanKeys bounds the keys of one range that a condition or a deletion of a span may visit.
	maxSpanKeys = 100_000
	// maxSteps bounds the work of all of a request's conditions and deletions, since others may be waiting for its keys.
	maxSteps = 5 * maxSpanKeys
)

// evaluator works out a transaction's part. It touches no replica, so it can run off the loop.
type evaluator struct {
	// newest returns a key's newest version.
	newest func(key []byte) (*pb.Version, error)
	// reader is needed only for spans.
	reader *mvcc.Reader
	// listable is the most bytes of keys that a branch lists for its deleted spans. Past that it only counts them.
	listable int
	// counters may only be raised.
	counters keys.Counters
}

// verdict is what a transaction's part comes to, whichever way the other ranges decide.
type verdict struct {
	// holds says that no condition is false. If one is, then is empty.
	holds           bool
	then, otherwise effect
}

// effect is one branch as it is logged, or why it cannot be carried out.
type effect struct {
	writes []*pb.Write
	// unlisted counts the keys in its deleted spans if writes has none of them, and unlistedBytes is their size.
	unlisted, unlistedBytes uint64
	err                     *pb.Error
}

// listed reports whether both branches have all their keys. If not, only a lock can carry them out.
func (v verdict) listed() bool { return v.then.unlisted+v.otherwise.unlisted == 0 }

func (v verdict) taken(succeeded bool) effect {
	if succeeded {
		return v.then
	}
	return v.otherwise
}

func (f effect) count() (versions uint64) {
	for _, w := range f.writes {
		if !keys.DeletesSpan(w) {
			versions++
		}
	}
	return versions + f.unlisted
}

func (f effect) sums() (sums []int64) {
	for _, w := range f.writes {
		if adds(w) {
			if sums == nil {
				sums = make([]int64, 0, min(len(f.writes), 4))
			}
			sum, _ := keys.Number(true, w.Value)
			sums = append(sums, sum)
		}
	}
	return sums
}

func adds(w *pb.Write) bool { return w.Kind == pb.Write_ADD }

// needsData reports whether what a write leaves depends on what is there.
func needsData(w *pb.Write) bool { return keys.DeletesSpan(w) || adds(w) }

func (e *evaluator) evaluate(t *pb.Txn) (v verdict, err error) {
	v.holds = true
	for _, c := range t.GetConditions() {
		switch ok, err := e.holds(c); {
		case pb.Is(err, pb.Code_INVALID):
			// A false condition wins over one that cannot be judged, in whatever range each is.
			v.then.err = cmp.Or(v.then.err, pb.AsError(err))
		case err != nil:
			return v, err
		case !ok:
			v = verdict{}
		}
		if !v.holds {
			break
		}
	}
	if v.holds && v.then.err == nil {
		if v.then, err = e.effect(t.GetThen()); err != nil {
			return v, err
		}
	}
	v.otherwise, err = e.effect(t.GetOtherwise())
	return v, err
}

func (e *evaluator) holds(c *pb.Condition) (bool, error) {
	switch c.Target {
	case pb.Condition_UNCHANGED_SINCE:
		if c.ButForAdds {
			replaced, err := e.reader.ReplacedSince(c.Key, c.At)
			return !replaced, err
		}
		changed, err := e.reader.ChangedSince(keys.OfCondition(c), c.At, maxSpanKeys)
		return !changed, err
	case pb.Condition_NUMBER:
		n, err := e.number(c.Key)
		return keys.Satisfies(cmp.Compare(n, c.Number), c.Comparison), err
	}
	v, err := e.newest(c.Key)
	switch {
	case err != nil:
		return false, err
	case c.Target == pb.Condition_VALUE:
		return v.Exists && keys.Satisfies(bytes.Compare(v.Value, c.Value), c.Comparison), nil
	case v.Exists:
		return keys.Satisfies(cmp.Compare(v.At, c.At), c.Comparison), nil
	case c.NotDeletedAfter != nil && v.At > *c.NotDeletedAfter:
		return false, nil
	default:
		return keys.Satisfies(cmp.Compare(0, c.At), c.Comparison), nil
	}
}

// checkSinceIsPast refuses a condition that nothing has changed since a time to come, as one in nanoseconds is. It would always hold.
func (r *Replica) checkSinceIsPast(t *pb.Txn) error {
	for _, c := range t.Conditions {
		if c.Target == pb.Condition_UNCHANGED_SINCE && c.At > r.env.Clock.Now()+memory {
			return pb.Errorf(pb.Code_FUTURE, "a condition asks what has changed since %d, which is in the future; a timestamp is in microseconds", c.At)
		}
	}
	return nil
}

func (e *evaluator) number(key []byte) (int64, error) {
	v, err := e.newest(key)
	if err != nil {
		return 0, err
	}
	n, ok := keys.Number(v.Exists, v.Value)
	if !ok {
		return 0, pb.Errorf(pb.Code_INVALID, "the value of %q is not a signed 64-bit integer in decimal", key)
	}
	return n, nil
}

// effect keeps an error that is the branch's own, since it matters only if the branch is taken.
func (e *evaluator) effect(writes []*pb.Write) (effect, error) {
	f, err := effect{writes: writes}, e.checkCounters(writes)
	if err == nil && slices.ContainsFunc(writes, needsData) {
		if f.writes, err = e.sum(writes); err == nil && slices.ContainsFunc(writes, keys.DeletesSpan) {
			f, err = e.expand(f.writes)
		}
	}
	if pb.Is(err, pb.Code_INVALID) || pb.Is(err, pb.Code_LIMIT) {
		return effect{err: pb.AsError(err)}, nil
	}
	return f, err
}

// sum returns a copy of writes in which each add has its result.
func (e *evaluator) sum(writes []*pb.Write) ([]*pb.Write, error) {
	writes = slices.Clone(writes)
	for i, w := range writes {
		if !adds(w) {
			continue
		}
		n, err := e.number(w.Key)
		if err != nil {
			return nil, err
		}
		sum, ok := keys.Add(n, w.Amount)
		if !ok {
			return nil, pb.Errorf(pb.Code_INVALID, "adding %d to %q, which is %d, overflows a signed 64-bit integer", w.Amount, w.Key, n)
		}
		added := &struct {
			pb.Write
			digits [20]byte
		}{Write: pb.Write{Kind: w.Kind, Key: w.Key, Amount: w.Amount, Premises: w.Premises}}
		added.Value, writes[i] = keys.AppendNumber(added.digits[:0], sum), &added.Write
	}
	return writes, nil
}

// expand adds a deletion of each key that is in a deleted span now. The spans stay, as a set
// without the keys that the branch writes.
func (e *evaluator) expand(writes []*pb.Write) (f effect, _ error) {
	doomed, expanded := keys.DeletedBySpans(writes), slices.DeleteFunc(slices.Clone(writes), keys.DeletesSpan)
	named, found, size := len(expanded), 0, 0
	for _, span := range doomed {
		var counter error
		err := e.reader.EachLive(span, maxSpanKeys, func(key []byte) {
			if counter == nil && e.counters.Has(key) {
				counter = keys.ErrCounterDeleted(key)
			}
			if found, size = found+1, size+len(key); size <= e.listable {
				expanded = append(expanded, &pb.Write{Kind: pb.Write_DELETE, Key: bytes.Clone(key)})
			}
		})
		if err = cmp.Or(counter, err); err != nil {
			return f, err
		}
		if named+found > maxSpanKeys+len(writes) {
			return f, pb.Errorf(pb.Code_LIMIT, "a transaction may delete at most %d keys in one range", maxSpanKeys)
		}
	}
	if size > e.listable {
		expanded, f.unlisted, f.unlistedBytes = slices.Clone(expanded[:named]), uint64(found), uint64(size)
	}
	for _, span := range doomed {
		expanded = append(expanded, &pb.Write{Kind: pb.Write_DELETE_SPAN, Key: span.Start, End: span.End})
	}
	f.writes = expanded
	return f, nil
}
