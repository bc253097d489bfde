package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"iter"
	"math"
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// MaxRewindKeys bounds a rewind whose spans are all single keys, and which has no filter.
const MaxRewindKeys = keys.MaxListedKeys

// listLimits say when a plan's keys go as a list, and how that is cut up.
type listLimits struct {
	// spans is the most that a request takes, and outline about how many stand for a list.
	spans, outline int
	// chunk is how many keys are read in one request.
	chunk, pieceBytes int
}

var (
	usualLists = listLimits{spans: keys.MaxRewindSpans, outline: 200, chunk: 10_000, pieceBytes: 256 << 10}
	// With smallLists, the few keys of a simulation take every path.
	smallLists = listLimits{spans: 3, outline: 2, chunk: 3, pieceBytes: 10}
)

const (
	// listWidth is how many pieces are sent at once, and chunkWidth how many chunks are read.
	listWidth, chunkWidth = 4, 32
	// spreadBy is a prime above the number of chunks.
	spreadBy = 1237
)

// keyList is the keys of a plan that has too many spans for a request, or too long ones. They ascend, and share the plan's memory.
type keyList struct {
	listLimits
	keys [][]byte
}

// outline returns a plan's list, and the plan with a few spans in its place. A plan of up to most spans needs none.
func (c planner) outline(plan RewindPlan, most int) (RewindPlan, *keyList, error) {
	l, err := c.listOf(plan, most)
	if l != nil && err == nil {
		plan.Spans = l.spansAround()
	}
	return plan, l, err
}

// listOf returns nil for a plan that needs no list, or cannot have one.
func (c planner) listOf(plan RewindPlan, most int) (*keyList, error) {
	if len(plan.Spans) <= most && fitRecord(plan.Spans) || plan.Undo != 0 || !plan.filter().Empty() ||
		slices.ContainsFunc(plan.Spans, func(s Span) bool { return !keys.IsPoint(&pb.Span{Start: s.Start, End: s.End}) }) {
		return nil, nil
	}
	if len(plan.Spans) > MaxRewindKeys {
		return nil, errorf(ErrLimit, "the rewind lists %d keys; the limit is %d", len(plan.Spans), MaxRewindKeys)
	}
	l := &keyList{c.lists, make([][]byte, len(plan.Spans))}
	for i, s := range plan.Spans {
		if err := keys.CheckKey(s.Start); err != nil {
			return nil, err
		}
		l.keys[i] = s.Start
	}
	slices.SortFunc(l.keys, bytes.Compare)
	l.keys = slices.CompactFunc(l.keys, bytes.Equal)
	return l, nil
}

// fitRecord reports whether spans are surely short enough for a rewind's record.
func fitRecord(spans []Span) bool {
	const framing = 9
	size := 0
	for _, s := range spans {
		size += framing + len(s.Start) + len(s.End)
	}
	return size <= keys.MaxSpanBytes
}

// without returns the list less the keys of a set, for reading what its rewind would change. It uses the list up.
func (l *keyList) without(leave []*pb.Span) *keyList {
	if l != nil {
		l.keys = slices.DeleteFunc(l.keys, func(key []byte) bool { return keys.Has(leave, key) })
	}
	return l
}

// spansAround returns a few spans that hold the keys. They end where neighbours share the least, so that they
// stay within the prefixes that the user has rights over, and take in few other keys.
func (l *keyList) spansAround() (spans []Span) {
	shared := func(i int) int { return keys.SharedPrefix(l.keys[i-1], l.keys[i]) }
	var gaps [keys.MaxKey + 1]int
	for i := 1; i < len(l.keys); i++ {
		gaps[shared(i)]++
	}
	least := 0
	for cuts := 0; least < len(gaps) && cuts+gaps[least] < l.outline; least++ {
		cuts += gaps[least]
	}
	for i, first := 1, 0; i <= len(l.keys); i++ {
		if i == len(l.keys) || shared(i) < least {
			spans, first = append(spans, Span{l.keys[first], keys.Next(l.keys[i-1])}), i
		}
	}
	return spans
}

// pack returns the list's pieces, and what a start says of them but for the id.
func (l *keyList) pack() (pieces []keys.List, _ *pb.KeyList, _ error) {
	digest, total := sha256.New(), 0
	for rest := l.keys; len(rest) > 0; {
		n := 0
		for size := 0; n < len(rest) && size < l.pieceBytes; n++ {
			size += 4 + len(rest[n])
		}
		piece := keys.PackList(n, func(i int) []byte { return rest[i] })
		digest.Write(piece)
		if pieces, rest, total = append(pieces, piece), rest[n:], total+len(piece); total > keys.MaxListBytes || len(pieces) > keys.MaxListPieces {
			return nil, nil, errorf(ErrLimit, "the rewind's keys are too long: a list may have %d MiB", keys.MaxListBytes>>20)
		}
	}
	return pieces, &pb.KeyList{Pieces: uint32(len(pieces)), Keys: uint64(len(l.keys)), Digest: digest.Sum(nil)}, nil
}

// keepWithinPins cuts a start's spans down to the pins that hold all of its list, if any do. The keys between those may have lost
// their history, or lose it before an undo, which later pins are enough for. A preview's pin stands for those that have been released.
func (c planner) keepWithinPins(ctx context.Context, l *keyList, start *pb.StartRewind) error {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	pins := resp.GetPolicy().GetPins()
	for _, held := range [][]*pb.Span{
		keys.PinnedByName(pins, start.To), keys.PinnedByName(pins, math.MaxInt64), keys.Pinned(pins, start.To, keys.NamedPin, keys.PreviewPin),
	} {
		pinned := keys.Common(start.Spans, held)
		lacks := func(key []byte) bool { return !keys.Has(pinned, key) && !keys.Has(start.Leave, key) }
		if len(keys.Subtract(pinned, start.Leave)) > 0 && len(pinned) <= keys.MaxRewindSpans && !slices.ContainsFunc(l.keys, lacks) {
			start.Spans = pinned
			break
		}
	}
	return err
}

// upload stores a list in the cluster, and adds it to a start.
func (c planner) upload(ctx context.Context, l *keyList, start *pb.StartRewind) error {
	pieces, list, err := l.pack()
	if err != nil {
		return err
	}
	if err := c.keepWithinPins(ctx, l, start); err != nil {
		return err
	}
	list.Id, start.List = c.rt.Uint64()|1, list
	errs := make([]error, listWidth)
	sched.Parallel(c.rt, listWidth, listWidth, func(lane int) {
		for i := lane; i < len(pieces) && errs[lane] == nil; i += listWidth {
			piece := &pb.StartRewind{Spans: start.Spans, To: start.To, List: list, Piece: &pb.ListPiece{Index: uint32(i), Keys: pieces[i]}}
			_, errs[lane] = c.ask(ctx, &pb.Request{Op: &pb.Request_StartRewind{StartRewind: piece}})
		}
	})
	return cmp.Or(errs...)
}

// chunks divides the keys from start onward among requests.
func (l *keyList) chunks(start []byte) [][][]byte {
	first, _ := slices.BinarySearchFunc(l.keys, start, bytes.Compare)
	return slices.Collect(slices.Chunk(l.keys[first:], l.chunk))
}

// mapChunks calls f for the spans of each of a list's chunks, many at once, and joins the results in order.
func mapChunks[T any](rt sched.Runtime, l *keyList, f func([]Span) ([]T, error)) ([]T, error) {
	chunks := l.chunks(nil)
	results := make([][]T, len(chunks))
	var failed atomic.Pointer[error]
	sched.Parallel(rt, len(chunks), chunkWidth, func(i int) {
		// Neighbours are in one range, so those under way are spread over the list.
		if i = i * spreadBy % len(chunks); failed.Load() == nil {
			var err error
			if results[i], err = f(each(chunks[i], Key)); err != nil {
				failed.CompareAndSwap(nil, &err)
			}
		}
	})
	if err := failed.Load(); err != nil {
		return nil, *err
	}
	return slices.Concat(results...), nil
}

// summarizeList is summarize for a query of a list's keys, or of its own spans if the list is nil.
func (c planner) summarizeList(ctx context.Context, l *keyList, q query) (Summary, error) {
	if l == nil {
		return summarize(c.pages(ctx, q))
	}
	pages, err := mapChunks(c.rt, l, func(spans []Span) (pages []*pb.PageResult, err error) {
		q := q
		q.spans = spans
		_, err = total(c.pages(ctx, q), func(page *pb.PageResult) { pages = append(pages, page) })
		return pages, err
	})
	if err != nil {
		return Summary{}, err
	}
	return summarize(func(yield func(*pb.PageResult, error) bool) {
		for _, page := range pages {
			if !yield(page, nil) {
				return
			}
		}
	})
}

// listPages is pages for a query of a list's keys, or of its own spans if the list is nil. It must name its timestamp.
func (c planner) listPages(ctx context.Context, l *keyList, q query) iter.Seq2[*pb.PageResult, error] {
	if l == nil {
		return c.pages(ctx, q)
	}
	return func(yield func(*pb.PageResult, error) bool) {
		chunks, limited := l.chunks(q.start), q.limit > 0
		q.start = nil
		for _, chunk := range chunks {
			q.spans = each(chunk, Key)
			for page, err := range c.pages(ctx, q) {
				if limited {
					q.limit -= int(page.GetCount())
				}
				if !yield(page, err) || err != nil || limited && q.limit <= 0 {
					return
				}
			}
		}
	}
}
