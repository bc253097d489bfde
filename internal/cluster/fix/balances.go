package fix

import (
	"bytes"
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// balances are the keys that a revert's components add to. Each gets one version, with a link for every component, so only the coordinator can stage it.
type balances struct {
	byKey map[string]*balance
	// changed has those that must be staged.
	changed []*balance
	bytes   int64
}

type balance struct {
	key []byte
	// sum has a link for each of components. If shrunk is set, some of those may no longer go.
	sum        sum
	components []txnRef
	// reversed has the entries of those components that have several transactions. unlisted says that a worker has left some out.
	reversed map[txnRef][]byte
	unlisted bool
	// holds has its number, if that is known.
	holds                  *pb.KeyChange
	known, changed, shrunk bool
}

// Bytes that a balance takes beside its key, and for each link.
const balanceBytes, linkBytes = 320, 24

// add is given the transactions whose adds the link reverses, unless that is only its unit.
func (bs *balances) add(key []byte, component txnRef, link chain.Link, adders []uint64) *balance {
	b := bs.byKey[string(key)]
	if b == nil {
		if b = (&balance{key: bytes.Clone(key)}); bs.byKey == nil {
			bs.byKey = map[string]*balance{}
		}
		bs.byKey[string(key)], bs.bytes = b, bs.bytes+int64(balanceBytes+2*len(key))
	}
	b.sum.add(link)
	b.components, bs.bytes = append(b.components, component), bs.bytes+linkBytes
	if len(adders) > 0 && b.reversed == nil {
		b.reversed = map[txnRef][]byte{}
	}
	for _, txn := range adders {
		if bs.bytes += 2 * linkBytes; txn != link.Unit {
			b.reversed[component] = chain.AppendReversed(b.reversed[component], link.Unit, txn)
		}
	}
	bs.change(b, false)
	return b
}

// ending returns the entries that follow its links.
func (b *balance) ending() (entries []byte) {
	for i := 0; i < len(b.components) && len(b.reversed) > 0; i++ {
		entries = append(entries, b.reversed[b.components[i]]...)
	}
	if b.unlisted {
		return entries
	}
	return chain.EndLinks(entries, true)
}

// change notes that a balance must be staged again, and whether one of its components has gone.
func (bs *balances) change(b *balance, shrunk bool) {
	if b.shrunk = b.shrunk || shrunk; !b.changed {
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
	} else if len(erased) > 0 && !p.seesErased() {
		return errErased
	}
	p.noteErased(erased)
	for _, b := range bs.changed {
		b.known = true
	}
	return nil
}

// sum works out the balances that have changed, from the components that still go. It returns the components whose adds cannot be made.
func (bs *balances) sum(goes func(txnRef) bool) (unfit []txnRef) {
	for _, b := range bs.changed {
		if b.shrunk {
			links, components := b.sum.links, b.components
			b.sum, b.components, b.shrunk = sum{}, components[:0], false
			for _, component := range components {
				var l chain.Link
				if l, links = chain.CutLink(links); goes(component) {
					b.sum.add(l)
					b.components = append(b.components, component)
				}
			}
		}
		if !b.sum.fits(b.holds) {
			unfit = append(unfit, b.components...)
		}
	}
	return unfit
}

// stage follows sum.
func (bs *balances) stage(ctx context.Context, s *stager) error {
	for _, b := range bs.changed {
		if len(b.components) == 0 {
			s.retract(b.key)
		} else {
			s.addTo(b.key, b.holds, &b.sum, b.ending())
		}
		if err := s.flushIfFull(ctx); err != nil {
			return err
		}
	}
	if err := s.flush(ctx); err != nil {
		return err
	}
	for _, b := range bs.changed {
		if b.changed = false; len(b.components) == 0 {
			delete(bs.byKey, string(b.key))
		}
	}
	bs.changed = nil
	return nil
}
