package repair

import (
	"context"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Below cluster version 3, the record of a span delete says when it was switched, but not which of those rewinds were undos.
// A range then cannot tell whether a later rewind has overruled the one that is being undone. The records of the rewinds can.

// dates has, by their commits, the times that the rewinds in (after, upTo] went back to. Rewinds of different keys may commit together.
type dates struct {
	after, upTo int64
	to          map[int64][]int64
}

// judgeUndated adds to a page's chains those of its undated span deletes that are overruled.
func (p *Plan) judgeUndated(ctx context.Context, page *pb.PageResult) error {
	if len(page.Undated) == 0 {
		return nil
	}
	after, upTo := int64(math.MaxInt64), int64(0)
	for _, u := range page.Undated {
		for _, at := range u.Switched {
			after, upTo = min(after, at-1), max(upTo, at)
		}
	}
	known, err := p.datesOf(ctx, after, upTo)
	if err != nil {
		return err
	}
	page.Chains = slices.Clip(page.Chains)
	for _, u := range page.Undated {
		c := &chain.Chain{Writes: []chain.Write{{Kind: chain.Pass, On: true}}}
		for i, at := range u.Switched {
			c.Writes[0].Flips = true
			c.Commit(at, known.wentBackTo(at, u.Switched[:i]))
		}
		c.Assign(p.To, p.Rule)
		if c.Overrule(p.Rule); c.Writes[0].Overruled() {
			page.Chains = append(page.Chains, u.Chain...)
		}
	}
	return nil
}

// datesOf returns those of at least the rewinds in (after, upTo].
func (p *Plan) datesOf(ctx context.Context, after, upTo int64) (*dates, error) {
	if known := p.dates.Load(); known != nil {
		if known.after <= after && upTo <= known.upTo {
			return known, nil
		}
		after, upTo = min(after, known.after), max(upTo, known.upTo)
	}
	jobs, err := persist(ctx, p.env.Runtime, func(ctx context.Context) ([]*pb.Job, error) { return p.Later(ctx, after, upTo) })
	if err != nil {
		return nil, err
	}
	known := &dates{after, upTo, map[int64][]int64{}}
	for _, job := range jobs {
		known.to[job.At] = append(known.to[job.At], job.To)
	}
	p.dates.Store(known)
	return known, nil
}

// wentBackTo returns the To of a switch that undid one of some earlier ones. For any other, it returns a To that undoes none.
func (d *dates) wentBackTo(at int64, earlier []int64) int64 {
	for _, to := range d.to[at] {
		if _, undoes := slices.BinarySearch(earlier, to+1); undoes {
			return to
		}
	}
	return at - 1
}
