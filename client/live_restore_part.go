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
// A part is no larger than a replacement can be. But that is the last resort: its range records a span delete between every two rows,
// and backups and repairs have to read all those. So a restore that takes several parts anyway first tries a smaller one.

// patchTries is how often a part is scanned and patched before it is replaced.
const patchTries = 3

// errTrySmaller is the failure of a patch whose part can be halved.
var errTrySmaller = errors.New("the part is too large or too busy to patch")

// partLimits bound the operations and bytes of a part's replacement, and the keys that it finds to delete. A part of up to fewOps is not halved.
type partLimits struct{ ops, fewOps, bytes, keys int }

func (c *Client) partLimits() partLimits {
	if c.rt != sched.Real { // so that the few keys of a simulation take every path
		return partLimits{ops: 8, fewOps: 4, bytes: 1 << 20, keys: 10}
	}
	return partLimits{ops: MaxTxnOps, fewOps: 100, bytes: MaxTxnBytes - (MaxKey + 1), keys: 100_000} // its last span may be cut at a long key
}

// part is the first keys that a restore has left to do.
type part struct {
	spans []*pb.Span
	rows  []rows.Row
}

// restorePart restores the next part, or in a preview only compares it.
// It returns early if the part has to be measured again, because some of its keys are erased or it has been halved.
func (r *liveRestore) restorePart(ctx context.Context) error {
	b, most := &r.backup, r.partLimits()
	most.ops = r.partOps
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
			err = r.commitPart(ctx, p, &d, (end != nil || r.result.Parts > 0) && most.ops > most.fewOps, tries >= patchTries)
		}
		switch {
		case err == nil:
			b.skip(end)
			r.partOps = min(r.partOps+r.partOps/4, r.partLimits().ops)
			return r.advance(ctx, p, d)
		case errors.Is(err, errTrySmaller):
			r.partOps = max(r.partOps/2, most.fewOps)
			return nil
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
			writes = append(writes, deletionOf(span))
		}
		for ; len(left) > 0 && keys.Contains(span, left[0].Key); left = left[1:] {
			writes = append(writes, Put(left[0].Key, left[0].Value))
		}
	}
	return writes
}

func deletionOf(span *pb.Span) Write {
	if keys.IsPoint(span) && keys.CheckKey(span.Start) == nil {
		return Delete(span.Start)
	}
	return DeleteSpan(spanOf(span))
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
func (r *liveRestore) commitPart(ctx context.Context, p part, d *difference, mayHalve, lastTry bool) error {
	if err := r.begin(ctx, d.At); err != nil || len(d.patch) == 0 {
		return err
	}
	unchanged := each(p.spans, func(s *pb.Span) Condition { return Unchanged(spanOf(s), d.At) })
	done, err := r.Txn(ctx, Txn{If: unchanged, Then: d.patch, Tag: r.result.Tag()})
	// A patch is past a limit if it deletes very many keys, or its condition covers very many deleted ones.
	raced, hopeless := errors.Is(err, ErrConditionFailed), errors.Is(err, ErrLimit) || errors.Is(err, ErrTooOld)
	if mayHalve && (raced || hopeless) {
		return errTrySmaller
	}
	replace := raced && lastTry || hopeless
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
	r.wroteAt, d.At = done.At, done.At
	return nil
}
