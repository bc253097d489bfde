package fix

import (
	"bytes"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// draftPlan is which of a draft's transactions go, as of some timestamp. One that has had to stay never goes.
//
// Every version of the fix names the drafted transactions that made it (draft_stage.go). So any later fix that has one of them
// finds it among the changes since its snapshot, even if it only adds, and even after an undo.
type draftPlan struct {
	*draft
	release func()
	// whys has, for each transaction, why it stays.
	whys []*pb.FixConflict
	// own has the transactions that the plan's own fix has committed, if it has.
	own map[uint64]bool
	// numbers has those of the keys that are added to.
	numbers map[*draftKey]*pb.KeyChange
	// unsolved has the runs in which a transaction has come to stay, and unchecked the keys whose adds may no longer be possible.
	unsolved  ordered[int]
	unchecked ordered[*draftKey]
	draftStage
}

// ordered is a set that keeps the order of its members.
type ordered[T comparable] struct {
	list []T
	has  map[T]bool
}

func (o *ordered[T]) add(member T) {
	if o.has == nil {
		o.has = map[T]bool{}
	}
	if !o.has[member] {
		o.list, o.has[member] = append(o.list, member), true
	}
}

func (o *ordered[T]) take() (list []T) {
	list, *o = o.list, ordered[T]{}
	return list
}

func (d *draftPlan) stays(txn int) bool { return d.whys[txn] != nil }

func (d *draftPlan) close() {
	if d.release != nil {
		d.release()
	}
}

// judge decides every transaction as of a pass's timestamp. It returns the keys that they depend on.
func (d *draftPlan) judge(ctx context.Context, p *pass) (touched []*pb.Span, err error) {
	held, release, err := p.holdDraftOf(ctx, p.Spec)
	if err != nil {
		return nil, err
	}
	d.draft, d.release = held, release
	d.whys, d.numbers, d.own = make([]*pb.FixConflict, len(d.txns)), map[*draftKey]*pb.KeyChange{}, map[uint64]bool{}
	d.draftStage = newDraftStage(len(d.txns))
	var added [][]byte
	for i := range d.txns {
		if err := p.Policy().CheckRestored(d.txns[i].ReadAt); err != nil {
			return nil, err
		}
		touched = append(touched, d.txns[i].snapshot...)
	}
	for _, k := range d.written {
		if touched = append(touched, keys.Point(k.key)); k.added {
			added = append(added, k.key)
			d.unchecked.add(k)
		}
	}
	touched = keys.Normalize(touched)
	p.tally.begin(pb.Progress_FIXING_ACROSS, len(d.txns))
	defer p.tally.advance(len(d.txns))
	erased, err := p.listChanges(ctx, touched, p.To, &pb.ChangesQuery{Units: true}, d.takeChange)
	if err == nil {
		_, err = p.readNumbers(ctx, added, func(c *pb.KeyChange) { d.numbers[d.written[d.find(c.Key)]] = c })
	}
	if err == nil {
		err = d.rejectObstructed(ctx, p, keys.Union(erased, p.Erased()))
	}
	for run := range d.runs {
		d.unsolved.add(run)
	}
	d.solve()
	return touched, err
}

// rejectObstructed has the transactions stay that write a key that is left, or that depend on some erased keys.
func (d *draftPlan) rejectObstructed(ctx context.Context, p *pass, erased []*pb.Span) (err error) {
	var dated keys.Erasures
	if len(erased) > 0 && slices.ContainsFunc(d.txns, func(t draftTxn) bool { return t.scanned(erased) }) {
		if dated, err = p.datedErasures(ctx); err != nil {
			return err
		}
	}
	for i := range d.txns {
		if why := d.txns[i].obstacle(p.Leave, erased, dated); why != nil && d.whys[i].GetReason() != pb.FixReason_EARLIER_FIX {
			d.reject(i, why)
			d.whys[i] = why
		}
	}
	return nil
}

func (d *draftPlan) reject(txn int, why *pb.FixConflict) {
	if !d.stays(txn) {
		d.whys[txn] = why
		d.unsolved.add(d.txns[txn].run)
	}
}

// takeChange applies the rule to one. Any change holds a transaction that read the key, and any but an add holds one that adds to it.
func (d *draftPlan) takeChange(c *pb.KeyChange) {
	span := spanOfChange(c)
	overwritten := func(txn int, key []byte, by *pb.Writing, since int64) {
		if by.GetAt() <= since {
			return
		}
		// The same conflict is named, whatever the order of the changes.
		why := &pb.FixConflict{Reason: pb.FixReason_OVERWRITTEN, Key: key, ByAt: by.At, ByTag: by.Tag, ByUser: by.User}
		if d.reject(txn, why); d.whys[txn].Reason == why.Reason && bytes.Compare(key, d.whys[txn].Key) < 0 {
			d.whys[txn] = why
		}
	}
	points := d.pointsFrom(span.Start)
	for i := 0; i < len(points) && keys.Below(points[i].Start, span.End); i++ {
		overwritten(points[i].txn, points[i].Start, c.Last, d.txns[points[i].txn].since)
	}
	d.scans.meeting(span, func(scan draftRead) {
		overwritten(scan.txn, keys.Intersect(scan.Span, span).Start, c.Last, d.txns[scan.txn].since)
	})
	for _, k := range d.within(span) {
		for i := 0; i < len(k.writers) && !k.guarded && c.Replaced != nil; i++ {
			overwritten(k.writers[i].txn, k.key, c.Replaced, d.txns[k.writers[i].txn].ReadAt)
		}
		if k.added && !c.Span {
			d.numbers[k] = c
			d.unchecked.add(k)
		}
	}
	for _, unit := range c.Units {
		if txn, applied := d.byID[unit]; applied {
			d.reject(txn, &pb.FixConflict{})
			d.whys[txn] = &pb.FixConflict{Reason: pb.FixReason_EARLIER_FIX}
		}
	}
	for _, unit := range c.OwnUnits {
		d.own[unit] = true
	}
}

// solve follows the changes that have been noted to all that builds on what they hold.
func (d *draftPlan) solve() {
	for len(d.unsolved.list)+len(d.unchecked.list) > 0 {
		for _, run := range d.unsolved.take() {
			for _, i := range d.runs[run] {
				if !d.stays(i) {
					d.whys[i] = d.txns[i].heldBy(d.whys)
				}
			}
			d.merge(run)
		}
		for _, k := range d.unchecked.take() {
			d.check(k)
			d.unstaged.add(k)
		}
	}
}

// check holds the transactions whose adds to a key cannot be made.
func (d *draftPlan) check(k *draftKey) {
	notNumber := &pb.FixConflict{Reason: pb.FixReason_NOT_NUMBER, Key: k.key}
	if !d.puts(k) {
		if !d.sumOf(k).fits(d.numbers[k]) {
			for _, w := range k.writers {
				d.reject(w.txn, notNumber)
			}
		}
		return
	}
	number, isNumber := d.numbers[k].GetNumber(), !d.numbers[k].GetText()
	for _, w := range k.writers {
		var fits bool
		switch {
		case d.stays(w.txn):
		case w.Kind != pb.Write_ADD:
			number, isNumber = keys.Number(w.Kind == pb.Write_PUT, w.Value)
		default:
			if number, fits = keys.Add(number, w.Amount); !fits || !isNumber {
				d.reject(w.txn, notNumber)
				return
			}
		}
	}
}

// puts reports whether a transaction that goes puts or deletes a key.
func (d *draftPlan) puts(k *draftKey) bool {
	return k.guarded && slices.ContainsFunc(k.writers, func(w draftWrite) bool { return w.Kind != pb.Write_ADD && !d.stays(w.txn) })
}

func (d *draftPlan) account() *pb.FixAccount {
	a := new(pb.FixAccount)
	for i, why := range d.whys {
		switch writes := d.txns[i].Writes; {
		case why == nil:
			countFixed(a, 1)
			for _, w := range writes {
				countWrite(a, w.Kind)
			}
		case why.Reason == pb.FixReason_ERASED_KEY:
			countKept(a, why.Reason, 1)
		case len(why.Key) > 0:
			keep(a, why.Key, why, 1)
		default:
			keep(a, writes[0].Key, why, 1)
		}
	}
	return a
}
