package client

import (
	"context"
	"iter"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// This file tells which of the transactions with a failed condition are still there after the rewind.

// stays reports whether a transaction is in force, or more of it than its writes to the keys that the rewind leaves.
func (s *doubtSearch) stays(t Transaction) bool {
	return !slices.ContainsFunc(t.Writes, func(w TransactionWrite) bool { return !w.InForce }) ||
		slices.ContainsFunc(t.Writes, func(w TransactionWrite) bool { return w.InForce && !keys.Covers(s.Leave, w.keys()) })
}

func (w TransactionWrite) keys() *pb.Span {
	if w.Span != nil {
		return &pb.Span{Start: w.Span.Start, End: w.Span.End}
	}
	return keys.Point(w.Key)
}

// afterwards lists some transactions as the rewind leaves them. The ranges have already passed over those that the preview of a
// filtered rewind takes back. That of an undo puts back as it was each write that the undone rewind switched, unless it keeps it.
func (s *doubtSearch) afterwards(ctx context.Context, spans []Span, list *TransactionList) iter.Seq2[Transaction, error] {
	asOf := func(at int64) iter.Seq2[Transaction, error] {
		return s.c.Transactions(ctx, spans, TransactionQuery{From: Timestamp(s.query.To), To: Timestamp(at), Filter: Filter{List: list}}).All()
	}
	if s.query.Committed || s.Undoes == 0 || s.query.To == s.To {
		return asOf(int64(s.at))
	}
	return func(yield func(Transaction, error) bool) {
		exceptions := s.c.plans().transactions(ctx, TransactionOptions{}, func() (*pb.PreviewRewind, *pb.Account, error) { return s.question(s.at), nil, nil })
		var before, after, excepted inForce
		err := before.read(asOf(s.To), s.suspects)
		if err == nil {
			err = after.read(asOf(s.To+1), s.suspects)
		}
		if err == nil {
			err = excepted.read(exceptions, s.suspects)
		}
		if err != nil {
			yield(Transaction{}, err)
			return
		}
		for t, err := range asOf(int64(s.at)) {
			on := 0
			for i := range t.Writes {
				w := &t.Writes[i]
				if _, listed := excepted[t.ID]; listed && s.reaches(*w) {
					w.InForce = excepted.has(t.ID, *w)
				} else if was := before.has(t.ID, *w); was != after.has(t.ID, *w) {
					w.InForce = was
				}
				if w.InForce {
					on++
				}
			}
			if t.Fate = Cut; on == len(t.Writes) {
				t.Fate = Committed
			}
			if !yield(t, err) {
				return
			}
		}
	}
}

// inForce has the keys in which each of some transactions is in force.
type inForce map[TransactionID][]*pb.Span

func (f *inForce) read(listing iter.Seq2[Transaction, error], wanted map[TransactionID]suspect) error {
	*f = inForce{}
	for t, err := range listing {
		if _, is := wanted[t.ID]; err != nil {
			return err
		} else if is {
			on := slices.DeleteFunc(t.Writes, func(w TransactionWrite) bool { return !w.InForce })
			(*f)[t.ID] = keys.Normalize(append((*f)[t.ID], each(on, TransactionWrite.keys)...))
		}
	}
	return nil
}

func (f inForce) has(id TransactionID, w TransactionWrite) bool {
	return len(keys.Overlapping(f[id], w.keys())) > 0
}
