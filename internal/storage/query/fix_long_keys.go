package query

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/revert"
)

// This file makes a revert's digest of a key that is busy or has been rewound.

// neededWrite is one that a revert's rule cannot do without.
type neededWrite struct {
	chain.Write
	chosen bool
	// stands is how many writes of its writer it counts as, among those that put an additive amount.
	stands uint32
}

// digestOf returns the present key's as of a timestamp. It may begin before the reverter's own time.
func (r *reverter) digestOf(c *mvcc.Cursor, upTo int64) (*digest, error) {
	began, known := c.Steps(), r.Digests.find(r.query, c.Key()).asOf(upTo)
	var d *digest
	var later []chain.Write
	switch {
	case known == nil || known.after > r.after || known.upTo < r.query.Fix.At:
	case known.upTo == upTo:
		return known, nil
	default:
		if since := c.Abridged(known.upTo, upTo, everyFix); len(since.Switches) == 0 { // or else a rewind may have switched any write
			later = since.Writes[since.After(known.upTo):]
			d = &digest{spares: known.spares, after: known.after, base: known.base, writes: slices.Clip(known.writes)}
			d.earlier = append(slices.Clip(known.earlier), digestEnd{known.upTo, len(known.writes)})
		}
	}
	if d == nil {
		all := c.Abridged(r.after, upTo, mvcc.Need{After: r.after, UpTo: r.query.Fix.At, Filter: r.query.Rule.Filter}, everyFix)
		first := all.After(r.after)
		d, later = &digest{after: r.after, base: all.Base}, all.Writes[first:]
		for _, w := range all.Writes[:first] {
			if w.On {
				d.base.Apply(w.Kind, w.At, w.Number, false)
			}
		}
	}
	if err := r.extend(c, d, slices.Clone(later)); err != nil { // reading a version may replay the key again
		return nil, err
	} else if err := c.Err(); err != nil {
		return nil, err
	}
	d.upTo, d.spares = upTo, d.spares+c.Steps()-began
	r.keepDigest(r.query, c.Key(), d)
	return d, nil
}

// extend gives a digest what it needs of some later links of an abridged chain, and of the puts that those leave out.
func (r *reverter) extend(c *mvcc.Cursor, d *digest, later []chain.Write) error {
	thins, minded := !r.query.Tally && len(d.writes)+len(later) > r.LongChain, 0
	anyChosen, from := slices.ContainsFunc(d.writes, func(w neededWrite) bool { return w.chosen && w.On }), len(d.writes)
	r.sieve.Reset(&r.rule)
	for len(later) > 0 {
		n := 1 // the links that are taken
		switch w := later[0]; {
		case !thins || !r.isOrdinary(&w):
			w.Txn &^= chain.Returning // as the replay of a rewind may have left it
			needed := neededWrite{w, r.chooses(&w), 1}
			d.writes, anyChosen = append(d.writes, needed), anyChosen || needed.chosen && w.On
		case w.Kind == chain.Add:
			if len(d.writes) == from || !r.merge(&d.writes[len(d.writes)-1], &w) {
				d.writes = append(d.writes, neededWrite{Write: w})
			}
		default:
			for i := 1; i < len(later) && r.isOrdinary(&later[i]); i++ {
				if later[i].Kind != chain.Add {
					n = i + 1
				}
			}
			if n > 1 && anyChosen {
				minded = r.mind(c, d, minded)
				if !r.sift(c, d, w.At, later[n-1].At) {
					return r.errTooManyWrites(c)
				}
			} else {
				d.writes = append(d.writes, neededWrite{Write: later[n-1], stands: 1})
			}
		}
		if later = later[n:]; len(d.writes) > r.mostWrites() {
			return r.errTooManyWrites(c)
		}
	}
	return nil
}

func (r *reverter) errTooManyWrites(c *mvcc.Cursor) error {
	return pb.Errorf(pb.Code_LIMIT, "%.200q has had over %d writes since that time that a fix must judge one by one, which is more than a node of this size can hold: "+
		"go back less far, or take it in parts by time, the latest first", c.Key(), r.mostWrites())
}

func (r *reverter) mostWrites() int {
	most := r.Work * historyPages
	if r.Digests != nil {
		most = min(most, r.Digests.mostWrites)
	}
	return max(most, 2*chain.Short)
}

// isOrdinary reports whether a write stays, and holds nothing but by what it changed.
func (r *reverter) isOrdinary(w *chain.Write) bool {
	return w.On && pb.FixOfTag(w.By.Tag) == 0 && !r.chooses(w)
}

// merge makes an ordinary add part of the write before it, if that is one too.
func (r *reverter) merge(into *neededWrite, add *chain.Write) bool {
	sum, fits := keys.Add(into.Number, add.Number)
	if fits = fits && into.Kind == chain.Add && r.isOrdinary(&into.Write); fits {
		into.Number = sum
	}
	return fits
}

// mind tells the sieve of a digest's chosen puts from an index on, and returns the index to go on from.
func (r *reverter) mind(c *mvcc.Cursor, d *digest, from int) int {
	for i := len(d.writes) - 1; i >= from; i-- {
		if w := &d.writes[i]; w.chosen && w.On && w.Kind == chain.Text {
			after, beneath := bytes.Clone(c.Load(c.AsOf(w.At)).Value), i-1
			for beneath >= 0 && !d.writes[beneath].On {
				beneath--
			}
			if beneath < 0 {
				r.sieve.Mind(c.Load(c.Holding(d.base)).Value, after)
			} else if d.writes[beneath].Kind != chain.Add {
				r.sieve.Mind(c.Load(c.AsOf(d.writes[beneath].At)).Value, after)
			}
		}
		r.pause(i)
	}
	return len(d.writes)
}

// sift gives a digest what it needs of a run of ordinary writes, which begins and ends with a put or a deletion.
// It reports whether those were few enough.
func (r *reverter) sift(c *mvcc.Cursor, d *digest, oldest, newest int64) bool {
	for v := range c.Sparse(oldest-1, newest, everyFix) {
		if s := c.Load(v); s.RewoundTo == 0 && !s.Added {
			r.sieve.Add(revert.Step{At: v.At, Value: revert.ValueOf(s.Value, s.Exists), Tag: s.Tag, User: s.User})
		}
		if r.sieve.Size() > r.mostWrites() {
			return false
		}
	}
	for _, kept := range r.sieve.End(newest) {
		if r.links = c.AppendWrites(r.links[:0], c.AsOf(kept.At)); len(r.links) > 0 {
			d.writes = append(d.writes, neededWrite{Write: r.links[0], stands: uint32(kept.Stands)})
		}
	}
	return true
}

// pause lets other work run now and then, during a loop over one key's writes.
func (r *reverter) pause(i int) {
	const writesPerYield = 256
	if i%writesPerYield == writesPerYield-1 {
		r.reader.Yield()
	}
}
