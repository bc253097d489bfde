//go:build integration

package sim

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

var lossCounts = []string{
	"ranges from survivor", "ranges from backup", "ranges from nothing", "meta ranges rebuilt", "writes lost", "transactions cut",
	"transactions stranded", "rewinds missed", "rewinds found", "rewinds cancelled", "scans repeated", "scans refused",
}

func spanHas(s client.Span, key string) bool {
	return keys.Contains(&pb.Span{Start: s.Start, End: s.End}, []byte(key))
}

// judge holds the recovered cluster to promise P12.
func (l *loss) judge() {
	now, listed := map[string]string{}, map[string]client.CutTransaction{}
	for _, prefix := range lossPrefixes {
		l.eventually("a scan", func() error {
			rows, err := l.admin.rowsOf(prefix, 0)
			maps.Copy(now, rows)
			return err
		})
	}
	for _, r := range l.recoveries {
		l.count(r)
		l.eventually("the cut transactions", func() error {
			for t, err := range l.admin.client.CutTransactions(context.Background(), r, client.CutOptions{From: client.Timestamp(l.firstWrite)}) {
				if err != nil {
					return err
				}
				listed[t.Tag] = t
			}
			return nil
		})
	}
	for _, t := range l.sent {
		if t.rewinding {
			l.judgeRewind(t, now)
		} else {
			l.judgeTxn(t, now, listed)
		}
	}
	for _, scan := range l.scans {
		l.judgeScan(scan)
	}
}

func (l *loss) count(r client.Recovery) {
	if !r.Finished {
		l.fail("recovery", "%+v has not finished", r)
	}
	for _, rg := range r.Ranges {
		l.counts["ranges from "+rg.Source.String()]++
	}
	if r.Meta != nil {
		l.counts["meta ranges rebuilt"]++
	}
	l.counts["transactions stranded"] += r.Stranded
	l.counts["rewinds found"] += len(r.FoundRewinds)
	l.counts["rewinds cancelled"] += len(r.CancelledRewinds)
}

// inGap reports whether a recovery has said that some of a span's writes at a timestamp may be lost.
func (l *loss) inGap(span *pb.Span, at client.Timestamp) bool {
	return slices.ContainsFunc(l.recoveries, func(r client.Recovery) bool {
		return slices.ContainsFunc(r.Ranges, func(rg client.RecoveredRange) bool {
			return rg.Exact < at && at < rg.Until && keys.Overlap(span, &pb.Span{Start: rg.Span.Start, End: rg.Span.End})
		})
	})
}

func (l *loss) judgeTxn(t *sentTxn, now map[string]string, listed map[string]client.CutTransaction) {
	cut, isListed := listed[t.tag]
	kept := 0
	for _, key := range t.keys {
		switch value, there := now[key]; {
		case there && value != "1":
			l.fail("at most once", "%s holds %s", key, value)
		case there && t.err != nil && !errors.Is(t.err, client.ErrUnknownOutcome):
			l.fail("at most once", "%s was written, though its call ended with: %v", key, t.err)
		case there:
			kept++
		case t.err != nil:
		case l.inGap(keys.Point([]byte(key)), t.at), slices.ContainsFunc(cut.Aborted, func(s client.Span) bool { return spanHas(s, key) }):
			l.counts["writes lost"]++
		default:
			l.fail("silent loss", "%s was written at %d and is gone, which %+v does not allow", key, t.at, l.recoveries)
		}
	}
	if partial := kept > 0 && kept < len(t.keys); partial && !isListed || isListed && (int(cut.Kept) != kept || kept == len(t.keys)) {
		l.fail("cut transactions", "%s has %d of the writes %v, and is listed as %+v", t.tag, kept, t.keys, cut)
	} else if partial {
		l.counts["transactions cut"]++
	}
}

// judgeRewind wants a rewind to be in all the keys that have no gap or in none, as its record says, and to be listed if another key lacks it.
func (l *loss) judgeRewind(t *sentTxn, now map[string]string) {
	job := t.rewind
	if job.ID == 0 {
		return // its client never learned which it is
	}
	l.eventually("a rewind to end", func() error {
		found, err := l.admin.client.GetRewind(context.Background(), job.ID)
		// As a write may, it can be lost with every range that had it, the meta range included. It must then be in no key.
		if !slices.ContainsFunc(t.keys, func(key string) bool { return !l.inGap(keys.Point([]byte(key)), job.At) }) &&
			slices.ContainsFunc(l.recoveries, func(r client.Recovery) bool {
				return r.Meta != nil && r.Meta.Exact < job.At && slices.Contains(r.CancelledRewinds, job.ID)
			}) {
			job.At = 0
		}
		if job.At != 0 && found.At != job.At && err == nil {
			l.fail("rewind", "rewind %d committed at %d, and is now %+v", job.ID, job.At, found)
		}
		if job.At = max(job.At, found.At); errors.Is(err, client.ErrNotFound) {
			return nil
		}
		return err
	})
	// A rewind that only lost nodes had recorded cannot be listed.
	accounted := slices.ContainsFunc(l.recoveries, func(r client.Recovery) bool {
		return slices.Contains(r.MissedRewinds, job.ID) || r.Meta != nil && r.Meta.Exact < job.At
	})
	for _, key := range t.keys {
		switch _, there := now[key]; {
		case there && job.At != 0 && accounted && l.inGap(keys.Point([]byte(key)), job.At):
			l.counts["rewinds missed"]++
		case there && job.At != 0:
			l.fail("rewind", "%s lacks rewind %d of %d, which %+v does not allow", key, job.ID, job.At, l.recoveries)
		case !there && job.At == 0 && !l.inGap(keys.All(), t.at):
			l.fail("rewind", "%s is gone, though rewind %d has not committed: %+v", key, job.ID, l.recoveries)
		}
	}
}

// judgeScan wants a read of the past to give its old answer, or else to be refused for a gap.
func (l *loss) judgeScan(scan pastScan) {
	var rows map[string]string
	var refused bool
	l.eventually("a scan of the past", func() (err error) {
		rows, err = l.admin.rowsOf(scan.prefix, scan.at)
		if refused = errors.Is(err, client.ErrTooOld); refused {
			return nil
		}
		return err
	})
	switch {
	case refused && l.inGap(keys.Prefix([]byte(scan.prefix)), scan.at):
		l.counts["scans refused"]++
	case !refused && maps.Equal(rows, scan.rows):
		l.counts["scans repeated"]++
	default:
		l.fail("as-of read", "%s as of %d gave %v, and now %v (refused: %v) after %+v", scan.prefix, scan.at, scan.rows, rows, refused, l.recoveries)
	}
}
