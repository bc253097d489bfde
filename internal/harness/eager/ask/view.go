package ask

import (
	"context"
	"errors"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/crosscheck"
	"github.com/ebbkv/ebb/internal/harness/eager"
)

// Audited is Previewed, and also saves the preview and reads some spans as it would leave them. If that part is
// unavailable, the report has no view, and the id is "".
func (c Client) Audited(ctx context.Context, plan client.RewindPlan, spans []eager.Span) (r eager.Report, at int64, id string, err error) {
	r, at, err = c.previewed(ctx, plan, func(p *client.Preview, r *eager.Report) (err error) {
		if p.Refusal != nil {
			return nil
		}
		if id, err = p.Save(ctx); err == nil {
			r.View, err = c.view(ctx, id, spans)
		}
		if err == nil {
			return nil
		}
		r.View, id = nil, ""
		for _, excused := range []error{client.ErrUnavailable, client.ErrTooOld, client.ErrLimit, client.ErrNotFound, context.DeadlineExceeded} {
			if errors.Is(err, excused) {
				return nil
			}
		}
		return err
	})
	return r, at, id, err
}

// view reads by the preview's id, as another person would.
func (c Client) view(ctx context.Context, id string, spans []eager.Span) (*eager.View, error) {
	after, err := c.View(ctx, id)
	if err != nil {
		return nil, err
	}
	view, plain := &eager.View{Spans: spans, Rows: map[string]string{}}, crosscheck.Read{Spans: c.Spans(spans...), At: after.At(), AfterRewind: after}
	rows, err := c.Scan(ctx, plain.Spans, client.ScanOptions{AfterRewind: after}).Collect()
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		view.Rows[c.key(row.Key)] = string(row.Value)
		plain.Rows = append(plain.Rows, crosscheck.Row{Key: string(row.Key), After: eager.Version{Exists: true, Value: string(row.Value)}})
	}
	changes, err := c.Diff(ctx, plain.Spans, client.DiffOptions{AfterRewind: after}).Collect()
	if err != nil {
		return nil, err
	}
	for _, change := range changes {
		view.Differing = append(view.Differing, c.key(change.Key))
	}
	if err = crosscheck.Check(ctx, c.Client, plain, 0); errors.Is(err, crosscheck.ErrMismatch) {
		view.Mismatch, err = err.Error(), nil
	}
	return view, err
}
