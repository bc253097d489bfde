package replica

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// maxSpanKeys bounds the keys of one range that a condition or a deletion of a span may visit,
	// since the node's loop waits for it.
	maxSpanKeys = 100_000
	// maxSteps bounds the work of all of a request's conditions and deletions, to a part of a lease.
	maxSteps = 5 * maxSpanKeys
)

// evaluator reads the newest data for a request that no lock or write in flight stands in the way of.
type evaluator struct {
	r      *Replica
	reader *mvcc.Reader // opened when the cache does not do
}

func (e *evaluator) open() (err error) {
	if e.reader == nil {
		if e.reader, err = e.r.Reader(); err == nil {
			e.reader.Ration(maxSteps)
		}
	}
	return err
}

func (e *evaluator) close() {
	if e.reader != nil {
		e.reader.Close()
	}
}

// holds reports whether all conditions hold.
func (e *evaluator) holds(conditions []*pb.Condition) (bool, error) {
	for _, c := range conditions {
		if ok, err := e.holdsOne(c); !ok || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (e *evaluator) holdsOne(c *pb.Condition) (bool, error) {
	if c.Target == pb.Condition_UNCHANGED_SINCE {
		if err := cmp.Or(e.r.checkThreshold(c.At, e.r.applied.Threshold), e.open()); err != nil {
			return false, err
		}
		changed, err := e.reader.ChangedSince(keys.OfCondition(c), c.At, maxSpanKeys)
		return !changed, err
	}
	v, err := e.newest(c.Key)
	switch {
	case err != nil:
		return false, err
	case c.Target == pb.Condition_VALUE:
		return v.Exists && satisfies(bytes.Compare(v.Value, c.Value), c.Comparison), nil
	case v.Exists:
		return satisfies(cmp.Compare(v.At, c.At), c.Comparison), nil
	default:
		return satisfies(cmp.Compare(0, c.At), c.Comparison), nil
	}
}

func (e *evaluator) newest(key []byte) (*pb.Version, error) {
	if v := e.r.cached(key); v != nil {
		return v, nil
	}
	if err := e.open(); err != nil {
		return nil, err
	}
	return e.reader.Get(key, math.MaxInt64)
}

func satisfies(order int, c pb.Condition_Comparison) bool {
	switch c {
	case pb.Condition_EQUAL:
		return order == 0
	case pb.Condition_NOT_EQUAL:
		return order != 0
	case pb.Condition_LESS:
		return order < 0
	default:
		return order > 0
	}
}

func deletesSpan(w *pb.Write) bool { return w.Kind == pb.Write_DELETE_SPAN }

// expand replaces each deletion of a span with deletions of the keys that are there now.
func (e *evaluator) expand(writes []*pb.Write) ([]*pb.Write, error) {
	if !slices.ContainsFunc(writes, deletesSpan) {
		return writes, nil
	}
	if err := e.open(); err != nil {
		return nil, err
	}
	var expanded []*pb.Write
	var doomed, written []*pb.Span
	for _, w := range writes {
		if deletesSpan(w) {
			doomed = append(doomed, keys.OfWrite(w))
		} else {
			written, expanded = append(written, keys.OfWrite(w)), append(expanded, w)
		}
	}
	size := 0
	for _, span := range keys.Subtract(keys.Normalize(doomed), keys.Normalize(written)) {
		live, err := e.reader.LiveKeys(span, maxSpanKeys)
		if err != nil {
			return nil, err
		}
		for _, key := range live {
			expanded = append(expanded, &pb.Write{Kind: pb.Write_DELETE, Key: key})
			size += len(key)
		}
		if len(expanded) > maxSpanKeys+len(writes) || size > keys.MaxTxnBytes {
			return nil, pb.Errorf(pb.Code_LIMIT, "a transaction may delete at most %d keys, or %d MiB of keys, in one range", maxSpanKeys, keys.MaxTxnBytes>>20)
		}
	}
	return expanded, nil
}
