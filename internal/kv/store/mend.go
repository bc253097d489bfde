package store

import (
	"context"
	"errors"
	"slices"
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

// mendSpanDeletes sends the records that splits of release 0.2.0 left with this node's replicas to the ranges that
// have their keys. It does so after each start, until the records have been collected.
func (s *Store) mendSpanDeletes() {
	batches := s.keepMislaid(s.findMislaid())
	for len(batches) > 0 && !s.doubt(slices.Concat(batches...)) {
		if !sched.Sleep(s.ctx, s.rt, mendEvery) {
			return
		}
	}
	for len(batches) > 0 {
		if batches = slices.DeleteFunc(batches, s.sendMislaid); len(batches) == 0 {
			s.cfg.Logger.Info("the span deletes that an earlier build's splits mislaid on this node have reached their ranges")
			s.forgetMislaid()
		} else if !sched.Sleep(s.ctx, s.rt, mendEvery) {
			return
		}
	}
	s.mended.Store(s.ctx.Err() == nil) // a search that was cut short finds too few
}

// findMislaid returns the records in batches, each from one range.
func (s *Store) findMislaid() (batches [][]*pb.SpanDelete) {
	var ranges []*pb.Range
	var reader *mvcc.Reader
	var err error
	if s.loop.onLoop(func() {
		for r := range s.loop.replicas.all() {
			ranges = append(ranges, r.Reach())
		}
		reader, err = host{s.loop}.Reader(mvcc.View{})
	}) != nil || err != nil {
		s.fail(err)
		return nil
	}
	for i := 0; i < len(ranges) && err == nil && s.ctx.Err() == nil; i++ {
		var found []*pb.SpanDelete
		found, err = reader.Mislaid(ranges[i])
		batches = slices.AppendSeq(batches, slices.Chunk(found, mendRecords))
	}
	s.fail(errors.Join(err, reader.Close()))
	return batches
}

// doubt reports whether the records have been checked against those of the rewinds.
func (s *Store) doubt(records []*pb.SpanDelete) (done bool) {
	err := s.cfg.DoubtMislaid(s.ctx, records)
	if err != nil {
		s.cfg.Logger.Debug("mending span deletes", "error", err)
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
func (s *Store) sendMislaid(records []*pb.SpanDelete) (sent bool) {
	router := s.cfg.Router
	err := router.Each(s.ctx, keys.Subtract(hullsOf(records), s.cfg.Abandoned()), 1, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		ctx, cancel := s.rt.WithTimeout(ctx, errandLimit)
		defer cancel()
		_, err := router.Do(ctx, &pb.Request{Op: &pb.Request_Mend{Mend: &pb.Mend{Span: keys.Hull(part), Records: records}}})
		return err
	})
	if err != nil {
		s.cfg.Logger.Debug("mending span deletes", "error", err)
	}
	return err == nil
}
