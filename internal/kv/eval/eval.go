// Package eval works out what a transaction's part comes to, given what its keys hold.
package eval

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// maxSpanKeys bounds the keys of one range that a condition or a deletion of a span may visit.
	maxSpanKeys = 100_000
	// MaxSteps bounds the work of all of a request's conditions and deletions, since others may be waiting for its keys.
	MaxSteps = 5 * maxSpanKeys
)

// Evaluator works out a transaction's part. It touches no replica, so it can run off the loop.
type Evaluator struct {
	// Newest returns a key's newest version.
	Newest func(key []byte) (*pb.Version, error)
	// Reader is needed only for spans.
	Reader *mvcc.Reader
	// Listable is the most bytes of keys that a branch lists for its deleted spans. Past that it only counts them.
	Listable int
	// Counters may only be raised.
	Counters keys.Counters
}

// Verdict is what a transaction's part comes to, whichever way the other ranges decide.
type Verdict struct {
	// Holds says that no condition is false. If one is, Then is empty.
	Holds           bool
	Then, Otherwise Effect
}

// Effect is one branch as it is logged, or why it cannot be carried out.
type Effect struct {
	Writes []*pb.Write
	// Unlisted counts the keys in its deleted spans if Writes has none of them, and UnlistedBytes is their size.
	Unlisted, UnlistedBytes uint64
	Err                     *pb.Error
}

// Listed reports whether both branches have all their keys. If not, only a lock can carry them out.
func (v Verdict) Listed() bool { return v.Then.Unlisted+v.Otherwise.Unlisted == 0 }

// Taken returns the branch that the outcome chooses.
func (v Verdict) Taken(succeeded bool) Effect {
	if succeeded {
		return v.Then
	}
	return v.Otherwise
}

// Count returns how many versions the branch writes.
func (f Effect) Count() (versions uint64) {
	for _, w := range f.Writes {
		if !keys.DeletesSpan(w) {
			versions++
		}
	}
	return versions + f.Unlisted
}

// Sums returns the results of its adds.
func (f Effect) Sums() (sums []int64) {
	for _, w := range f.Writes {
		if Adds(w) {
			if sums == nil {
				sums = make([]int64, 0, min(len(f.Writes), 4))
			}
			sum, _ := keys.Number(true, w.Value)
			sums = append(sums, sum)
		}
	}
	return sums
}

// Adds reports whether a write is an add.
func Adds(w *pb.Write) bool { return w.Kind == pb.Write_ADD }

// needsData reports whether what a write leaves depends on what is there.
func needsData(w *pb.Write) bool { return keys.DeletesSpan(w) || Adds(w) }

// Evaluate fails only if it cannot read. An error of the transaction is in its branch.
func (e *Evaluator) Evaluate(t *pb.Txn) (v Verdict, err error) {
	v.Holds = true
	for _, c := range t.GetConditions() {
		switch ok, err := e.holds(c); {
		case pb.Is(err, pb.Code_INVALID):
			// A false condition wins over one that cannot be judged, in whatever range each is.
			v.Then.Err = cmp.Or(v.Then.Err, pb.AsError(err))
		case err != nil:
			return v, err
		case !ok:
			v = Verdict{}
		}
		if !v.Holds {
			break
		}
	}
	if v.Holds && v.Then.Err == nil {
		if v.Then, err = e.effect(t.GetThen(), t.GetConditions()); err != nil {
			return v, err
		}
	}
	v.Otherwise, err = e.effect(t.GetOtherwise(), t.GetConditions())
	return v, err
}

func (e *Evaluator) holds(c *pb.Condition) (bool, error) {
	switch c.Target {
	case pb.Condition_UNCHANGED_SINCE:
		changed, err := e.Reader.ChangedSince(keys.OfCondition(c), c.At, maxSpanKeys)
		return !changed, err
	case pb.Condition_NUMBER:
		n, err := e.number(c.Key)
		return keys.Satisfies(cmp.Compare(n, c.Number), c.Comparison), err
	}
	v, err := e.Newest(c.Key)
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

func (e *Evaluator) number(key []byte) (int64, error) {
	v, err := e.Newest(key)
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
func (e *Evaluator) effect(writes []*pb.Write, conditions []*pb.Condition) (Effect, error) {
	writes, err := e.judgeCounters(writes, conditions)
	f := Effect{Writes: writes}
	if err == nil && slices.ContainsFunc(writes, needsData) {
		if f.Writes, err = e.sum(writes); err == nil && slices.ContainsFunc(writes, keys.DeletesSpan) {
			f, err = e.expand(f.Writes)
		}
	}
	if pb.Is(err, pb.Code_INVALID) || pb.Is(err, pb.Code_LIMIT) || pb.Is(err, pb.Code_FROZEN) {
		return Effect{Err: pb.AsError(err)}, nil
	}
	return f, err
}

// sum returns a copy of writes in which each add has its result.
func (e *Evaluator) sum(writes []*pb.Write) ([]*pb.Write, error) {
	writes = slices.Clone(writes)
	for i, w := range writes {
		if !Adds(w) {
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
func (e *Evaluator) expand(writes []*pb.Write) (f Effect, _ error) {
	doomed, expanded := keys.DeletedBySpans(writes), slices.DeleteFunc(slices.Clone(writes), keys.DeletesSpan)
	named, found, size := len(expanded), 0, 0
	var counter []*pb.Write
	for _, span := range doomed {
		err := e.Reader.EachLive(span, maxSpanKeys, func(key []byte) {
			if counter == nil && e.Counters.Has(key) {
				counter = []*pb.Write{{Kind: pb.Write_DELETE, Key: bytes.Clone(key)}}
			}
			if found, size = found+1, size+len(key); size <= e.Listable {
				expanded = append(expanded, &pb.Write{Kind: pb.Write_DELETE, Key: bytes.Clone(key)})
			}
		})
		if err != nil {
			return f, err
		}
		if named+found > maxSpanKeys+len(writes) {
			return f, pb.Errorf(pb.Code_LIMIT, "a transaction may delete at most %d keys in one range", maxSpanKeys)
		}
	}
	if size > e.Listable && counter != nil { // only a listed deletion can keep its number
		_, err := e.judgeCounters(counter, nil)
		return f, cmp.Or[error](err, ErrUnlistedCounter(counter[0].Key))
	} else if size > e.Listable {
		expanded, f.Unlisted, f.UnlistedBytes = slices.Clone(expanded[:named]), uint64(found), uint64(size)
	}
	listed, err := e.judgeCounters(expanded[named:], nil)
	copy(expanded[named:], listed)
	for _, span := range doomed {
		expanded = append(expanded, &pb.Write{Kind: pb.Write_DELETE_SPAN, Key: span.Start, End: span.End})
	}
	f.Writes = expanded
	return f, err
}

// IsBlind reports whether a transaction's effect depends on nothing that it could read.
func IsBlind(t *pb.Txn) bool {
	return len(t.Conditions) == 0 && len(t.Reads) == 0 && len(t.Otherwise) == 0 && !slices.ContainsFunc(t.Then, needsData)
}

// ErrNotInMemory is what Evaluator.Newest returns if it may not read storage, and would have to.
var ErrNotInMemory = errors.New("the key's newest version is not in memory")
