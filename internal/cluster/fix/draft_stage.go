package fix

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A key gets one version, however many of a draft's transactions write it. So those that share a key which one of them puts are
// one unit, and later rewinds take it back whole. It has the id of its first transaction, and its versions list the others'.

// draftStage is the part of a draftPlan that makes versions.
type draftStage struct {
	// unit has, for each transaction that goes, the first of its unit. count has, for that one, how many keys the unit writes.
	unit  []int
	count []uint32
	// sums has those of the keys that are only added to, unless they must be worked out.
	sums     map[*draftKey]*sum
	unstaged ordered[*draftKey]
}

func newDraftStage(txns int) draftStage {
	return draftStage{unit: make([]int, txns), count: make([]uint32, txns), sums: map[*draftKey]*sum{}}
}

func (d *draftPlan) begin(ctx context.Context, p *pass) (watched []*pb.Span, _ error) {
	touched, err := d.judge(ctx, p)
	if err == nil {
		err = p.eachRange(ctx, touched, func(part []*pb.Span) { watched = append(watched, keys.Hull(part)) })
	}
	if err != nil {
		return nil, err
	}
	return watched, d.stage(ctx, p)
}

func (d *draftPlan) beginRound() {}

func (d *draftPlan) note(_ *pass, c *pb.KeyChange) (held int) {
	d.takeChange(c)
	return 0
}

func (d *draftPlan) follow(ctx context.Context, p *pass) error {
	d.solve()
	return d.stage(ctx, p)
}

// merge finds the units of a run, all of whose keys must then be staged.
func (d *draftPlan) merge(run int) {
	root := func(i int) int {
		for ; d.unit[i] != i; i = d.unit[i] {
			d.unit[i] = d.unit[d.unit[i]]
		}
		return i
	}
	var written ordered[*draftKey]
	for _, i := range d.runs[run] {
		d.unit[i], d.count[i] = i, 0
		for _, k := range d.txns[i].keys {
			written.add(k)
		}
	}
	for _, k := range written.list {
		delete(d.sums, k)
		if d.unstaged.add(k); k.added {
			d.unchecked.add(k)
		}
		if !d.puts(k) {
			continue
		}
		first := -1
		for _, w := range k.writers {
			if d.stays(w.txn) {
				continue
			} else if first < 0 {
				first = w.txn
			}
			a, b := root(first), root(w.txn)
			d.unit[max(a, b)] = min(a, b)
		}
	}
	type unitKey struct {
		unit int
		key  *draftKey
	}
	counted := map[unitKey]bool{}
	for _, i := range d.runs[run] {
		d.unit[i] = root(i)
		for _, k := range d.txns[i].keys {
			if one := (unitKey{d.unit[i], k}); !d.stays(i) && !counted[one] {
				counted[one] = true
				d.count[one.unit]++
			}
		}
	}
}

// sumOf returns the links of a key's version, and their amounts if it is only added to.
func (d *draftPlan) sumOf(k *draftKey) *sum {
	if s := d.sums[k]; s != nil {
		return s
	}
	var links []chain.Link
	var others []byte
	s, index, adds := new(sum), map[int]int{}, !d.puts(k)
	for _, w := range k.writers {
		if d.stays(w.txn) {
			continue
		}
		unit := d.unit[w.txn]
		if _, known := index[unit]; !known {
			index[unit], links = len(links), append(links, chain.Link{Unit: d.txns[unit].id, Count: d.count[unit]})
		}
		if unit != w.txn {
			others = chain.AppendLink(others, chain.Link{Unit: d.txns[w.txn].id})
		}
		if adds {
			var fits bool
			if links[index[unit]].Amount, fits = keys.Add(links[index[unit]].Amount, w.Amount); !fits {
				s.size = 1 << 63
			}
		}
	}
	for _, l := range links {
		s.add(l)
	}
	if s.links = append(s.links, others...); adds {
		d.sums[k] = s
	}
	return s
}

func (d *draftPlan) stage(ctx context.Context, p *pass) error {
	return p.persist(ctx, func(context.Context, int) error {
		s := p.newStager()
		for _, k := range d.unstaged.list {
			switch sum := d.sumOf(k); {
			case len(sum.links) > 0 && d.puts(k):
				effect := k.effect(d.stays)
				s.put(k.key, effect.Value, effect.Kind == pb.Write_PUT, sum.links)
			case len(sum.links) > 0:
				s.addTo(k.key, d.numbers[k], sum, chain.EndLinks(nil, false))
			case p.since != 0:
				s.retract(k.key)
			}
			if err := s.flushIfFull(ctx); err != nil {
				return err
			}
		}
		err := s.flush(ctx)
		if err == nil {
			d.unstaged.take()
		}
		return err
	})
}
