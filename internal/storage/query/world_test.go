package query_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// world is the model and two nodes that each hold every range. The nodes apply the same writes,
// rewinds and splits, but flush, settle and collect each at its own random pace.
type world struct {
	t *testing.T
	*rand.Rand
	model   model
	nodes   [2]*node
	keys    [][]byte
	now     int64
	rewinds []*pb.Marker
	fault   fault
	// indexing makes the replicas keep an index of changes.
	indexing bool
	// With pinning, a pin holds every key at the model's threshold, and the ranges' own is highest.
	pinning bool
	highest int64
	// fixes counts those that have begun.
	fixes uint64
	// meanwhile, if set, is more background work.
	meanwhile func()
}

// fault is a mistake that the world can make on purpose, to show that the checks would catch it.
type fault int

const (
	noFault fault = iota
	// runInBackground is no mistake: the engines flush and compact by themselves, as in a real node.
	runInBackground
	dropUnsettledMarker
	collectPastMarker
	settleNewestFirst
	splitLosesMarkers
	snapshotLosesMarkers
	forgetFilter
	forgetThreshold
	collectPastPin
	indexMissesARewind
	indexSurvivesACrash
	dropUnsettledFix
)

type node struct {
	engine   *mvcc.Engine
	replicas []*replica // in key order
}

type replica struct {
	id         uint64
	span       *pb.Span
	markers    []*pb.Marker
	staged     []mvcc.HeldPiece
	fixes      []*pb.StagedFix
	rewound    int64
	collected  int64
	index      *mvcc.ChangeIndex
	rebuild    *mvcc.Rebuild
	settlePass *mvcc.SettlePass
	// The passes in progress.
	settleFrom, collectFrom          []byte
	collectSince, collectTo, reached int64
	// pending applies a step that has been worked out, which may wait while other things happen.
	pending func(*mvcc.Batch)
}

func newWorld(t *testing.T, seed uint64, f fault) *world {
	w := &world{t: t, Rand: rand.New(rand.NewPCG(seed, 0)), now: 1, fault: f, pinning: seed%3 == 0}
	w.model.versions = map[string][]version{}
	// Keys that are prefixes of each other, and that end in the bytes that end a Pebble key.
	const alphabet = "\x00\x09a\xff"
	for range []int{3, 12, 200}[w.IntN(3)] {
		key := make([]byte, 1+w.IntN(5))
		for i := range key {
			key[i] = alphabet[w.IntN(len(alphabet))]
		}
		w.keys = append(w.keys, key)
	}
	for i := range w.nodes {
		engine, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: f != runInBackground})
		w.must(err)
		w.nodes[i] = &node{engine: engine, replicas: []*replica{{id: 2, span: keys.All()}}}
	}
	return w
}

func (w *world) close() {
	for _, n := range w.nodes {
		w.must(n.engine.Close())
	}
}

func (w *world) must(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func pick[T any](w *world, list ...T) T { return list[w.IntN(len(list))] }

func (w *world) coin() bool  { return w.IntN(2) == 0 }
func (w *world) key() []byte { return pick(w, w.keys...) }
func (w *world) tag() string { return pick(w, "", "good", "bad", "bad") }

// time returns a timestamp that can be read, up to the given one and often close to it.
func (w *world) time(upTo int64) int64 {
	reach := upTo - w.model.threshold
	return upTo - w.Int64N(min(reach, pick(w, 3, 30, reach))+1)
}

func (w *world) spans() []*pb.Span {
	spans := []*pb.Span{keys.Point(w.key())}
	for range w.IntN(6) {
		spans = append(spans, pick(w, keys.Point(w.key()), &pb.Span{Start: w.key(), End: w.key()}, &pb.Span{Start: w.key()}))
	}
	return pick(w, keys.Normalize(spans), []*pb.Span{keys.All()})
}

func (w *world) filter() string {
	if len(w.rewinds) > 0 && w.IntN(4) == 0 {
		return pb.RewindTag(pick(w, w.rewinds...).Job)
	}
	return pick(w, "", "bad")
}

func (w *world) step() {
	switch roll := w.IntN(100); {
	case roll < 35:
		w.write()
	case roll < 38:
		w.writeFix()
	case roll < 48:
		w.rewind()
	default:
		w.background(w.now)
	}
}

// background takes a step that changes no answer, except that the threshold may rise as far as limit.
func (w *world) background(limit int64) {
	if w.meanwhile != nil {
		w.meanwhile()
	}
	n := pick(w, w.nodes[:]...)
	i := w.IntN(len(n.replicas))
	switch roll := w.IntN(55); {
	case roll < 2:
		w.split()
	case roll < 5:
		w.setThreshold(w.time(limit), limit)
	case roll < 11:
		w.must(n.engine.Flush())
	case roll < 13:
		w.snapshot(i)
	case n.replicas[i].pending != nil:
		w.commit(n, n.replicas[i].pending)
		n.replicas[i].pending = nil
	case w.indexing && w.IntN(3) == 0:
		w.keepIndex(n, n.replicas[i])
	case w.IntN(8) == 0 && w.settleFix(n, n.replicas[i]):
	case roll < 37:
		w.settle(n, n.replicas[i])
	default:
		w.collect(n, n.replicas[i])
	}
}

func (w *world) setThreshold(threshold, limit int64) {
	old := w.model.threshold
	w.model.threshold = threshold
	if w.highest = max(w.highest, w.model.threshold); w.pinning {
		w.highest = max(w.highest, limit)
		for _, r := range slices.Concat(w.nodes[0].replicas, w.nodes[1].replicas) {
			r.collectAgain(old)
		}
	}
}

func (w *world) commit(n *node, fill func(*mvcc.Batch)) {
	b := n.engine.NewBatch()
	fill(b)
	w.must(b.Commit())
}

// write makes one transaction, or a burst on one key that is long enough for seeks and range deletions.
func (w *world) write() {
	count, burst := pick(w, 1, 1, 3, len(w.keys)), w.IntN(40) == 0
	if burst {
		count = pick(w, 10, 200)
	}
	w.now += 1 + w.Int64N(2)
	key, tag := w.key(), w.tag()
	batches := []*mvcc.Batch{w.nodes[0].engine.NewBatch(), w.nodes[1].engine.NewBatch()}
	for range count {
		if burst {
			w.now++
		} else if key = w.key(); w.model.upTo(string(key), w.now)[0].at == w.now {
			continue
		}
		v := version{at: w.now, exists: w.IntN(4) > 0, tag: tag, share: pick(w, 0, w.Uint32())}
		if v.exists {
			// Few distinct values, so that a rewind or a diff often finds two equal.
			v.value = bytes.Repeat([]byte{byte(w.IntN(2))}, pick(w, 0, 1, 1, 1, 1500))
		}
		w.model.versions[string(key)] = append(w.model.versions[string(key)], v)
		stored := mvcc.Stored{Exists: v.exists, Value: v.value, Tag: v.tag, Share: v.share, Format1: true}
		w.index(key, v.at, &stored)
		for _, b := range batches {
			b.Write(mvcc.User, key, v.at, stored)
			// The other space must never show through.
			b.Write(mvcc.Meta, key, v.at+1, mvcc.Stored{Exists: true})
		}
	}
	for _, b := range batches {
		w.must(b.Commit())
	}
}

func (w *world) rewind() {
	m := &pb.Marker{Spans: w.spans(), To: w.time(w.now), OnlyTag: w.filter(), Job: uint64(len(w.rewinds) + 1)}
	if len(w.rewinds) > 0 && w.coin() {
		if undone := pick(w, w.rewinds[len(w.rewinds)-1], pick(w, w.rewinds...)); undone.At > w.model.threshold {
			m.Spans, m.To, m.OnlyTag = undone.Spans, undone.At-1, pb.RewindTag(undone.Job)
		}
	}
	w.now += 1 + w.Int64N(2)
	m.At = w.now
	w.rewinds = append(w.rewinds, m)
	w.model.rewind(m)
	if w.fault == forgetFilter {
		m = &pb.Marker{Spans: m.Spans, At: m.At, To: m.To, Job: m.Job}
	}
	w.mark(m)
}

// mark gives every replica its part of a marker.
func (w *world) mark(m *pb.Marker) {
	for _, n := range w.nodes {
		for _, r := range n.replicas {
			if r.markers = slices.Concat(r.markers, clipMarkers([]*pb.Marker{m}, r.span)); m.Rule != nil {
				r.rewound = m.At
			}
			if r.index != nil && m.Rule != nil && w.fault != indexMissesARewind {
				r.index.NoteRewind(m, r.staged)
			}
			switch {
			case r.index == nil || w.fault == indexMissesARewind:
			case m.Rule != nil && w.IntN(4) > 0:
				w.commit(n, func(b *mvcc.Batch) { r.index.SkipRewind(b, m.At, pick(w, 1, 10_000)) })
			default:
				r.index.Skip(m.At)
			}
		}
	}
}

func clipMarkers(markers []*pb.Marker, span *pb.Span) (clipped []*pb.Marker) {
	for _, m := range markers {
		if spans := keys.Clip(m.Spans, span); len(spans) > 0 {
			clipped = append(clipped, &pb.Marker{Spans: spans, At: m.At, To: m.To, OnlyTag: m.OnlyTag, Job: m.Job, Rule: m.Rule, Attempt: m.Attempt})
		}
	}
	return clipped
}

// reshaped returns a replica with r's data and none of its work in progress.
func (r *replica) reshaped(id uint64, span *pb.Span) *replica {
	return &replica{id: id, span: span, markers: clipMarkers(r.markers, span), staged: r.staged, fixes: clipFixes(r.fixes, span), rewound: r.rewound, collected: r.collected}
}

func (w *world) split() {
	key := w.key()
	for _, n := range w.nodes {
		i := slices.IndexFunc(n.replicas, func(r *replica) bool { return keys.Contains(r.span, key) })
		r := n.replicas[i]
		if bytes.Equal(r.span.Start, key) || len(n.replicas) >= 4 {
			return
		}
		right := r.reshaped(uint64(len(n.replicas)+2), &pb.Span{Start: key, End: r.span.End})
		if w.fault == splitLosesMarkers {
			right.markers = nil
		}
		left := r.reshaped(r.id, &pb.Span{Start: r.span.Start, End: key})
		w.commit(n, func(b *mvcc.Batch) {
			// A step that has just ended shares the split's batch.
			if r.pending != nil && w.coin() {
				r.pending(b)
				left, right = r.reshaped(left.id, left.span), r.reshaped(right.id, right.span)
			}
			halves := []*pb.Range{{Id: left.id, Span: left.span}, {Id: right.id, Span: right.span}}
			for from := b.SplitSpanDeletes(halves[0], halves[1], nil, 1); from != nil; {
				from = b.SplitSpanDeletes(halves[0], halves[1], from, 2)
			}
		})
		left.index, right.index = r.index, w.openIndex(n, right.id)
		if r.index != nil && w.IntN(4) > 0 {
			w.commit(n, func(b *mvcc.Batch) {
				right.index = r.index.Split(b, &pb.Range{Id: right.id, Span: right.span}, w.model.threshold)
			})
		}
		n.replicas = slices.Replace(n.replicas, i, i+1, left, right)
	}
}

func (w *world) snapshot(i int) {
	sender := w.IntN(2)
	from, to := w.nodes[sender], w.nodes[1-sender]
	r := from.replicas[i]
	w.must(copyRange(from.engine, to.engine, r.id, r.span, pick(w, 1, 100, 1<<20), w.indexPlan(to, r)))
	to.replicas[i] = r.reshaped(r.id, r.span)
	to.replicas[i].index = w.openIndex(to, r.id)
	if w.fault == snapshotLosesMarkers {
		to.replicas[i].markers = nil
	}
}

func copyRange(from, to *mvcc.Engine, id uint64, span *pb.Span, pieceBytes int, index mvcc.ChangeIndexPlan) error {
	out, err := from.NewOutgoing(id, mvcc.User, span)
	if err != nil {
		return err
	}
	defer out.Close()
	in, err := to.NewIncoming(id, mvcc.User, span)
	if err == nil {
		in.BuildChangeIndex(func([]mvcc.Record) mvcc.ChangeIndexPlan { return index })
	}
	for last := false; !last && err == nil; {
		var data []byte
		if data, last, err = out.Next(pieceBytes); err == nil {
			err = in.Add(data)
		}
	}
	if err == nil {
		_, err = in.Commit(span)
	}
	if err == nil {
		_, err = in.StoreChangeIndex(nil)
	}
	return err
}

func (w *world) read(n *node, r *replica, markers []*pb.Marker, f func(*mvcc.Reader)) {
	view := mvcc.View{
		Range: r.id, Span: r.span, Markers: markers, Staged: r.staged, Fixes: r.fixes, Threshold: w.model.threshold, Rewound: r.rewound, ChangeIndex: r.indexView(),
	}
	if w.pinning && w.highest > view.Threshold {
		view.Threshold, view.Pinned = w.highest, []*pb.Pinned_Part{{Span: r.span, Threshold: w.model.threshold}}
	}
	reader, err := n.engine.NewReader(view)
	if err == nil && n == w.nodes[0] { // the other is sent its shared sets, and spells them out
		reader.ShareSpans(1)
	}
	w.must(err)
	reader.StoreBackTo()
	reader.AbridgeAfter([]int{0, 0, 3, 256}[w.now%4])
	f(reader)
	w.must(reader.Close())
}

func (w *world) budget() int { return pick(w, 1, 15, 60, 400, 100_000) }

func (w *world) settle(n *node, r *replica) {
	if len(r.markers) == 0 {
		return
	}
	if w.fault == settleNewestFirst && r.settleFrom == nil {
		last := len(r.markers) - 1
		r.markers = slices.Concat(r.markers[last:], r.markers[:last])
	}
	if r.index != nil && r.settleFrom == nil {
		r.settlePass = r.index.BeginSettling(r.markers[0])
	}
	w.read(n, r, r.markers, func(reader *mvcc.Reader) {
		reader.Continue(r.settlePass)
		edits, resume, err := reader.Settle(r.settleFrom, w.budget())
		w.must(err)
		r.pending = func(b *mvcc.Batch) {
			b.Apply(edits)
			if r.settleFrom = resume; resume == nil || w.fault == dropUnsettledMarker {
				r.collectAgain(r.markers[0].To)
				r.markers, r.settleFrom = r.markers[1:], nil
			}
		}
	})
}

func (w *world) collect(n *node, r *replica) {
	markers := r.markers
	if w.fault == collectPastMarker {
		markers = nil
	}
	if r.collectFrom == nil || w.IntN(10) == 0 {
		r.collectFrom, r.collectSince, r.collectTo, r.reached = nil, r.collected, w.highest, w.highest
	}
	if threshold := w.model.threshold; w.fault == collectPastPin {
		w.model.threshold = w.highest
		defer func() { w.model.threshold = threshold }()
	}
	w.read(n, r, markers, func(reader *mvcc.Reader) {
		edits, resume, err := reader.Collect(r.collectFrom, r.collectSince, r.collectTo, w.budget())
		if w.must(err); resume == nil {
			w.must(reader.CollectChangeIndex(edits, r.collectTo))
		}
		r.pending = func(b *mvcc.Batch) {
			b.Apply(edits)
			if r.collectFrom = resume; resume == nil {
				if r.collected = r.reached; r.index != nil {
					r.index.Dropped(r.collectTo)
				}
			}
		}
	})
}

func (r *replica) collectAgain(after int64) {
	r.collected, r.reached = min(r.collected, after), min(r.reached, after)
}

// finish does all of a node's background work.
func (w *world) finish(n *node) {
	for _, r := range n.replicas {
		for r.pending != nil || len(r.markers)+len(r.fixes) > 0 || r.collected < w.highest {
			switch {
			case r.pending != nil:
				w.commit(n, r.pending)
				r.pending = nil
			case w.settleFix(n, r):
			case len(r.markers) > 0:
				w.settle(n, r)
			default:
				w.collect(n, r)
			}
		}
	}
}

// drain finishes a node's work, and checks that exactly the versions still needed are left.
func (w *world) drain(n *node) error {
	w.finish(n)
	for _, r := range n.replicas {
		var got uint64
		w.read(n, r, nil, func(reader *mvcc.Reader) {
			var err error
			_, _, got, err = reader.SplitKey(0)
			w.must(err)
		})
		if want := w.neededBytes(r.span); got != want {
			return fmt.Errorf("%s stores %d bytes, want %d", keys.Format(r.span), got, want)
		}
	}
	return nil
}

func (w *world) neededBytes(span *pb.Span) (total uint64) {
	for _, key := range w.model.keysIn([]*pb.Span{span}) {
		for _, v := range w.model.upTo(key, w.now) {
			if v.exists || v.at > w.model.threshold {
				total += mvcc.Size([]byte(key), mvcc.Stored{Value: v.value, Tag: v.tag, Share: v.share, Format1: true})
			}
			if v.at <= w.model.threshold {
				break
			}
		}
	}
	return total
}
