package fix

import (
	"bytes"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// balances are the keys that a revert's groups add to. Each gets one version, with a link for every group, so only the coordinator can stage it.
type balances struct {
	byKey map[string]*balance
	// changed has those that must be staged.
	changed []*balance
}

type balance struct {
	key  []byte
	adds []groupAdd
	// sum is nil if adds may have changed.
	sum *sum
	// holds has its number, if that is known.
	holds          *pb.KeyChange
	known, changed bool
}

type groupAdd struct {
	group  *pb.FixGroup
	amount int64
}

// add returns the bytes that a new balance takes.
func (bs *balances) add(key []byte, g *pb.FixGroup, amount int64) (grown int) {
	const balanceBytes = 400
	b := bs.byKey[string(key)]
	if b == nil {
		if b = (&balance{key: bytes.Clone(key)}); bs.byKey == nil {
			bs.byKey = map[string]*balance{}
		}
		bs.byKey[string(key)], grown = b, balanceBytes+2*len(key)
	}
	b.adds = append(b.adds, groupAdd{g, amount})
	bs.change(b, true)
	return grown
}

// change notes that a balance's number has changed, or its adds.
func (bs *balances) change(b *balance, adds bool) {
	if adds {
		b.sum = nil
	}
	if !b.changed {
		b.changed, bs.changed = true, append(bs.changed, b)
	}
}

// read finds the numbers that are not yet known.
func (bs *balances) read(ctx context.Context, p *pass) error {
	var unknown [][]byte
	for _, b := range bs.changed {
		if !b.known {
			b.holds, unknown = nil, append(unknown, b.key)
		}
	}
	erased, err := p.readNumbers(ctx, unknown, func(c *pb.KeyChange) { bs.byKey[string(c.Key)].holds = c })
	if err != nil {
		return err
	} else if len(erased) > 0 {
		return errErased
	}
	for _, b := range bs.changed {
		b.known = true
	}
	return nil
}

// sum works out the balances that have changed, from the groups that still go. It returns the groups whose adds cannot be made.
func (bs *balances) sum(goes func(*pb.FixGroup) bool) (unfit []*pb.FixGroup) {
	for _, b := range bs.changed {
		if b.sum == nil {
			b.sum, b.adds = new(sum), slices.DeleteFunc(b.adds, func(a groupAdd) bool { return !goes(a.group) })
			for _, a := range b.adds {
				b.sum.add(linkOf(a.group, a.amount))
			}
		}
		for i := 0; i < len(b.adds) && !b.sum.fits(b.holds); i++ {
			unfit = append(unfit, b.adds[i].group)
		}
	}
	return unfit
}

// stage follows sum.
func (bs *balances) stage(ctx context.Context, s *stager) error {
	for _, b := range bs.changed {
		if len(b.adds) == 0 {
			s.retract(b.key)
		} else {
			s.addTo(b.key, b.holds, b.sum)
		}
		if err := s.flushIfFull(ctx); err != nil {
			return err
		}
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	for _, b := range bs.changed {
		if b.changed = false; len(b.adds) == 0 {
			delete(bs.byKey, string(b.key))
		}
	}
	bs.changed = nil
	return nil
}
