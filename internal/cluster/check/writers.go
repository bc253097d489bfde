package check

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxWriters bounds those that a check remembers, since its record is written every second.
const maxWriters = 1000

// count adds some tallies to a check's progress, and returns the writer of each.
func count(p *pb.CheckProgress, tallies []*pb.CheckTally) (writers []*pb.CheckProgress_Writer) {
	known := map[[2]string]*pb.CheckProgress_Writer{}
	for _, w := range p.Writers {
		known[[2]string{w.Tally.Tag, w.Tally.User}] = w
	}
	for _, t := range tallies {
		w := known[[2]string{t.Tag, t.User}]
		if w == nil {
			w = &pb.CheckProgress_Writer{Tally: &pb.CheckTally{Tag: t.Tag, User: t.User}}
			known[[2]string{t.Tag, t.User}], p.Writers = w, append(p.Writers, w)
		}
		p.Total, writers = cmp.Or(p.Total, new(pb.CheckTally)), append(writers, w)
		p.Total.Add(t)
		w.Tally.Add(t)
	}
	return writers
}

// forgetIdle keeps the writers within maxWriters. Users keep equal numbers of their tags, so that one cannot hide another.
// Of a user's tags, those go first whose last break is the oldest, and those last whose freeze is due.
func forgetIdle(p *pb.CheckProgress, due map[*pb.CheckProgress_Writer]bool) {
	if len(p.Writers) <= maxWriters {
		return
	}
	last := func(w *pb.CheckProgress_Writer) int64 {
		if due[w] {
			return p.Total.Last + 1
		}
		return w.Tally.Last
	}
	order := slices.SortedStableFunc(slices.Values(p.Writers), func(a, b *pb.CheckProgress_Writer) int { return cmp.Compare(last(b), last(a)) })
	rank, tags := map[*pb.CheckProgress_Writer]int{}, map[string]int{}
	for _, w := range order {
		if !isFreezing(w) { // whose freeze would never be put in force
			tags[w.Tally.User]++
			rank[w] = tags[w.Tally.User]
		}
	}
	slices.SortStableFunc(order, func(a, b *pb.CheckProgress_Writer) int { return cmp.Compare(rank[a], rank[b]) })
	forgotten := map[*pb.CheckProgress_Writer]bool{}
	for _, w := range order[maxWriters:] {
		forgotten[w] = !isFreezing(w)
	}
	p.Writers = slices.DeleteFunc(p.Writers, func(w *pb.CheckProgress_Writer) bool { return forgotten[w] })
}
