package query_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// readVersions pages through a query of every key. Each page comes from either node, and has limits of its own.
func (l *ledger) readVersions(at int64, q *pb.VersionsQuery) *pb.VersionsResult {
	all := new(pb.VersionsResult)
	read := func(i int, span *pb.Span, q *pb.VersionsQuery) (page *pb.PageResult) {
		n, request := pick(l.world, l.nodes[:]...), &pb.Page{Spans: []*pb.Span{span}, At: at, Query: &pb.Page_Versions{Versions: q}}
		l.read(n, n.replicas[i], n.replicas[i].markers, func(reader *mvcc.Reader) {
			var err error
			page, err = query.Run(reader, request, query.Limits{Bytes: pick(l.world, 3, 200, 1<<20), Work: l.budget()})
			l.must(err)
		})
		all.Versions = append(all.Versions, page.KeyVersions.GetVersions()...)
		all.DeletedSpans = append(all.DeletedSpans, page.KeyVersions.GetDeletedSpans()...)
		return page
	}
	var readSpan func(i int, span *pb.Span, q *pb.VersionsQuery)
	readSpan = func(i int, span *pb.Span, q *pb.VersionsQuery) {
		for rest, more := span, true; more; {
			page := read(i, rest, q)
			rest, more = &pb.Span{Start: page.Resume, End: rest.End}, page.More
			if found := page.KeyVersions; found.GetUnfinishedDeletesFrom() != 0 {
				next := q.CloneVT()
				next.SpanDeletesFrom = found.UnfinishedDeletesFrom
				readSpan(i, &pb.Span{Start: found.UnfinishedDeletesStart, End: found.UnfinishedDeletesEnd}, next)
			}
			for page.KeyVersions.GetUnfinishedAt() != 0 {
				l.seen["a page that ends inside a key"]++
				next := q.CloneVT()
				next.UpTo = page.KeyVersions.UnfinishedAt
				page = read(i, keys.Point(page.KeyVersions.UnfinishedKey), next)
			}
		}
	}
	for i, r := range l.nodes[0].replicas {
		readSpan(i, r.span, q)
	}
	return all
}

func eagerVersion(v *pb.KeyVersion) eager.Version {
	return eager.Version{At: v.GetAt(), Exists: v.GetExists(), Value: string(v.GetValue()), Tag: v.GetTag(), User: v.GetUser(), Added: v.GetAdded(), Amount: v.GetAmount()}
}

func (l *ledger) checkVersions() error {
	at := l.time(l.now)
	q := &pb.VersionsQuery{From: l.time(at), Previous: l.coin(), Filter: pick(l.world, nil, nil, &pb.Filter{Tags: []string{"bad/1"}})}
	if l.coin() {
		q.Partition = &pb.Partition{Index: l.Uint32N(2), Count: 2, ByKey: l.coin()}
	}
	answer := l.readVersions(at, q)
	if again := l.readVersions(at, q); !proto.Equal(answer, again) {
		return fmt.Errorf("%v as of %d gives both %v and %v", q, at, answer, again)
	}
	got := answer.Versions
	for _, key := range l.names {
		history := append([]eager.Version{{}}, l.eager.History(key, at)...)
		for i, want := range slices.Backward(history) {
			if want.At <= q.From || q.Filter != nil && want.Tag != "bad/1" || !q.Partition.Has([]byte(key), want.At) {
				continue
			}
			if len(got) == 0 || string(got[0].Key) != key || eagerVersion(got[0]) != want || q.Previous && !l.same(eagerVersion(got[0].Previous), history[i-1]) {
				return fmt.Errorf("%v as of %d: want %s to go from %+v to %+v, and the rest of the answer is %v", q, at, key, history[i-1], want, got)
			}
			got = got[1:]
		}
	}
	if len(got) > 0 {
		return fmt.Errorf("%v as of %d also lists %v", q, at, got)
	}
	return nil
}

// replaceWithCopy gives a node a new engine, which holds only a full copy that spoil has had its way with.
func (l *ledger) replaceWithCopy(n *node, spoil func(*pb.VersionsResult)) {
	copied := l.readVersions(l.now, &pb.VersionsQuery{From: l.model.threshold, Copy: true, Unchanged: true, PagesSpanDeletes: true})
	spoil(copied)
	l.must(n.engine.Close())
	var err error
	n.engine, err = mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true})
	l.must(err)
	l.commit(n, func(b *mvcc.Batch) {
		for _, v := range copied.Versions {
			b.Write(mvcc.User, v.Key, v.At, mvcc.StoredOf(v))
		}
		for _, r := range n.replicas {
			for _, piece := range copied.DeletedSpans {
				for _, span := range keys.Clip([]*pb.Span{{Start: piece.Start, End: piece.End}}, r.span) {
					piece = piece.CloneVT()
					piece.Start, piece.End = span.Start, span.End
					b.CopySpanDelete(r.id, piece)
				}
			}
		}
	})
	for i, r := range n.replicas {
		n.replicas[i] = &replica{id: r.id, span: r.span, rewound: r.rewound, index: l.openIndex(n, r.id)}
	}
}

// runWith runs transactions, rewinds and background work, and now and then something more.
func (l *ledger) runWith(more func() error) error {
	defer l.close()
	for step := range 200 {
		var err error
		switch roll := l.IntN(100); {
		case roll < 40:
			l.transact()
		case roll < 52:
			err = l.rewind(false)
		case roll < 58:
			err = more()
		default:
			l.idle()
		}
		if err != nil {
			return fmt.Errorf("step %d: %w", step, err)
		}
	}
	return nil
}

func TestVersionsEqualTheEagerModel(t *testing.T) {
	seen := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		l := newLedger(t, seed, seen)
		if err := l.runWith(l.checkVersions); err != nil {
			t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run VersionsEqual -seed %d -seeds 1", err, seed)
		}
	}
	if seen["a page that ends inside a key"] == 0 {
		t.Error("no page ended inside a key")
	}
}

func TestACopyIsRepairedAndUndoneLikeTheOriginal(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		l := newLedger(t, seed, map[string]int{})
		l.queue = seed%4 == 0
		err := l.runWith(func() error {
			l.replaceWithCopy(pick(l.world, l.nodes[:]...), func(*pb.VersionsResult) {})
			return errors.Join(l.checkReads(), l.checkVersions())
		})
		if err != nil {
			t.Fatalf("%v\nrepeat with: go test ./internal/storage/query -run ACopyIs -seed %d -seeds 1", err, seed)
		}
	}
}

func TestACopyThatLacksAnythingIsRepairedWrongly(t *testing.T) {
	for name, spoil := range map[string]func(*pb.VersionsResult){
		"span deletes": func(r *pb.VersionsResult) { r.DeletedSpans = nil },
		"the switches of span deletes": func(r *pb.VersionsResult) {
			for _, piece := range r.DeletedSpans {
				piece.Switched, piece.BackTo = nil, nil
			}
		},
		"what rewinds switched": func(r *pb.VersionsResult) {
			for _, v := range r.Versions {
				v.Switched = nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(200) {
				l := newLedger(t, seed, map[string]int{})
				l.queue = seed%2 == 0
				if l.runWith(func() error {
					for _, n := range l.nodes {
						l.replaceWithCopy(n, spoil)
					}
					return nil
				}) != nil {
					return
				}
			}
			t.Error("no seed noticed")
		})
	}
}
