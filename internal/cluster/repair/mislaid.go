package repair

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Until an upgrade has ended, a range may lack the record of a span delete that a split of release 0.2.0 mislaid.
// The record matters only in a key that the span delete found absent. So a plan that is read before the mending
// stands unless it could change what lies beneath such an absence.
//
// The range that had the record kept it only for pins of its own keys. So the mending may have come too late for one
// that had left the window, and absences that old stay in doubt.

// mislaid is what a plan knows of that.
type mislaid struct {
	// firstRead is the timestamp of the plan's first reading, and sifted how far it has been searched for such keys.
	firstRead, sifted int64
	// exposed says that it has one before the mending, and unmendable one that the mending may have missed.
	exposed, unmendable bool
}

var (
	errUnmended = pb.Errorf(pb.Code_REFUSED, "it could revive deleted keys, and the upgrade has yet to mend the span deletes that may have covered them: "+
		"try again a few seconds after every node is up with this build (see `ebb status`), leave those keys, or use a rewind without a filter")
	errUnmendable = pb.Errorf(pb.Code_REFUSED, "it could revive keys whose deletion had left the window before the upgrade, and the last release may have lost "+
		"a later span delete that covered them: leave those keys, or check them in the preview and let the rewind cut transactions")
	errJustMended = pb.Errorf(pb.Code_CONFLICT, "the plan was begun before the upgrade had ended")
)

// AwaitsMending reports whether the plan is refused only until the mending has ended.
func (p *Plan) AwaitsMending() bool { return p.exposed }

// checkMislaid sets exposed or unmendable, or fails if a new plan would do.
func (p *Plan) checkMislaid(ctx context.Context) error {
	if p.env.HasSplit == nil || !p.Rule.Selective() {
		return nil
	}
	policy := p.env.Policy()
	mended := policy.MendedAt()
	if mended <= p.firstRead {
		return p.checkUnmendable(ctx, policy.Settings.MendedHorizon)
	}
	if !p.exposed {
		split, err := persist(ctx, p.env.Runtime, p.env.HasSplit)
		if err != nil || !split {
			return err
		}
		if p.exposed, err = p.siftAbsences(ctx, math.MaxInt64); err != nil {
			return err
		}
	}
	if p.exposed && mended != pb.Unmended && p.Job != 0 { // a preview cannot choose another time
		return errJustMended
	}
	return nil
}

// checkUnmendable is for a plan that was read after the mending, at which the window began at horizon.
func (p *Plan) checkUnmendable(ctx context.Context, horizon int64) (err error) {
	if p.exposed {
		p.exposed, p.sifted = false, 0
	}
	if p.unmendable || p.To >= horizon || p.Rule.Dependents == pb.Rule_CUT {
		return nil
	}
	// A record is mislaid only to the left.
	if left := keys.Clip([]*pb.Span{keys.All()}, &pb.Span{End: keys.Hull(p.Spans).GetEnd()}); len(keys.Subtract(left, p.pinned())) > 0 {
		p.unmendable, err = p.siftAbsences(ctx, horizon)
	}
	return err
}

// siftAbsences reports whether the plan lifts one that began before a time. It reads the chains again, since the plan was spared the inert ones.
func (p *Plan) siftAbsences(ctx context.Context, before int64) (found bool, _ error) {
	since := p.sifted
	p.sifted = p.At()
	for _, r := range p.read {
		p.sifted = min(p.sifted, r.At)
	}
	err := p.parallel(ctx, len(p.read), p.env.readers(), func(ctx context.Context, i int) error {
		return p.searchChains(ctx, p.read[i], &pb.ChainsQuery{Since: since, Locate: true}, func(page *chain.Page) error {
			start := 0
			for _, head := range page.Chains {
				if head.Form&chain.Stale != 0 {
					return ErrStale
				}
				if p.liftsAbsence(head.Base, page.Writes[start:head.End], before) {
					return errEnough
				}
				start = head.End
			}
			return nil
		})
	})
	if errors.Is(err, errEnough) {
		return true, nil
	}
	return false, err
}

// liftsAbsence reports whether the rewind may switch a deletion from before a time, or bring a write from then back to a key that has been absent.
func (p *Plan) liftsAbsence(base chain.Value, writes []chain.Write, before int64) bool {
	has := func(test func(chain.Write) bool) bool {
		return slices.ContainsFunc(writes, func(w chain.Write) bool { return w.At < before && test(w) })
	}
	if has(func(w chain.Write) bool { return w.Kind == chain.Absent && w.Role >= chain.Goes }) {
		return true
	}
	return p.Rule.Undoes != 0 && has(func(w chain.Write) bool { return w.Role == chain.Returns }) &&
		(base.Kind == chain.Absent || has(func(w chain.Write) bool { return w.Kind == chain.Absent }))
}
