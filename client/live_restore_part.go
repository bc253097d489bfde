package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

// One of two transactions restores a part, and either leaves exactly the backup's rows there:
//
//   - The patch writes only the keys that a scan found to differ, on the condition that the part is unchanged since the scan.
//   - The replacement deletes the part's spans and puts all its rows. It needs no condition, so no writer can starve it.
//
// The patch is tried first, since it adds the least history. A part is as large as a replacement can be.

// patchTries is how often a part is scanned and patched before it is replaced.
const patchTries = 2

// partLimits bound the operations and bytes of a part's replacement, and the keys that it finds to delete.
type partLimits struct{ ops, bytes, keys int }

func (c *Client) partLimits() partLimits {
	if c.rt != sched.Real { // so that the few keys of a simulation take every path
		return partLimits{ops: 8, bytes: 1 << 20, keys: 10}
	}
	return partLimits{ops: MaxTxnOps, bytes: MaxTxnBytes - (MaxKey + 1), keys: 100_000} // its last span may be cut at a long key
}

// part is the first keys that a restore has left to do.
type part struct {
	spans []*pb.Span
	rows  []rows.Row
}

// restorePart restores the next part, or in a preview only compares it.
// If it learns that some of the keys are erased, it only drops those, since the part must then be measured again.
func (r *liveRestore) restorePart(ctx context.Context) error {
	b, most := &r.backup, r.partLimits()
	if err := b.fill(ctx, most.ops, most.bytes); err != nil || len(b.spans) == 0 {
		return err
	}
	for end, tries := endOfPart(b.spans, b.rows, most), 0; ; {
		if end != nil && !r.plan.InParts {
			return errorf(ErrNeedsParts, "that is too much to restore at one timestamp: the backup's keys and the spans may together be %s, of %s, and the spans may now hold %s keys",
				text.Number(most.ops), text.Bytes(uint64(MaxTxnBytes)), text.Number(most.keys))
		}
		p := part{keys.Clip(b.spans, &pb.Span{End: end}), b.rowsBelow(end)}
		d, err := r.compare(ctx, p, AsOfNow)
		if err == nil && b.leaveOut(d.erased) {
			return nil
		}
		if err == nil && d.stopped != nil {
			end = d.stopped
			continue
		}
		if err == nil && !r.preview {
			tries++
			err = r.commitPart(ctx, p, &d, tries >= patchTries)
		}
		switch {
		case err == nil:
			b.skip(end)
			return r.advance(ctx, p, d)
		case errors.Is(err, ErrErased): // since the backup was read
			resp, listErr := r.ask(ctx, listErasures(0))
			if b.leaveOut(keys.OfErasures(resp.GetErasures().GetErasures())) {
				return nil
			}
			return cmp.Or(listErr, err)
		case !errors.Is(err, ErrConditionFailed):
			return err
		}
	}
}

// endOfPart returns the first key that a replacement has no room for, or nil. There is always room for one row.
func endOfPart(spans []*pb.Span, all []rows.Row, most partLimits) []byte {
	ops, size := 0, 0
	fits := func(a, b []byte) bool {
		ops, size = ops+1, size+len(a)+len(b)
		return ops <= 2 || ops <= most.ops && size <= most.bytes
	}
	for _, span := range spans {
		if needsDelete(span, all) && !fits(span.Start, span.End) {
			return span.Start
		}
		for ; len(all) > 0 && keys.Contains(span, all[0].Key); all = all[1:] {
			if !fits(all[0].Key, all[0].Value) {
				return all[0].Key
			}
		}
	}
	return nil
}

// needsDelete is false for a span that is just the key of the next row.
func needsDelete(span *pb.Span, next []rows.Row) bool {
	return !keys.IsPoint(span) || len(next) == 0 || !bytes.Equal(next[0].Key, span.Start)
}

func (p part) replacement() (writes []Write) {
	left := p.rows
	for _, span := range p.spans {
		if needsDelete(span, left) {
			writes = append(writes, DeleteSpan(spanOf(span)))
		}
		for ; len(left) > 0 && keys.Contains(span, left[0].Key); left = left[1:] {
			writes = append(writes, Put(left[0].Key, left[0].Value))
		}
	}
	return writes
}

// difference is how a part's keys in the cluster differ from its rows.
type difference struct {
	// Only At, the counts and Samples are set.
	RestoredSpans
	patch  []Write
	erased []*pb.Span
	// stopped, if set, is the first key past the most that a part may hold. The rest then means nothing.
	stopped []byte
}

func (r *liveRestore) compare(ctx context.Context, p part, at Timestamp) (d difference, _ error) {
	scan, left, room := r.Scan(ctx, spansOf(p.spans), ScanOptions{At: at}), p.rows, r.partLimits().keys
	reviveBelow := func(end []byte) {
		for ; len(left) > 0 && keys.Below(left[0].Key, end); left = left[1:] {
			d.add(&d.Revived, Put(left[0].Key, left[0].Value), Row{})
		}
	}
	for live, err := range scan.Borrow() {
		if room--; err != nil || room < 0 {
			d.stopped = bytes.Clone(live.Key)
			return d, err
		}
		if reviveBelow(live.Key); len(left) == 0 || !bytes.Equal(left[0].Key, live.Key) {
			d.add(&d.Deleted, Delete(bytes.Clone(live.Key)), live)
			continue
		}
		if bytes.Equal(left[0].Value, live.Value) {
			d.Unchanged++
		} else {
			d.add(&d.Changed, Put(left[0].Key, left[0].Value), live)
		}
		left = left[1:]
	}
	reviveBelow(nil)
	d.At, d.erased = scan.At(), keys.Normalize(scan.erased)
	return d, nil
}

// add counts a write of the patch. live is the row that it replaces, or the zero Row.
func (d *difference) add(count *uint64, w Write, live Row) {
	*count++
	if d.patch = append(d.patch, w); len(d.Samples) < rows.MaxSamples {
		d.Samples = append(d.Samples, Change{
			Key:    bytes.Clone(w.key),
			Before: Version{Exists: live.Key != nil, Value: bytes.Clone(live.Value), At: live.At},
			After:  Version{Exists: w.kind == pb.Write_PUT, Value: bytes.Clone(w.value)},
		})
	}
}

// commitPart writes a part, and sets d.At to a timestamp as of which it has the backup's rows.
func (r *liveRestore) commitPart(ctx context.Context, p part, d *difference, lastTry bool) error {
	if err := r.begin(ctx); err != nil || len(d.patch) == 0 {
		return err
	}
	unchanged := each(p.spans, func(s *pb.Span) Condition { return Unchanged(spanOf(s), d.At) })
	done, err := r.Txn(ctx, Txn{If: unchanged, Then: d.patch, Tag: r.result.Tag()})
	// A patch is past a limit if it deletes very many keys, or its condition covers very many deleted ones.
	replace := lastTry && errors.Is(err, ErrConditionFailed) || errors.Is(err, ErrLimit) || errors.Is(err, ErrTooOld)
	if replace {
		done, err = r.Txn(ctx, Txn{Then: p.replacement(), Tag: r.result.Tag()})
	}
	if err != nil {
		return err
	}
	if replace { // count what was written since the scan too, if that can be read
		if exact, err := r.compare(ctx, p, done.At-1); err == nil && exact.stopped == nil && len(exact.erased) == 0 {
			*d = exact
		}
	}
	r.wrote, d.At = true, done.At
	return nil
}
