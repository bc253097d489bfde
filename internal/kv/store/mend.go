package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// mendEvery is how often mending looks whether it can go on.
	mendEvery = 250 * time.Millisecond
	// mendRecords is how many records one request carries.
	mendRecords = 16
)

// mender repairs stored data of release 0.2.0.
type mender struct {
	*resources
	loop *loop
	// mended says that it has finished.
	mended atomic.Bool
}

// MendSpanDeletes sends the records that splits of release 0.2.0 left with this node's replicas to the ranges that
// have their keys. It is needed after each start, until the records have been collected. It fails only if ctx ends, which must be before Close.
func (s *Store) MendSpanDeletes(ctx context.Context) error {
	m := &s.mender
	batches := m.keepMislaid(m.findMislaid(ctx))
	for len(batches) > 0 && !m.checkAgainstRewinds(ctx, slices.Concat(batches...)) {
		if !sched.Sleep(ctx, m.rt, mendEvery) {
			return ctx.Err()
		}
	}
	for len(batches) > 0 {
		sent := func(batch []*pb.SpanDelete) bool { return m.sendMislaid(ctx, batch) }
		if batches = slices.DeleteFunc(batches, sent); len(batches) == 0 {
			m.cfg.Logger.Info("the span deletes that an earlier build's splits mislaid on this node have reached their ranges")
			m.forgetMislaid()
		} else if !sched.Sleep(ctx, m.rt, mendEvery) {
			return ctx.Err()
		}
	}
	m.mended.Store(ctx.Err() == nil) // a search that was cut short finds too few
	return ctx.Err()
}

// findMislaid returns the records in batches, each from one range.
func (m *mender) findMislaid(ctx context.Context) (batches [][]*pb.SpanDelete) {
	var ranges []*pb.Range
	var reader *mvcc.Reader
	var err error
	if m.loop.onLoop(func() {
		for r := range m.loop.replicas.all() {
			ranges = append(ranges, r.Reach())
		}
		m.loop.commit()
		reader, err = m.engine.NewReader(mvcc.View{})
	}) != nil || err != nil {
		m.fail(err)
		return nil
	}
	for i := 0; i < len(ranges) && err == nil && ctx.Err() == nil; i++ {
		var found []*pb.SpanDelete
		found, err = reader.Mislaid(ranges[i])
		batches = slices.AppendSeq(batches, slices.Chunk(found, mendRecords))
	}
	m.fail(errors.Join(err, reader.Close()))
	return batches
}

// checkAgainstRewinds reports whether the records have been checked against those of the rewinds.
func (m *mender) checkAgainstRewinds(ctx context.Context, records []*pb.SpanDelete) (done bool) {
	err := m.cfg.DoubtMislaid(ctx, records)
	if err != nil {
		m.cfg.Logger.Debug("mending span deletes", "error", err)
	}
	return err == nil
}

// hullsOf returns a set of spans that has all the keys of some records.
func hullsOf(records []*pb.SpanDelete) []*pb.Span {
	var hulls []*pb.Span
	for _, d := range records {
		for _, p := range d.Parts {
			hulls = append(hulls, keys.Hull(p.Spans))
		}
	}
	return keys.Normalize(hulls)
}

// sendMislaid reports whether every range with keys of some records has logged them, but for those that are abandoned.
func (m *mender) sendMislaid(ctx context.Context, records []*pb.SpanDelete) (sent bool) {
	router := m.cfg.Router
	err := router.Each(ctx, keys.Subtract(hullsOf(records), m.cfg.Abandoned()), 1, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		ctx, cancel := m.rt.WithTimeout(ctx, errandLimit)
		defer cancel()
		_, err := router.Do(ctx, &pb.Request{Op: &pb.Request_Mend{Mend: &pb.Mend{Span: keys.Hull(part), Records: records}}})
		return err
	})
	if err != nil {
		m.cfg.Logger.Debug("mending span deletes", "error", err)
	}
	return err == nil
}
