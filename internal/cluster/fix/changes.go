package fix

import (
	"bytes"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// nodesAtOnce bounds the answers that a listing waits for. Each may be a few MiB.
const nodesAtOnce = 64

// listChanges gives take what has happened to some spans from a timestamp up to the pass's, one at a time and in no order.
// It may give one twice. It returns the erased keys among the spans, of which it knows nothing.
func (p *pass) listChanges(ctx context.Context, spans []*pb.Span, since int64, kind *pb.ChangesQuery, take func(*pb.KeyChange)) ([]*pb.Span, error) {
	var erased route.Erased
	ctx = route.WithErased(ctx, &erased)
	q := &pb.FixQuery{Fix: &pb.Fix{Job: p.Fix.Job}, To: since, Fenced: p.fenced, Changes: kind}
	request := func(spans []*pb.Span) *pb.Request {
		return &pb.Request{Pinned: true, Op: &pb.Request_Page{Page: &pb.Page{Spans: spans, At: p.at, Query: &pb.Page_Fix{Fix: q}}}}
	}
	for len(spans) > 0 {
		asked := spans[:spansAtOnce(spans)]
		var rest []*pb.Span
		err := p.persist(ctx, func(ctx context.Context, _ int) error {
			division, err := p.Router.Divide(ctx, asked)
			if err != nil {
				return err
			}
			return p.Router.Ask(ctx, division, route.Question{Request: request, Width: nodesAtOnce, Take: func(a route.Answer) error {
				p.mu.Lock()
				defer p.mu.Unlock()
				page := a.Response.GetPage()
				if page.GetMore() {
					if bytes.Compare(page.Resume, a.Spans[0].Start) <= 0 {
						return pb.Errorf(pb.Code_INTERNAL, "a page of %s made no progress", keys.Format(keys.Hull(a.Spans)))
					}
					rest = append(rest, keys.Clip(a.Spans, &pb.Span{Start: page.Resume})...)
				}
				for _, change := range page.GetKeyChanges() {
					take(change)
				}
				return a.Err
			}})
		})
		if err != nil {
			return nil, err
		}
		spans = append(keys.Normalize(rest), spans[len(asked):]...)
	}
	return erased.Spans(), nil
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
