package console

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const (
	chartColumns = 120
	shownTags    = 12
	maxTags      = 200
	// countedTags bounds the memory of a page, at about a kilobyte each. A service may give each request its own tag.
	countedTags = 4000
	axisTicks   = 6
	// barHeight is that of the tallest bar, in percent of its lane.
	barHeight = 80
	// searchedRewinds bounds how far down the log a chart looks for rewinds to mark.
	searchedRewinds = 500
	shownMarks      = 20
)

// chart is writes over time. Places on it are in percent of its width.
type chart struct {
	Scope      string
	From, To   *moment
	Width      time.Duration
	Peak       uint64
	Lanes      []lane
	HiddenTags int
	Columns    []column
	Ticks      []tick
	Marks      []mark
	Breakers   []breaker
	// MoreMarks, if the search for marks was cut short, is where the log goes on.
	MoreMarks   *link
	Unmarked    error
	Unchecked   error
	Picked      *column
	Here, Zooms link
	// Uncounted says that the writes before the chart could not be counted.
	Uncounted bool
	// Crowded says that there are more tags than were counted.
	Crowded bool
	// Clipped says that the chart starts later than was asked.
	Clipped bool
	// Unscoped says that it has every key because the page names none, and Expired that the moment picked has left the window.
	Unscoped, Expired bool
	Visit             *visit
	Closer            string // the length of a chart that is zoomed in
}

type lane struct {
	Tag            string
	Total, Earlier uint64
	Users          string
	Class          string
	// Newest marks the deploy that appeared last, and Last the one of its tags that did.
	Newest, Last bool
	First        *moment
	Bars         []bar
	Onset        column // just before its first write
	FilterBy     string
}

type bar struct{ X, Y, Width, Height float64 }

// column is a moment that can be picked. Picking a bucket picks its start, which is before all its writes.
type column struct {
	// Typed goes in a form when the column is picked.
	Typed    string
	X, Width float64
	*moment
	Writes string
	Link   link
}

type tick struct {
	X     float64
	Label string
}

type mark struct {
	record
	X, BackTo float64
	// Circle is where its number is, which is at X unless another's is. Narrow is the same on a phone, or below 0 if there is no room.
	Circle, Narrow float64
}

// spreadCircles moves apart the circles of rewinds that committed close together, and keeps them on the chart.
func spreadCircles(marks []mark) {
	const width, narrowWidth, narrowMost = 2.5, 12, 9
	slices.SortStableFunc(marks, func(a, b mark) int { return cmp.Compare(b.X, a.X) })
	right, narrowRight := 100.0, 100.0
	for i := range marks {
		m := &marks[i]
		m.Circle = max(min(m.X, right), width*float64(len(marks)-1-i))
		if m.Narrow = -1; i < narrowMost {
			m.Narrow = max(min(m.X, narrowRight), narrowWidth*float64(min(len(marks), narrowMost)-1-i))
		}
		right, narrowRight = m.Circle-width, m.Narrow-narrowWidth
	}
}

func (v *visit) timeline() error {
	err := v.showChart()
	if err != nil && v.Param("at") != "" { // the moment's field is part of the chart, and every link would carry the mistake on
		_ = v.add("momentAlone", v)
	}
	return err
}

func (v *visit) showChart() error {
	spans, err := v.spans()
	if err != nil {
		return err
	}
	at, ok, err := v.times("from", "to", "at")
	if !ok {
		return err
	}
	window := view.Chart{Spans: spans, From: at[0], To: at[1], Clip: true, Columns: chartColumns, MaxTags: countedTags}
	if err := v.narrow(&window, at[2]); err != nil {
		return err
	}
	return v.section("chart", "Counting writes", func() (any, error) {
		activity, err := window.Fetch(v.ctx, v.db, v.now)
		if err != nil {
			return nil, err
		}
		c := v.drawChart(activity, view.FetchEarlier(v.ctx, v.db, spans, activity), at[2])
		c.Scope, c.Clipped = view.Spans(spans, len(spans)), at[0] != 0 && at[0] == window.From && activity.From > at[0]
		if c.Unscoped = v.unscoped && v.Param("all") == ""; at[2] != 0 && at[2] < activity.From {
			policy, err := v.db.Policy(v.ctx)
			c.Expired = err == nil && at[2] < policy.Earliest(v.now)
		}
		// The data can be read while the log cannot, and then the chart is still of use.
		if c.Unmarked = v.markRewinds(c, spans); c.Unmarked == nil {
			c.Unchecked = v.markBreaks(c, spans)
		}
		spreadCircles(c.Marks)
		return c, nil
	})
}

// narrow applies the parameters that give a chart's length: the last so long, or so long around the moment picked.
func (v *visit) narrow(window *view.Chart, picked client.Timestamp) error {
	for _, name := range []string{"last", "around"} {
		if v.Param(name) == "" {
			continue
		}
		length, err := when.ParseDuration(v.Param(name))
		if err != nil {
			return mistakef("%v", err)
		}
		window.From, window.To = max(v.now.Add(-length), 1), 0
		if end := picked.Add(length / 2); name == "around" && picked != 0 && end < v.now {
			window.From, window.To = max(end.Add(-length), 1), end
		}
	}
	if window.To != 0 && window.From >= window.To {
		return mistakef("the chart must start before it ends")
	}
	return nil
}

func (v *visit) drawChart(a client.Activity, earlier view.Earlier, picked client.Timestamp) *chart {
	c := &chart{From: v.moment(a.From), To: v.moment(a.To), Width: a.Width, Zooms: v.Carry(""), Uncounted: earlier.Unknown, Visit: v}
	c.Here = c.Zooms.With("from", a.From.String()).With("to", a.To.String())
	c.Closer = when.Duration(max(a.Width*chartColumns/8, time.Second).Round(time.Second))
	n := shownTags
	if v.Param("more") != "" {
		n, c.Here = maxTags, c.Here.With("more", "1")
	}
	tags, newest := view.Shown(a, earlier, n)
	c.HiddenTags, c.Crowded = len(a.Tags)-len(tags), a.Others != nil
	for _, tag := range tags {
		if !isRewind(tag) {
			c.Peak = max(c.Peak, slices.Max(tag.Writes))
		}
	}
	for i := range a.Buckets {
		start := a.From.Add(time.Duration(i) * a.Width)
		col := v.column(c, start)
		col.Width = c.place(start.Add(a.Width)) - col.X
		var writes uint64
		if a.Others != nil {
			writes = a.Others[i]
		}
		for _, tag := range a.Tags {
			writes += tag.Writes[i]
		}
		col.Writes = text.Count(writes, "write")
		c.Columns = append(c.Columns, col)
	}
	for _, tag := range tags {
		l := v.drawLane(c, tag, earlier, view.HasTag(newest, tag.Tag))
		l.Last = l.Newest && tag.Tag == newest[0].Tag
		c.Lanes = append(c.Lanes, l)
	}
	if picked != 0 {
		c.Picked = new(v.column(c, picked))
	}
	c.Ticks = v.ticks(c)
	return c
}

func (c *chart) place(at client.Timestamp) float64 {
	return 100 * float64(min(max(at, c.From.At), c.To.At)-c.From.At) / float64(max(c.To.At-c.From.At, 1))
}

func (v *visit) column(c *chart, at client.Timestamp) column {
	return column{X: c.place(at), moment: v.moment(at), Typed: v.Typeable(at), Link: c.Here.With("at", at.String())}
}

func isRewind(tag client.TagActivity) bool { return view.IsRewindTag(tag.Tag) }

// drawLane draws all clients' tags to one scale, so that a burst stands out. A rewind, whose writes
// are all in one column, may be off that scale. Any write at all leaves a mark.
func (v *visit) drawLane(c *chart, tag client.TagActivity, earlier view.Earlier, newest bool) lane {
	first := earlier.FirstWrite(tag)
	l := lane{
		Tag: tag.Tag, Total: tag.Total, Earlier: earlier.Tags[tag.Tag].Total, Users: view.Users(tag),
		Newest: newest, First: v.moment(first), Onset: v.column(c, first-1),
	}
	switch {
	case newest:
		l.Class = "newest"
	case isRewind(tag):
		l.Class = "rewound"
	}
	// A rewind is undone from its own page.
	if l.Onset.Link = l.Onset.Link.Without("tag", "tagprefix", "untagged"); tag.Tag == "" {
		l.Onset.Link = l.Onset.Link.With("untagged", "1")
	} else if !isRewind(tag) {
		l.FilterBy = text.Value(tag.Tag)
		l.Onset.Link = l.Onset.Link.With("tag", l.FilterBy)
	}
	for i, n := range tag.Writes {
		if n > 0 {
			height := max(barHeight*float64(n)/float64(max(c.Peak, n)), 4)
			l.Bars = append(l.Bars, bar{c.Columns[i].X, 100 - height, c.Columns[i].Width * 0.85, height})
		}
	}
	return l
}

// ticks labels round times of day. The chart's heading gives the date and the zone.
func (v *visit) ticks(c *chart) []tick {
	step, layout := view.RoundWidth(c.To.At.Time().Sub(c.From.At.Time()), axisTicks+2), "15:04"
	switch {
	case step < time.Second:
		layout += ":05.00"
	case step < time.Minute:
		layout += ":05"
	case step > 3*time.Hour:
		layout = "Jan 2 " + layout
	}
	_, offset := c.From.At.Time().In(v.zone).Zone()
	shift := time.Duration(offset) * time.Second
	var ticks []tick
	for t := c.From.At.Time().Add(shift).Truncate(step).Add(-shift); t.Before(c.To.At.Time()); t = t.Add(step) {
		if x := c.place(client.TimestampOf(t)); x > 3 && x < 97 {
			ticks = append(ticks, tick{x, t.In(v.zone).Format(layout)})
		}
	}
	return ticks
}

// markRewinds marks those that committed within the chart, and may have touched its keys.
func (v *visit) markRewinds(c *chart, spans []client.Span) error {
	searched := 0
	for r, err := range v.db.Rewinds(v.ctx) {
		if err != nil {
			return err
		}
		marked := r.At > c.From.At && r.At <= c.To.At && (r.SpanCount > len(r.Spans) || view.Meet(r.Spans, spans))
		if searched++; searched > searchedRewinds || marked && len(c.Marks) == shownMarks {
			if r.At == 0 || r.At > c.From.At {
				c.MoreMarks = new(v.Carry("rewinds").With("from", strconv.FormatUint(r.ID, 10)))
			}
			break
		}
		if marked {
			c.Marks = append(c.Marks, mark{record: v.record(r), X: c.place(r.At), BackTo: c.place(r.To)})
		}
	}
	return nil
}
