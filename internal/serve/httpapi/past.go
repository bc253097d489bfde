package httpapi

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() {
	register(operation{pattern: "GET /v1/history", id: "history", summary: "List a key's versions, newest first"}, (*call).history)
	register(operation{pattern: "GET /v1/diff", id: "diff", summary: "List the keys that differ between two times"}, (*call).diff)
	register(operation{pattern: "GET /v1/diff/summary", id: "diffSummary", summary: "Count the keys that differ between two times, by tag"}, (*call).diffSummary)
	register(operation{pattern: "GET /v1/activity", id: "activity", summary: "Count writes over time, by tag and user"}, (*call).activity)
}

type historyParams struct {
	Key  Bytes `json:"key"`
	AsOf Time  `json:"as_of,omitzero" doc:"The latest time of interest. The default is now."`
	Paging
}

func (c *call) history(in *historyParams) (*Page[result.KeyVersion], error) {
	p, err := c.pager(in)
	if err == nil {
		err = p.fix(&p.At, "as_of", in.AsOf)
	}
	if err != nil {
		return nil, err
	}
	listing := c.DB.History(p.ctx, in.Key, client.HistoryOptions{Transactions: true, At: cmp.Or(client.Timestamp(p.Next), p.At), Limit: p.wanted()})
	versions := listing.All()
	if !p.resumed {
		versions = timed(p, listing)
	}
	// The next page is read from just before this one's last version. Its own first may be older than the retention window.
	return fill[result.KeyVersion](p, versions, func(dst []byte, v client.Version) []byte {
		p.Next = uint64(v.At - 1)
		return result.AppendKeyVersion(dst, in.Key, v)
	}, func(client.Version) {})
}

// IntervalParams are some keys between two times.
type IntervalParams struct {
	SpanParams
	From Time `json:"from,omitzero" doc:"The earlier time. It is required, except that with after_rewind the default is just before that rewind."`
	To   Time `json:"to,omitzero" doc:"The later time. The default is now."`
	AfterRewindParams
	WhereParams
}

// fixIn sets a cursor's times, and returns the spans.
func (in *IntervalParams) fixIn(p *pager) ([]client.Span, error) {
	spans, err := in.spans()
	if err == nil {
		p.after, err = p.view(in.AfterRewindParams, in.To)
	}
	if p.after != nil && in.From == "" {
		p.From = p.after.At()
		return spans, nil
	} else if err == nil && in.From == "" {
		err = invalid("say since when, as in from=-10m")
	}
	if err != nil {
		return nil, err
	}
	return spans, p.fixInterval(in.From, in.To)
}

func (p *pager) fixInterval(from, to Time) (err error) {
	if !p.resumed {
		p.From, err = p.fixedInstant("from", from)
	}
	return cmp.Or(err, p.fix(&p.At, "to", to))
}

type diffParams struct {
	IntervalParams
	Paging
}

func (c *call) diff(in *diffParams) (*Page[result.Change], error) {
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	spans, err := in.fixIn(p)
	if err != nil {
		return nil, err
	}
	changes := c.DB.Diff(p.ctx, spans, client.DiffOptions{From: p.From, To: p.At, AfterRewind: p.after, Limit: p.wanted(), Start: p.Key, Where: in.Where})
	page, err := fill[result.Change](p, timed(p, changes), result.AppendDiffChange, func(next client.Change) { p.Key = next.Key })
	return page, cmp.Or(err, in.check(changes.Unjudged()))
}

func (c *call) diffSummary(in *IntervalParams) (*result.DiffSummary, error) {
	p := &pager{call: c}
	spans, err := in.fixIn(p)
	if err != nil {
		return nil, err
	}
	summary, err := c.DB.SummarizeDiff(c.ctx, spans, client.DiffOptions{From: p.From, To: p.At, AfterRewind: p.after, Where: in.Where})
	return new(result.DiffSummaryOf(p.From, summary)), cmp.Or(err, in.check(summary.Unjudged))
}

type activityParams struct {
	SpanParams
	From   Time     `json:"from,omitzero" doc:"The default is as much of the hour before the end as has writes."`
	To     Time     `json:"to,omitzero" doc:"The default is now."`
	Bucket Duration `json:"bucket,omitzero" doc:"The time that one count covers. The default gives at most 60."`
}

func (c *call) activity(in *activityParams) (*result.Activity, error) {
	chart := view.Chart{Width: time.Duration(in.Bucket), Columns: 60}
	var spansErr, fromErr, toErr error
	chart.Spans, spansErr = in.spans()
	chart.From, fromErr = c.fixedInstant("from", in.From)
	chart.To, toErr = c.instant("to", in.To)
	if err := cmp.Or(spansErr, fromErr, toErr); err != nil {
		return nil, err
	}
	chart.To = max(chart.To, 0) // which is how a chart says now
	activity, err := chart.Fetch(c.ctx, c.DB, client.Timestamp(c.Now()))
	if err != nil {
		return nil, err
	}
	return new(result.ActivityOf(activity, view.FetchEarlier(c.ctx, c.DB, chart.Spans, activity))), nil
}
