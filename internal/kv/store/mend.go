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

// mender repairs stored data of release 0.2.0, on a task of its own.
type mender struct {
	*resources
	loop *loop
	// mended says that it has finished.
	mended atomic.Bool
}

// mendSpanDeletes sends the records that splits of release 0.2.0 left with this node's replicas to the ranges that
// have their keys. It does so after each start, until the records have been collected.
func (m *mender) mendSpanDeletes() {
	batches := m.keepMislaid(m.findMislaid())
	for len(batches) > 0 && !m.checkAgainstRewinds(slices.Concat(batches...)) {
		if !sched.Sleep(m.ctx, m.rt, mendEvery) {
			return
		}
	}
	for len(batches) > 0 {
		if batches = slices.DeleteFunc(batches, m.sendMislaid); len(batches) == 0 {
			m.cfg.Logger.Info("the span deletes that an earlier build's splits mislaid on this node have reached their ranges")
			m.forgetMislaid()
		} else if !sched.Sleep(m.ctx, m.rt, mendEvery) {
			return
		}
	}
	m.mended.Store(m.ctx.Err() == nil) // a search that was cut short finds too few
}

// findMislaid returns the records in batches, each from one range.
func (m *mender) findMislaid() (batches [][]*pb.SpanDelete) {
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
	for i := 0; i < len(ranges) && err == nil && m.ctx.Err() == nil; i++ {
		var found []*pb.SpanDelete
		found, err = reader.Mislaid(ranges[i])
		batches = slices.AppendSeq(batches, slices.Chunk(found, mendRecords))
	}
	m.fail(errors.Join(err, reader.Close()))
	return batches
}

// checkAgainstRewinds reports whether the records have been checked against those of the rewinds.
func (m *mender) checkAgainstRewinds(records []*pb.SpanDelete) (done bool) {
	err := m.cfg.DoubtMislaid(m.ctx, records)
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
func (m *mender) sendMislaid(records []*pb.SpanDelete) (sent bool) {
	router := m.cfg.Router
	err := router.Each(m.ctx, keys.Subtract(hullsOf(records), m.cfg.Abandoned()), 1, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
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
