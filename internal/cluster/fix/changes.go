package fix

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// nodesAtOnce bounds the answers that a listing waits for. Each may be a few MiB.
const nodesAtOnce = 64

// errEnoughChanges ends a sweep of the ranges.
var errEnoughChanges = errors.New("a round has as many changes as it can hold")

// listChanges gives take what has happened to some spans from a timestamp up to the pass's, one at a time and in no order.
// It returns the erased keys among the spans.
func (p *pass) listChanges(ctx context.Context, spans []*pb.Span, since int64, kind *pb.ChangesQuery, take func(*pb.KeyChange)) ([]*pb.Span, error) {
	erased, _, err := p.listSomeChanges(ctx, spans, since, kind, func(c *pb.KeyChange) int { take(c); return 0 })
	return erased, err
}

// listSomeChanges is listChanges, but it stops once take holds as many bytes as a round may. It has given no change of the rest.
func (p *pass) listSomeChanges(ctx context.Context, spans []*pb.Span, since int64, kind *pb.ChangesQuery, take func(*pb.KeyChange) (held int)) (_, rest []*pb.Span, _ error) {
	var erased route.Erased
	ctx = route.WithErased(ctx, &erased)
	q := &pb.FixQuery{Fix: &pb.Fix{Job: p.Fix.Job}, To: since, Fenced: p.fenced, SeesErased: p.seesErased(), Changes: kind}
	request := func(spans []*pb.Span) *pb.Request {
		return &pb.Request{Pinned: true, Op: &pb.Request_Page{Page: &pb.Page{Spans: spans, At: p.at, Query: &pb.Page_Fix{Fix: q}}}}
	}
	// A sweep that is cut short wastes the pages that are on their way, so none begins once half the room is taken.
	room, held := int(min(p.Memory/8, p.Limits.RoundBytes)), 0
	for len(spans) > 0 && held <= room/2 {
		n := spansAtOnce(spans)
		unlisted := spans[:n]
		err := p.persist(ctx, func(ctx context.Context, _ int) error {
			division, err := p.Router.Divide(ctx, unlisted)
			if err != nil {
				return err
			}
			var listed, more []*pb.Span
			err = p.Router.Ask(ctx, division, route.Question{Request: request, Width: nodesAtOnce, Take: func(a route.Answer) error {
				p.mu.Lock()
				defer p.mu.Unlock()
				page, covered := a.Response.GetPage(), a.Spans
				switch {
				case a.Err != nil:
					return a.Err
				case held > room:
					return errEnoughChanges
				case page.GetMore() && bytes.Compare(page.Resume, a.Spans[0].Start) <= 0:
					return pb.Errorf(pb.Code_INTERNAL, "a page of %s made no progress", keys.Format(keys.Hull(a.Spans)))
				case page.GetMore():
					covered, more = keys.Clip(a.Spans, &pb.Span{End: page.Resume}), append(more, keys.Clip(a.Spans, &pb.Span{Start: page.Resume})...)
				}
				for _, change := range page.GetKeyChanges() {
					held += take(change)
				}
				listed = append(listed, covered...)
				return nil
			}})
			if err == nil {
				unlisted = keys.Normalize(more)
			} else if unlisted = keys.Subtract(unlisted, keys.Normalize(listed)); held > room || len(unlisted) == 0 {
				return nil
			}
			return err
		})
		if err != nil {
			return nil, nil, err
		}
		spans = slices.Concat(unlisted, spans[n:])
	}
	return erased.Spans(), spans, nil
}

// spansAtOnce returns how many of some spans one request can have. It leaves room for those that the ranges' bounds cut in two.
func spansAtOnce(spans []*pb.Span) (n int) {
	for size := 0; n < min(len(spans), keys.MaxRewindSpans/2) && size < keys.MaxSpanBytes/2; n++ {
		size += spans[n].SizeVT()
	}
	return n
}

// readNumbers gives take those of some keys that exist.
func (p *pass) readNumbers(ctx context.Context, of [][]byte, take func(*pb.KeyChange)) (erased []*pb.Span, _ error) {
	if len(of) == 0 {
		return nil, nil
	}
	return p.listChanges(ctx, keys.Points(slices.Clone(of)), p.at, &pb.ChangesQuery{All: true}, take)
}

func spanOfChange(c *pb.KeyChange) *pb.Span {
	if c.Span {
		return &pb.Span{Start: c.Key, End: c.End}
	}
	return keys.Point(c.Key)
}
