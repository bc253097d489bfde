package check

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A check stores only counts, so a break's keys and amounts are gone as soon as they are erased, and millions of breaks take no room.

// pageTime is how long a page of breaks goes on to further intervals.
const pageTime = time.Second

// listing is a page of breaks in progress.
type listing struct {
	*pb.ListBreaks
	// found has the earliest breaks so far, in no order. cut says that it has dropped later ones.
	found []*pb.Break
	cut   bool
}

func (l *listing) take(breaks []*pb.Break) {
	for _, b := range breaks {
		if (l.Tag == nil || b.Tag == *l.Tag) && (l.After == nil || b.Compare(l.After) > 0) {
			l.found = append(l.found, b.CloneVT())
		}
	}
	if len(l.found) > 2*int(l.Limit) {
		l.trim()
	}
}

func (l *listing) trim() {
	if slices.SortFunc(l.found, (*pb.Break).Compare); len(l.found) > int(l.Limit) {
		l.found, l.cut = slices.Delete(l.found, int(l.Limit), len(l.found)), true
	}
}

// read takes an interval's breaks, or after an error none of them. It returns how many versions the interval has.
func (l *listing) read(ctx context.Context, w *interval) (uint64, error) {
	part := listing{ListBreaks: l.ListBreaks}
	found, versions, err := w.total(ctx, keys.MaxBucketBits)
	if err == nil && len(found.GetTallies()) > 0 {
		q := w.query()
		q.ListRows = true
		err = w.read(ctx, w.check.Spans, q, func(page *pb.PageResult) error {
			part.take(page.Findings.GetRows())
			return nil
		})
	}
	if err == nil {
		err = w.imbalances(ctx, found.GetBuckets(), func(steps []*pb.Break) error {
			part.take(steps)
			return nil
		})
	}
	if err == nil {
		l.found, l.cut = append(l.found, part.found...), part.cut
		l.trim()
	}
	return versions, err
}

// stretch returns the times after which and up to which the breaks that a check has counted for a tag lie.
func stretch(p *pb.CheckProgress, tag *string) (after, until int64) {
	var all, chosen pb.CheckTally
	for _, w := range p.Writers {
		if all.Add(w.Tally); tag == nil || w.Tally.Tag == *tag {
			chosen.Add(w.Tally)
		}
	}
	if all.Breaks+all.Mends < p.Total.GetBreaks()+p.Total.GetMends() { // some writers did not fit
		return p.Total.First - 1, p.Total.Last
	}
	return max(chosen.First-1, 0), chosen.Last
}

func (s *Service) breaks(ctx context.Context, q *pb.ListBreaks) (*pb.BreakList, error) {
	checks, err := s.list(ctx, &pb.ListChecks{Name: q.Name, Rights: q.Rights})
	if err != nil {
		return nil, err
	}
	l, status := listing{ListBreaks: q.CloneVT()}, checks.Checks[0]
	l.Limit = min(cmp.Or(l.Limit, keys.MaxBreaksInPage), keys.MaxBreaksInPage)
	from, until := stretch(status.Progress, l.Tag)
	from, until = max(from, l.After.GetAt()-1), min(until, cmp.Or(l.Until, until))
	page, filter := new(pb.BreakList), filterOf(l.Tag)
	for widths, began := newPacer(), s.Runtime.Mono(); from < until && len(l.found) < int(l.Limit); {
		w := &interval{Service: s, check: status.Check, from: from, to: min(until, from+widths.width), filter: filter}
		versions, err := l.read(ctx, w)
		if errors.Is(err, errTooWide) {
			widths.failed(w, err)
			continue
		} else if err != nil {
			return nil, err
		}
		widths.passed(w, versions)
		if from = w.to; s.Runtime.Mono()-began > pageTime {
			break
		}
	}
	if page.Breaks = l.found; l.cut {
		last := l.found[len(l.found)-1]
		page.Next = &pb.Break{At: last.At, Client: last.Client, Sequence: last.Sequence, Key: last.Key, Group: last.Group}
	} else if from < until {
		page.Next = &pb.Break{At: from + 1} // every break has a key or a group, and so sorts after this
	}
	return page, nil
}

// filterOf returns a filter with which the ranges can pass over other tags' writes, if there is one.
func filterOf(tag *string) *pb.Filter {
	switch {
	case tag == nil || pb.RewindOfTag(*tag) != 0:
		return nil
	case *tag == "":
		return &pb.Filter{Untagged: true}
	}
	return &pb.Filter{Tags: []string{*tag}}
}
