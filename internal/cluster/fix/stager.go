package fix

import (
	"bytes"
	"context"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A stager sends to so many ranges at once, and has so many pieces in flight at each.
const rangesAtOnce, piecesAtOnce = 64, 2

// stager gathers a round's versions, and has their ranges log them. Within a round a key must get only one, since
// a late copy of a piece may follow any other of its round. A nil stager, as a preview has, does nothing.
type stager struct {
	*Env
	// stage has what the pieces have in common.
	stage *pb.Stage
	by    mvcc.Stored
	// erased has keys that get a retraction in place of any version.
	erased []*pb.Span

	packed   []byte
	versions []stagedVersion
}

// stagedVersion is packed[from:to].
type stagedVersion struct {
	key      []byte
	from, to int
}

func (e *Env) newStager(stage *pb.Stage, user string) *stager {
	if stage == nil {
		return nil
	}
	// To all but a rewind, a fix is one batch.
	return &stager{Env: e, stage: stage, by: mvcc.Stored{Tag: pb.FixTag(stage.Job), User: user, Client: pb.FixClient, Sequence: stage.Job, Alone: true, Count: 1}}
}

// add keeps the key until the next flush.
func (s *stager) add(key []byte, v *mvcc.Stored) {
	from := len(s.packed)
	if keys.Has(s.erased, key) {
		v = nil
	}
	s.packed = mvcc.AppendStaged(s.packed, key, v)
	s.versions = append(s.versions, stagedVersion{key, from, len(s.packed)})
}

// retract takes back whatever has been staged for a key.
func (s *stager) retract(key []byte) { s.add(key, nil) }

// put stages a value or a deletion. Without links it is a transaction by itself.
func (s *stager) put(key, value []byte, exists bool, links []byte) {
	v := s.by
	v.Exists, v.Value, v.Links = exists, value, links
	s.add(key, &v)
}

// sum is some adds to one key, which become one version.
type sum struct {
	links  []byte
	amount int64
	// size is that of all the amounts together, or more than any number.
	size uint64
}

func (s *sum) add(l chain.Link) {
	s.links, s.amount = chain.AppendLink(s.links, l), s.amount+l.Amount
	s.size += min(chain.Size(l.Amount), 1<<63-s.size)
}

// fits reports whether any of the adds could be made to a key, since later rewinds may switch any. A nil key is absent.
func (s *sum) fits(k *pb.KeyChange) bool {
	return !k.GetText() && chain.Size(k.GetNumber()) < 1<<63-s.size
}

// addTo stages a sum that fits, with some entries after its links.
func (s *stager) addTo(key []byte, k *pb.KeyChange, sum *sum, ending []byte) {
	v := s.by
	v.Exists, v.Value, v.Added, v.Amount, v.Links = true, keys.AppendNumber(nil, k.GetNumber()+sum.amount), true, sum.amount, slices.Concat(sum.links, ending)
	s.add(key, &v)
}

// flushIfFull bounds the stager's memory.
func (s *stager) flushIfFull(ctx context.Context) error {
	if len(s.packed) < workBytes/2 {
		return nil
	}
	return s.flush(ctx)
}

// flush returns once the ranges have logged all that it has been given.
func (s *stager) flush(ctx context.Context) error {
	if s == nil || len(s.versions) == 0 {
		return nil
	}
	all := s.versions
	defer func() { s.packed, s.versions = s.packed[:0], all[:0] }()
	slices.SortFunc(all, func(a, b stagedVersion) int { return bytes.Compare(a.key, b.key) })
	spans := []*pb.Span{spanOf(all)}
	if bounds := s.Router.Directory().Bounds(all[0].key); bounds == nil || !keys.Encloses(bounds, spans[0]) {
		spans = make([]*pb.Span, len(all))
		for i, v := range all {
			spans[i] = keys.Point(v.key)
		}
		spans = keys.Normalize(spans)
	}
	return s.Router.Each(ctx, spans, rangesAtOnce, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		hull := keys.Hull(part)
		own := all[sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].key, hull.Start) >= 0 }):]
		pieces := s.cut(own[:sort.Search(len(own), func(i int) bool { return !keys.Below(own[i].key, hull.End) })])
		return each(s.Runtime, len(pieces), piecesAtOnce, func(i int) error { return s.send(ctx, pieces[i]) })
	})
}

func spanOf(versions []stagedVersion) *pb.Span {
	return &pb.Span{Start: versions[0].key, End: keys.Next(versions[len(versions)-1].key)}
}

func (s *stager) cut(versions []stagedVersion) (pieces [][]stagedVersion) {
	for len(versions) > 0 {
		n := 0
		for size := 0; n < min(len(versions), s.Limits.BatchWrites) && size < s.Limits.BatchBytes; n++ {
			size += versions[n].to - versions[n].from
		}
		pieces, versions = append(pieces, versions[:n]), versions[n:]
	}
	return pieces
}

func (s *stager) send(ctx context.Context, versions []stagedVersion) error {
	size := 0
	for _, v := range versions {
		size += v.to - v.from
	}
	piece := narrowed(s.stage, spanOf(versions))
	piece.Fix.Count, piece.Fix.Versions = uint32(len(versions)), make([]byte, 0, size)
	for _, v := range versions {
		piece.Fix.Versions = append(piece.Fix.Versions, s.packed[v.from:v.to]...)
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, WorkTimeout)
	defer cancel()
	_, err := s.Router.Do(ctx, &pb.Request{Op: &pb.Request_Stage{Stage: piece}})
	return err
}
