package query_test

import (
	"fmt"
	"maps"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// Only the first node of a world keeps an index, so every answer is asked both of the index and of a scan.

func (w *world) startIndexing() {
	w.indexing = true
	w.nodes[0].replicas[0].index = w.openIndex(w.nodes[0], 2)
}

// openIndex returns a replica's index as a node that starts would find it, or nil if the node keeps none.
func (w *world) openIndex(n *node, id uint64) *mvcc.ChangeIndex {
	if !w.indexing || n != w.nodes[0] {
		return nil
	}
	records, err := n.engine.Records()
	w.must(err)
	var record []byte
	for _, r := range records[id] {
		if r.Key == mvcc.ChangeIndexRecord {
			record = r.Value
		}
	}
	lastWrite := w.now
	if w.fault == indexSurvivesACrash {
		lastWrite = 0
	}
	index, err := mvcc.OpenChangeIndex(id, record, w.model.threshold, lastWrite)
	w.must(err)
	index.NotesAdds = w.now%8 != 7
	return index
}

func (r *replica) indexView() mvcc.ChangeIndex {
	if r.index == nil {
		return mvcc.ChangeIndex{}
	}
	return *r.index
}

func (w *world) index(key []byte, at int64, by *mvcc.Stored) {
	for _, r := range w.nodes[0].replicas {
		if r.index != nil && keys.Contains(r.span, key) {
			r.index.Add(key, at, by)
		}
	}
}

// keepIndex seals some of a replica's tail, takes a step of its rebuild, or loses all of its index that is in memory.
func (w *world) keepIndex(n *node, r *replica) {
	if r.index == nil {
		return
	}
	chunkBytes := pick(w, 1, 100, 10_000)
	switch _, gap := r.index.Gap(); {
	case w.IntN(12) == 0:
		r.index, r.rebuild = w.openIndex(n, r.id), nil
	case !gap || w.IntN(5) == 0:
		w.commit(n, func(b *mvcc.Batch) { r.index.Seal(b, w.time(w.now), chunkBytes) })
	default:
		for range pick(w, 1, 1000) {
			if r.rebuild == nil {
				r.rebuild = r.index.NewRebuild()
			}
			w.read(n, r, r.markers, func(reader *mvcc.Reader) {
				edits, err := reader.Rebuild(r.rebuild, w.budget(), chunkBytes)
				w.must(err)
				w.commit(n, func(b *mvcc.Batch) {
					if b.Apply(edits); r.index.Finish(b, r.rebuild) {
						r.rebuild = nil
					}
				})
			})
			if r.rebuild == nil {
				return
			}
		}
	}
}

// checkActivity compares the versions that one replica's index lists, those of rewinds included, with those that it has.
func (l *ledger) checkActivity() (err error) {
	r, from := pick(l.world, l.nodes[0].replicas...), l.time(l.now)
	if r.index == nil {
		return nil
	}
	l.read(l.nodes[0], r, r.markers, func(reader *mvcc.Reader) {
		var counts [2]map[string]uint64
		for i := range counts {
			counts[i] = map[string]uint64{}
			reader.Aside(i == 0, func() {
				request := &pb.Page{Spans: []*pb.Span{r.span}, At: l.now, Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: from, Width: 1}}}
				page, failed := query.Run(reader, request, query.NodeLimits)
				l.must(failed)
				for _, b := range page.Buckets {
					counts[i][fmt.Sprint(b.Index, b.Tag)] += b.Writes
				}
			})
		}
		if !maps.Equal(counts[0], counts[1]) {
			err = fmt.Errorf("after %d, the index lists %v, and the versions are %v", from, counts[0], counts[1])
		}
	})
	return err
}

// indexPlan returns what a node indexes of a replica as that arrives.
func (w *world) indexPlan(to *node, r *replica) mvcc.ChangeIndexPlan {
	if !w.indexing || to != w.nodes[0] {
		return mvcc.ChangeIndexPlan{}
	}
	plan := mvcc.ChangeIndexPlan{After: w.model.threshold, UpTo: w.now, ChunkBytes: 1 + int(w.now%3)*100, NotesAdds: true}
	for _, m := range r.markers {
		plan.UpTo = min(plan.UpTo, m.At-1)
	}
	for _, f := range r.fixes {
		if f.At != 0 {
			plan.UpTo = min(plan.UpTo, f.At-1)
		}
	}
	return plan
}
