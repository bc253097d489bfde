package httpapi

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Bytes is a key or a value in a request. It is nil only if it was not given.
type Bytes = document.Bytes

// given counts the members of a choice that are set.
func given(members ...bool) int {
	return len(slices.DeleteFunc(members, func(set bool) bool { return !set }))
}

// convertAll converts a list, and says which item of it is wrong. A list that was not given stays nil.
func convertAll[From, To any](member string, list []From, convert func(*From) (To, error)) (converted []To, err error) {
	if list != nil {
		converted = make([]To, len(list))
	}
	for i := range list {
		if converted[i], err = convert(&list[i]); err != nil {
			return nil, invalid("/%s/%d: %v", member, i, err)
		}
	}
	return converted, nil
}

// SpanChoice is a span in a body. It has a prefix, a key, a start and an end, or all.
type SpanChoice struct {
	Prefix Bytes `json:"prefix,omitzero"`
	Key    Bytes `json:"key,omitzero"`
	Start  Bytes `json:"start,omitzero"`
	End    Bytes `json:"end,omitzero" doc:"The first key past the span. Without one, it runs to the last key."`
	All    bool  `json:"all,omitzero" doc:"Every key. An empty prefix is refused, so that a mistake never means that."`
}

func (s *SpanChoice) span() (client.Span, error) {
	switch {
	case given(s.Prefix != nil, s.Key != nil, s.Start != nil || s.End != nil, s.All) != 1:
		return client.Span{}, errors.New("a span has exactly one of prefix, key, start and end, or all")
	case s.Prefix != nil:
		return client.Prefix(s.Prefix), nil
	case s.Key != nil:
		return client.Key(s.Key), nil
	case s.All:
		return client.All(), nil
	case s.Start != nil && len(s.Start) == 0, s.End != nil && len(s.End) == 0:
		return client.Span{}, errors.New("start or end is empty; for a span without that bound, leave the member out")
	}
	return client.Span{Start: s.Start, End: s.End}, nil
}

// SpanParams are the spans in a query.
type SpanParams struct {
	Prefix []Bytes `json:"prefix,omitzero" doc:"The keys that start with this."`
	Key    []Bytes `json:"key,omitzero" doc:"One key."`
	Start  Bytes   `json:"start,omitzero" doc:"The keys from this one."`
	End    Bytes   `json:"end,omitzero" doc:"The keys up to but excluding this one."`
	All    bool    `json:"all,omitzero" doc:"Every key."`
}

func (p *SpanParams) given() bool {
	return len(p.Prefix)+len(p.Key)+len(p.Start)+len(p.End) > 0 || p.All
}

func (p *SpanParams) spans() (spans []client.Span, _ error) {
	// Beside a prefix, start could as well mean to narrow it as to add to it.
	switch bounded := p.Start != nil || p.End != nil; {
	case given(len(p.Prefix)+len(p.Key) > 0, bounded, p.All) != 1:
		return nil, invalid("say which keys in one way: by any number of prefix and key, by start and end, or by all=true")
	case p.All:
		return []client.Span{client.All()}, nil
	case bounded:
		return []client.Span{{Start: p.Start, End: p.End}}, nil
	}
	for _, prefix := range p.Prefix {
		spans = append(spans, client.Prefix(prefix))
	}
	for _, key := range p.Key {
		spans = append(spans, client.Key(key))
	}
	return spans, nil
}

var errEmpty = errors.New("it is empty")

// Time is a moment as a caller names it. It is empty only if it was not given.
type Time string

func (t *Time) UnmarshalText(text []byte) error {
	if *t = Time(text); len(text) == 0 {
		return errEmpty
	}
	return nil
}

// moves reports whether the time names another moment each time that it is read.
func (t Time) moves() bool { return t != "" && (when.IsNow(string(t)) || when.IsAge(string(t))) }

// instant returns the timestamp that a member names: client.AsOfNow for "now", and 0 if it was not given.
func (c *call) instant(member string, t Time) (client.Timestamp, error) {
	typed, now := string(t), client.Timestamp(c.Now())
	switch {
	case typed == "":
		return 0, nil
	case when.IsNow(typed):
		return client.AsOfNow, nil
	case when.IsLocal(typed):
		return 0, invalid("%s: %.60q has no zone; add one, as in 2027-01-05T14:01:00Z, and in a query write + as %%2B", member, typed)
	case when.IsDated(typed), when.IsAge(typed):
		var err error
		if now, err = view.ClockFor(c.ctx, c.DB, typed, c.began, time.UTC); err != nil {
			return 0, err
		}
	}
	at, err := when.Parse(typed, now.Time().UTC())
	if err != nil {
		return 0, invalid("%s: %v", member, err)
	}
	return client.Timestamp(at), nil
}

// fixedInstant is instant, with "now" turned into a timestamp too.
func (c *call) fixedInstant(member string, t Time) (client.Timestamp, error) {
	at, err := c.instant(member, t)
	if at == client.AsOfNow {
		return c.DB.Now(c.ctx)
	}
	return at, err
}

// checkBegun is for a read that has found nothing. That is true of the time before the cluster, but whoever asks has the wrong time or cluster.
func (c *call) checkBegun(asked client.Timestamp) error {
	began := view.BeganAfter(c.ctx, c.DB, asked)
	if began == 0 {
		return nil
	}
	p := problemf(codeTooOld, "%v is before this cluster existed: the earliest readable time is %v", asked, began)
	p.Earliest = began
	return p
}

// Duration is a length of time. It is 0 only if it was not given.
type Duration time.Duration

func (d *Duration) UnmarshalText(text []byte) error {
	parsed, err := when.ParseDuration(string(text))
	if *d = Duration(parsed); parsed <= 0 {
		return cmp.Or(err, errEmpty)
	}
	return err
}

func (d Duration) MarshalText() ([]byte, error) { return []byte(when.Duration(time.Duration(d))), nil }

// Writers chooses writes by their tag and their user. A test that is not given passes every write.
type Writers struct {
	OnlyTags    []string `json:"only_tags,omitzero" doc:"Only the writes that have one of these tags."`
	TagPrefixes []string `json:"tag_prefixes,omitzero" doc:"Or whose tag starts with one of these."`
	Untagged    bool     `json:"untagged,omitzero" doc:"Or that have no tag."`
	OnlyUsers   []string `json:"only_users,omitzero" doc:"Only the writes of these users."`
}

func (w *Writers) filter() client.Filter {
	return client.Filter{Tags: w.OnlyTags, TagPrefixes: w.TagPrefixes, Untagged: w.Untagged, Users: w.OnlyUsers}
}
