package client

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// PreviewTag is the tag that a View gives to the values that its rewind would write.
const PreviewTag = pb.PreviewTag

// View is all of the data as a previewed rewind would leave it, had it committed just after the preview's timestamp.
// Give it as AfterRewind to a scan, an aggregate or a diff. Reading it writes nothing, and always gives the same answer.
// It needs the history from the rewind's To on, and the right to read that. It is safe for concurrent use.
type View struct {
	client *Client
	at     Timestamp
	rewind *pb.AfterRewind
}

// At returns the timestamp of the view's preview.
func (v *View) At() Timestamp { return v.at }

// View returns the data as the rewind would leave it.
func (p *Preview) View(ctx context.Context) (*View, error) {
	if p.meant.list != nil {
		return nil, errorf(ErrLimit, "a preview of so many keys cannot be read")
	}
	return p.client.plans().view(ctx, p.meant.question(p.At), p.id)
}

// View returns the data as the rewind of a saved preview would leave it.
func (c *Client) View(ctx context.Context, id string) (*View, error) {
	saved, err := c.plans().savedPreview(ctx, id)
	if err != nil {
		return nil, err
	}
	return c.plans().view(ctx, saved.Question, id)
}

func (c planner) view(ctx context.Context, question *pb.PreviewRewind, id string) (*View, error) {
	v := &View{c.Client, Timestamp(question.At), &pb.AfterRewind{Spans: question.Spans, To: question.To, Rule: question.Rule, Fix: question.Fix}}
	if !question.Rule.Selective() && question.Fix == nil {
		return v, nil
	}
	question.Listing = &pb.PreviewRewind_View{View: &pb.ViewQuery{Preview: id}}
	result, err := c.askPreview(ctx, question)
	if err != nil {
		return nil, err
	} else if result.GetExceptions() == nil {
		return nil, errorf(ErrInvalid, "the cluster's build cannot read a preview")
	} else if result.Exceptions.Count > 0 {
		v.rewind.Exceptions = result.Exceptions
	}
	return v, nil
}

// Get reads keys. There is a version for each, in the same order. That of an absent key is the zero Version.
func (v *View) Get(ctx context.Context, wanted ...[]byte) ([]Version, error) {
	if err := keys.CheckRead(wanted, int64(v.at)); err != nil {
		return nil, failure(ctx, err)
	}
	found := map[string]Version{}
	rows := v.client.Scan(ctx, each(wanted, Key), ScanOptions{AfterRewind: v})
	for row, err := range rows.All() {
		if err != nil {
			return nil, err
		}
		found[string(row.Key)] = Version{Exists: true, Value: slices.Clone(row.Value), At: row.At, Tag: row.Tag}
	}
	if erased := rows.Erased(); len(erased) > 0 {
		return nil, failure(ctx, keys.ErrErased(erased[0].Start))
	}
	return each(wanted, func(key []byte) Version { return found[string(key)] }), nil
}

// apply has a query of rows or of a diff read the view, unless that is nil. set is the query's spans.
func (v *View) apply(q *query, set []*pb.Span) error {
	if v == nil {
		return nil
	} else if q.at.wire() != 0 && q.at != v.at {
		return errorf(ErrInvalid, "a read after a rewind is as of its preview, and takes no other time")
	}
	q.at = v.at
	rewind := &pb.AfterRewind{Spans: keys.Clip(v.rewind.Spans, keys.Hull(set)), To: v.rewind.To, Rule: v.rewind.Rule, Exceptions: v.rewind.Exceptions, Fix: v.rewind.Fix}
	if len(rewind.Spans) == 0 {
		return nil
	}
	if q.kind = q.kind.CloneVT(); q.kind.GetRows() != nil {
		q.kind.GetRows().AfterRewind = rewind
	} else {
		q.kind.GetDiff().AfterRewind = rewind
	}
	return nil
}
