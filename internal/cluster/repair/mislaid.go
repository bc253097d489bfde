package repair

import (
	"context"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Until an upgrade has ended, a range may lack the record of a span delete that a split of the second release mislaid.
// The record matters only in a key that the span delete found absent. So a plan that is read before the mending
// stands unless it could change what lies beneath such an absence.

// mislaid is what a plan knows of that.
type mislaid struct {
	// firstRead is the timestamp of the plan's first reading, and sifted how far it has been searched for such keys.
	firstRead, sifted int64
	exposed           bool
}

var (
	errUnmended = pb.Errorf(pb.Code_REFUSED, "it could revive deleted keys, and the upgrade has yet to mend the span deletes that may have covered them: "+
		"try again a few seconds after every node is up with this build (see `ebb status`), leave those keys, or use a rewind without a filter")
	errJustMended = pb.Errorf(pb.Code_CONFLICT, "the plan was begun before the upgrade had ended")
)

// AwaitsMending reports whether the plan is refused only until the mending has ended.
func (p *Plan) AwaitsMending() bool { return p.exposed }

// checkMislaid sets exposed, or fails if a new plan would do.
func (p *Plan) checkMislaid(ctx context.Context) error {
	if p.env.HasSplit == nil || !p.Rule.Selective() {
		return nil
	}
	mended := p.env.Policy().MendedAt()
	if mended <= p.firstRead {
		p.exposed = false
		return nil
	}
	if !p.exposed {
		if split, err := p.env.HasSplit(ctx); err != nil || !split {
			return err
		}
		if err := p.siftAbsences(ctx); err != nil {
			return err
		}
	}
	if p.exposed && mended != pb.Unmended && p.Job != 0 { // a preview cannot choose another time
		return errJustMended
	}
	return nil
}

// siftAbsences reads the chains again, since the plan was spared the inert ones.
func (p *Plan) siftAbsences(ctx context.Context) error {
	since := p.sifted
	p.sifted = p.At()
	for _, r := range p.read {
		p.sifted = min(p.sifted, r.At)
	}
	err := p.parallel(ctx, len(p.read), readers, func(ctx context.Context, i int) error {
		return p.readChains(ctx, p.read[i], &pb.ChainsQuery{Since: since, Locate: true}, func(_ *part, _ *pb.ChainsQuery, page *chain.Page) error {
			start := 0
			for _, head := range page.Chains {
				if head.Form&chain.Stale != 0 {
					return ErrStale
				}
				if p.liftsAbsence(head.Base, page.Writes[start:head.End]) {
					return errEnough
				}
				start = head.End
			}
			return nil
		})
	})
	if p.exposed = errors.Is(err, errEnough); p.exposed {
		return nil
	}
	return err
}

// liftsAbsence reports whether the rewind may switch a deletion, or bring a write back to a key that has been absent.
func (p *Plan) liftsAbsence(base chain.Value, writes []chain.Write) bool {
	has := func(test func(chain.Write) bool) bool { return slices.ContainsFunc(writes, test) }
	if has(func(w chain.Write) bool { return w.Kind == chain.Absent && w.Role >= chain.Goes }) {
		return true
	}
	return p.Rule.Undoes != 0 && has(func(w chain.Write) bool { return w.Role == chain.Returns }) &&
		(base.Kind == chain.Absent || has(func(w chain.Write) bool { return w.Kind == chain.Absent }))
}
