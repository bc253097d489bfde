package fix

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/lowered"
)

// A restore revives keys, so it is refused as a rewind to its moment would be, for any left number that is below what it has been since.
// The backups stand in for the history that has gone. If they are another cluster's, nothing covers what that one issued after the last of them.
// Nor does anything cover the writes that a recovery has lost.

const (
	// mostLowered is how many numbers Lowered returns.
	mostLowered = 1000
	// mostSearched is the bytes of later backups that are searched for numbers which are no counters, and show no sign of having fallen.
	mostSearched = 32 << 20
)

// ErrLowered refuses a restore for which Lowered finds any.
var ErrLowered = pb.Errorf(pb.Code_REFUSED, "it leaves numbers that have fallen since the backup, and would then be issued twice: "+
	"add --raise-counters; or, if they are no counters, add --ignore-always-leave and name with --leave all that should stay")

// peak is the most that a key is known to have held.
type peak struct {
	most int64
	// belowBackup says that the key is now lower than in the restore's backup, or gone.
	belowBackup bool
	// putOnceAt is when it was put, if that is the only number that it is known to have been given.
	putOnceAt int64
}

type peaks map[string]peak

func (p peaks) saw(key []byte, number, putAt int64) {
	known, found := p[string(key)]
	if !found {
		known = peak{most: number, putOnceAt: putAt}
	} else if putAt != known.putOnceAt {
		known.putOnceAt = 0
	}
	known.most = max(known.most, number)
	p[string(key)] = known
}

func (p peaks) sawBackedUp(v *pb.KeyVersion) {
	if n, ok := keys.Drawn(v.Exists, v.Value); ok && v.Added {
		p.saw(v.Key, n, 0)
	} else if ok && len(v.Value) > 0 {
		p.saw(v.Key, n, v.At)
	}
}

// Lowered returns the first of a question's numbers that a restore would leave too low, each with the most that it has been since its moment.
func (e *Env) Lowered(ctx context.Context, f *pb.Fix, q lowered.Question) (_ []*pb.LoweredNumber, err error) {
	if len(q.Watched) == 0 {
		return nil, nil
	}
	if q.At, err = e.Router.Instant(ctx, q.Watched, false); err != nil {
		return nil, err
	}
	q.To = f.GetRestore().At
	url := f.GetRestore().Url
	p, otherCluster, err := e.belowBackup(ctx, f, q)
	if err == nil && otherCluster {
		if _, err = e.peaksInBackups(ctx, url, q, p); isGap(err) {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	h := &history{Env: e}
	if !otherCluster {
		err = h.findPeaks(ctx, url, q, p)
	}
	if otherCluster || isGap(err) && !h.lost {
		if _, err := e.refuseAny(ctx, f, q, p); err != nil {
			return nil, err
		}
	}
	if otherCluster {
		err = h.peaks(ctx, q, q.To, p)
	}
	for from := q.To; isGap(err); { // it goes by the history that is left
		if from = max(from, pb.AsError(err).Earliest); pb.Is(err, pb.Code_TOO_OLD) {
			from += time.Second.Microseconds() // the window moves on
		}
		err = h.peaks(ctx, q, from, p)
	}
	if err == nil && h.lost {
		if _, err = e.peaksInBackups(ctx, url, q, p); isGap(err) {
			err = nil
		}
	}
	if err != nil {
		return nil, err
	}
	if h.lost {
		return e.refuseAny(ctx, f, q, p)
	}
	return e.belowPeaks(ctx, q, p)
}

// refuseAny is belowPeaks for peaks that may be too low. It fails for a number that would have to be raised.
func (e *Env) refuseAny(ctx context.Context, f *pb.Fix, q lowered.Question, p peaks) ([]*pb.LoweredNumber, error) {
	below, err := e.belowPeaks(ctx, q, p)
	if i := slices.IndexFunc(below, q.MayReissue); i >= 0 {
		return nil, errUnknownPeak(f, below[i])
	}
	return below, err
}

// history reads what the cluster itself knows of the numbers.
type history struct {
	*Env
	// lost says that a recovery may have lost writes to some of them since the restore's moment.
	lost bool
}

// errUnknownPeak gives the numbers only to a preview. A job's refusal stays in its record and a log, where no erasure would reach them.
func errUnknownPeak(f *pb.Fix, n *pb.LoweredNumber) error {
	example := fmt.Sprintf("%.80q", n.Key)
	if f.Job == 0 {
		example += fmt.Sprintf(" from at least %d to %d", n.Was, n.GetNow())
	}
	return pb.Errorf(pb.Code_REFUSED, "it leaves numbers that have fallen since the backup, such as %s. "+
		"The backups and the cluster's history do not cover all the time since, so Ebb cannot know how high they were, and does not raise them: "+
		"use `ebb add` to raise each past the last number that was issued; "+
		"or, if they are no counters, add --ignore-always-leave and name with --leave all that should stay", example)
}

func isGap(err error) bool {
	return pb.Is(err, pb.Code_TOO_OLD) || pb.Is(asFinal(err), pb.Code_NOT_FOUND)
}

// belowBackup finds the first numbers that are lower than in the restore's backup.
func (e *Env) belowBackup(ctx context.Context, f *pb.Fix, q lowered.Question) (p peaks, otherCluster bool, err error) {
	restore := &pb.FixRestore{Url: f.GetRestore().Url, At: q.To}
	spec := Spec{Spans: q.Watched, To: q.At, Fix: &pb.Fix{At: f.At, Source: &pb.Fix_Restore{Restore: restore}}}
	p, spans, from := peaks{}, q.Watched, e.newSource(spec)
	for err = from.next(ctx, nil); err == nil && len(spans) > 0 && len(p) < mostLowered; {
		err = from.read(ctx, spans, func(files *pb.FoundBackup) error {
			page, err := e.compare(ctx, spec.query(), files, spans, q.At, func(d difference) {
				was, counted := keys.Number(true, d.value())
				if now, isNumber := keys.Number(d.now.GetExists(), d.now.GetValue()); counted && isNumber && now < was {
					p[string(d.key)] = peak{most: was, belowBackup: true}
				}
			})
			if err == nil {
				spans = keys.Subtract(spans, []*pb.Span{{End: page.Resume}})
			}
			return err
		})
	}
	if err == nil {
		err = e.belowDeleted(ctx, from, restore.Url, q, p)
	}
	return p, from.chain().GetOtherCluster(), err
}

// belowDeleted notes the first numbers that are lower than those which the backup's deleted counters kept. They are no rows, so no comparison shows them.
func (e *Env) belowDeleted(ctx context.Context, from *source, url string, q lowered.Question, p peaks) (err error) {
	for spans := q.Watched; err == nil && len(spans) > 0 && len(p) < mostLowered; {
		err = from.read(ctx, spans, func(files *pb.FoundBackup) error {
			deleted, resume, err := e.Backups().DeletedCounters(ctx, &pb.ReadBackup{Url: url, At: q.To, Spans: spans, Files: files.Files})
			if err != nil {
				return asFinal(err)
			}
			kept := peaks{}
			for _, v := range deleted {
				n, _ := keys.Drawn(v.Exists, v.Value)
				kept.saw(v.Key, n, 0)
			}
			below, err := e.belowPeaks(ctx, q, kept)
			for _, n := range below {
				p.saw(n.Key, n.Was, 0)
			}
			if err == nil {
				spans = keys.Subtract(spans, []*pb.Span{{End: resume}})
			}
			return err
		})
	}
	return err
}

// findPeaks notes what the numbers have been since the restore's moment. If the error isGap, it has noted only some.
func (h *history) findPeaks(ctx context.Context, url string, q lowered.Question, p peaks) error {
	err := h.peaks(ctx, q, q.To, p)
	if !pb.Is(err, pb.Code_TOO_OLD) {
		return err
	}
	upTo, err := h.peaksInBackups(ctx, url, q, p)
	if err != nil {
		return err
	}
	return h.peaks(ctx, q, upTo, p)
}

// peaksInBackups returns the time of the latest backup. If the error isGap, it has noted all that the backups have.
func (e *Env) peaksInBackups(ctx context.Context, url string, q lowered.Question, p peaks) (upTo int64, err error) {
	upTo, err = e.Backups().NumbersSince(ctx, url, q.Watched, q.To, mostSearched, p.sawBackedUp)
	if pb.Is(err, pb.Code_LIMIT) {
		wanted := keys.Union(keys.Common(q.Counting, q.Watched), keys.Points(p.sortedKeys()))
		upTo, err = e.Backups().NumbersSince(ctx, url, wanted, q.To, 0, p.sawBackedUp)
	}
	return upTo, err
}

func (h *history) peaks(ctx context.Context, q lowered.Question, after int64, p peaks) error {
	for spans := q.Watched; len(spans) > 0 && after < q.At; {
		query := &pb.PlanQuery{To: after, LoweredNumbers: true}
		if !h.lost {
			query.WholeSince = q.To
		}
		page, err := h.page(ctx, &pb.Page{Spans: spans, At: q.At, Query: &pb.Page_Plan{Plan: query}})
		if err != nil && !h.lost && pb.AsError(err).InGap { // what has survived still shows which have fallen
			h.lost = true
			continue
		} else if err != nil {
			return err
		}
		for _, n := range page.LoweredNumbers {
			if _, known := p[string(n.Key)]; known || q.MayReissue(n) {
				p.saw(n.Key, n.Was, n.PutOnceAt)
			}
		}
		if !page.More {
			break
		}
		spans = keys.Clip(spans, &pb.Span{Start: page.Resume})
	}
	return nil
}

func (p peaks) sortedKeys() (sorted [][]byte) {
	for _, key := range slices.Sorted(maps.Keys(p)) {
		sorted = append(sorted, []byte(key))
	}
	return sorted
}

// belowPeaks returns the first numbers that are now below their peaks, and the deleted counters that the backup has.
func (e *Env) belowPeaks(ctx context.Context, q lowered.Question, p peaks) (found []*pb.LoweredNumber, _ error) {
	sentRow := func(key []byte) bool { return p[string(key)].putOnceAt > q.To && !q.Counters.Has(key) }
	for some := range slices.Chunk(slices.DeleteFunc(p.sortedKeys(), sentRow), mostLowered) {
		held, err := e.Router.Get(ctx, some, q.At)
		if err != nil {
			return nil, err
		}
		for i, v := range held.Versions {
			known := p[string(some[i])]
			now, isNumber := keys.Drawn(v.Exists, v.Value)
			if isNumber && (now < known.most || known.belowBackup) {
				found = append(found, &pb.LoweredNumber{Key: some[i], Was: max(known.most, now), Now: &now})
			}
		}
		if len(found) >= mostLowered {
			return found[:mostLowered], nil
		}
	}
	return found, nil
}
