package fix

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// peaks has, by key, numbers that have fallen below a backup's. They may have been drawn from between its moment and their fall.
type peaks map[string]*pb.LoweredNumber

func (p peaks) saw(key []byte, number int64) {
	if n := p[string(key)]; n != nil {
		n.Was = max(n.Was, number)
	}
}

// findPeaks sets each Was to the most that its key has held between a restore's moment and a timestamp. It refuses if that is not known.
func (e *Env) findPeaks(ctx context.Context, r *pb.FixRestore, at int64, lowered []*pb.LoweredNumber) error {
	p := peaks{}
	var spans []*pb.Span
	for _, n := range lowered { // in key order
		p[string(n.Key)], spans = n, append(spans, keys.Point(n.Key))
	}
	err := e.peaksInHistory(ctx, p, spans, r.At, at)
	if pb.Is(err, pb.Code_TOO_OLD) {
		var upTo int64
		if upTo, err = e.Backups().NumbersSince(ctx, r.Url, spans, r.At, p.saw); err == nil {
			err = e.peaksInHistory(ctx, p, spans, upTo, at)
		}
	}
	if pb.Is(err, pb.Code_TOO_OLD) || pb.Is(asFinal(err), pb.Code_NOT_FOUND) {
		n := lowered[0]
		return pb.Errorf(pb.Code_REFUSED, "it leaves numbers that have fallen since the backup, such as %.80q from at least %d to %d. "+
			"The backups and the cluster's history do not cover all the time since, so Ebb cannot know how high they were, and does not raise them: "+
			"use `ebb add` to raise each past the last number that was issued; "+
			"or, if they are no counters, add --ignore-always-leave and name with --leave all that should stay", n.Key, n.Was, n.GetNow())
	}
	return err
}

func (e *Env) peaksInHistory(ctx context.Context, p peaks, spans []*pb.Span, after, at int64) error {
	for len(spans) > 0 && after < at {
		page, err := e.page(ctx, &pb.Page{Spans: spans, At: at, Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: after, LoweredNumbers: true}}})
		if err != nil {
			return err
		}
		for _, n := range page.LoweredNumbers {
			p.saw(n.Key, n.Was)
		}
		if !page.More {
			break
		}
		spans = keys.Clip(spans, &pb.Span{Start: page.Resume})
	}
	return nil
}
