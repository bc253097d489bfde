package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A doubt is a span of cluster time in which dates are refused. Each undated epoch lies inside one. It begins when most wall clocks
// last agreed with cluster time before that epoch, and ends when they next agree in a dated one. The epochs' floors would not do
// as its bounds, since those are read from the time that is in doubt. Doubts are kept for good, since a pin can hold history of any age.
//
// Wall clocks that are set back show dates from before that beginning, while the writes get timestamps after it. So a doubt also
// reaches back by as much as most clocks have been behind during it.

// maxDoubts bounds them. Past it the oldest two become one.
const maxDoubts = 32

// ConfirmTime records that most wall clocks agreed with cluster time at a timestamp, on nodes that had a dated epoch open.
// That ends a doubt. It does nothing if another epoch has been named since.
func (db *DB) ConfirmTime(ctx context.Context, epoch uint64, at int64) error {
	return db.Update(ctx, func(tx *Tx) error {
		latest, err := tx.epoch()
		if err != nil || latest.GetNumber() != epoch {
			return err
		}
		confirmed, doubts, err := tx.doubts()
		if err != nil {
			return err
		}
		tx.putInt(confirmedKey, max(confirmed, at))
		if n := len(doubts); n > 0 && doubts[n-1].To == 0 && doubts[n-1].From < at {
			doubts[n-1].To = max(confirmed, at)
			tx.putDoubts(doubts)
		}
		return nil
	})
}

// DoubtTime records a doubt from a timestamp until the time is next confirmed.
func (db *DB) DoubtTime(ctx context.Context, from int64) error {
	return db.Update(ctx, func(tx *Tx) error { return tx.beginDoubt(from) })
}

// DoubtEarlierDates records that most wall clocks are behind cluster time. They may have been so ever since it was last confirmed.
func (db *DB) DoubtEarlierDates(ctx context.Context, lag time.Duration) error {
	return db.Update(ctx, func(tx *Tx) error {
		since, err := tx.lastConfirmed()
		if err != nil {
			return err
		}
		return tx.beginDoubt(max(since-lag.Microseconds(), 1))
	})
}

// lastConfirmed returns when the time was last confirmed or, if it never was, the start of the cluster.
func (tx *Tx) lastConfirmed() (int64, error) {
	confirmed, _, err := tx.doubts()
	if err != nil {
		return 0, err
	}
	seeded, err := tx.Peek(seededByKey)
	return cmp.Or(confirmed, seeded.At), err
}

// beginDoubt takes 0 for lastConfirmed.
func (tx *Tx) beginDoubt(from int64) error {
	_, doubts, err := tx.doubts()
	if err != nil {
		return err
	}
	confirmed, err := tx.lastConfirmed()
	tx.putDoubts(pb.MergeDoubts(doubts, []*pb.Doubt{{From: cmp.Or(from, confirmed)}}))
	return err
}

// AttestTime takes a span out of the doubts, on an operator's word that cluster time was right in it.
func (db *DB) AttestTime(ctx context.Context, span *pb.Doubt) error {
	return db.Once(ctx, nil, func(tx *Tx) error {
		_, doubts, err := tx.doubts()
		if err != nil {
			return err
		}
		if doubts, err = without(doubts, span); err == nil {
			tx.putDoubts(doubts)
		}
		return err
	})
}

func without(doubts []*pb.Doubt, span *pb.Doubt) (left []*pb.Doubt, err error) {
	overlaps := func(d *pb.Doubt) bool { return d.From < span.To && (d.To == 0 || span.From < d.To) }
	if !slices.ContainsFunc(doubts, overlaps) {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "no date from %s to %s is in doubt", hlc.Format(span.From), hlc.Format(span.To))
	}
	for _, d := range doubts {
		if !overlaps(d) {
			left = append(left, d)
			continue
		}
		if d.To == 0 {
			return nil, pb.Errorf(pb.Code_CONFLICT, "the doubt since %s has not ended; first have most wall clocks agree with cluster time", hlc.Format(d.From))
		}
		if d.From < span.From {
			left = append(left, &pb.Doubt{From: d.From, To: span.From})
		}
		if span.To < d.To {
			left = append(left, &pb.Doubt{From: span.To, To: d.To})
		}
	}
	return left, nil
}

func (tx *Tx) doubts() (confirmed int64, doubts []*pb.Doubt, err error) {
	last, err := tx.Get(confirmedKey)
	if err != nil {
		return 0, nil, err
	}
	e, err := tx.Get(doubtsKey)
	if err != nil || e.At == 0 {
		return intOf(last), nil, err
	}
	list, err := Decode[pb.Doubts](e)
	return intOf(last), list.GetSpans(), err
}

func (tx *Tx) putDoubts(doubts []*pb.Doubt) {
	tx.PutMessage(doubtsKey, &pb.Doubts{Spans: bounded(doubts)})
}

func bounded(doubts []*pb.Doubt) []*pb.Doubt {
	if len(doubts) > maxDoubts {
		doubts[1].From = doubts[0].From
		return doubts[1:]
	}
	return doubts
}
