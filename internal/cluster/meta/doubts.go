package meta

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A timestamp names a date only if cluster time was right when it was issued. The spans in which it may not
// have been are kept for good, since a pin can hold history of any age. They came with cluster version 3.

// maxDoubts bounds them. Past it the oldest two become one.
const maxDoubts = 32

// ConfirmTime records that the wall clocks bore cluster time out when they were read, between asked and at.
// That ends an open doubt, unless it may have been recorded on later readings.
func (db *DB) ConfirmTime(ctx context.Context, asked, at int64) error {
	return db.Update(ctx, func(tx *Tx) error {
		confirmed, doubts, err := tx.doubts()
		if err != nil {
			return err
		}
		recorded, err := tx.Get(doubtsKey)
		if err != nil {
			return err
		}
		tx.putInt(confirmedKey, max(confirmed, asked))
		if n := len(doubts); n > 0 && doubts[n-1].To == 0 && doubts[n-1].From < at && recorded.At < asked {
			doubts[n-1].To = at
			tx.PutMessage(doubtsKey, &pb.Doubts{Spans: doubts})
		}
		return nil
	})
}

// DoubtTime records a span in which cluster time may have been wrong. If from is 0 it begins when the time was last
// confirmed or else with the cluster, and if to is 0 it lasts until it next is.
func (db *DB) DoubtTime(ctx context.Context, from, to int64) error {
	return db.Update(ctx, func(tx *Tx) error {
		confirmed, doubts, err := tx.doubts()
		if err != nil {
			return err
		}
		seeded, err := tx.Peek(seededByKey)
		if err != nil {
			return err
		}
		next := withDoubt(doubts, &pb.Doubt{From: cmp.Or(from, confirmed, seeded.At), To: to})
		if !slices.EqualFunc(next, doubts, func(a, b *pb.Doubt) bool { return a.From == b.From && a.To == b.To }) {
			tx.PutMessage(doubtsKey, &pb.Doubts{Spans: next})
		}
		return nil
	})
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

func withDoubt(doubts []*pb.Doubt, d *pb.Doubt) []*pb.Doubt {
	doubts = pb.MergeDoubts(doubts, []*pb.Doubt{d})
	if len(doubts) > maxDoubts {
		doubts[1].From = doubts[0].From
		return doubts[1:]
	}
	return doubts
}
