package console

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// Keys and tags are written in addresses and forms as package text shows them, so whatever a page
// shows can be typed or pasted, and binary keys survive the browser.

// link is an address within the console.
type link struct {
	path  string
	query url.Values
}

// With returns the link with a parameter replaced, or without it if no value is left.
func (l link) With(name string, values ...string) link {
	query := url.Values{}
	maps.Copy(query, l.query)
	if query[name] = given(values); len(query[name]) == 0 {
		delete(query, name)
	}
	return link{l.path, query}
}

// Without returns the link without some parameters.
func (l link) Without(names ...string) link {
	for _, name := range names {
		l = l.With(name)
	}
	return l
}

// To returns the link with the same parameters to another page.
func (l link) To(path string) link { return link{path, l.query} }

// Query returns the parameters, for a form to carry.
func (l link) Query() url.Values { return l.query }

func (l link) String() string {
	return (&url.URL{Path: Path + l.path, RawQuery: l.query.Encode()}).String()
}

func given(values []string) []string {
	return slices.DeleteFunc(slices.Clone(values), func(s string) bool { return s == "" })
}

// Link returns the address of a page, with some of this one's parameters.
func (v *visit) Link(path string, keep ...string) link {
	l := link{path: path}
	for _, name := range keep {
		l = l.With(name, v.r.Form[name]...)
	}
	return l
}

// picks are the parameters that say which keys, moment and writers someone is looking into. Every
// link and form carries them on, so that what is picked on one page is there on the next. A plan's end and its
// choice for dependents are not among them: each is made for one plan, and must not slip into the next.
var picks = []string{"prefix", "key", "range", "all", "at", "tag", "tagprefix", "untagged", "user", "leave", "leaverange"}

// Carry returns the address of a page, with what has been picked but for some parameters.
func (v *visit) Carry(path string, but ...string) link {
	l := v.Link(path, picks...).Without(but...)
	if v.Page.Name == "key" { // its key is what it shows, and no pick
		l = l.Without("key")
	}
	if len(v.Params("prefix")) > 0 {
		l = l.Without("all")
	}
	return l
}

// Here returns this page's address.
func (v *visit) Here() link {
	return v.Link(strings.TrimPrefix(v.r.URL.Path, Path), slices.Collect(maps.Keys(v.r.Form))...)
}

// Param returns a parameter as it was given.
func (v *visit) Param(name string) string { return v.r.Form.Get(name) }

// Params returns the values of a parameter that are not empty.
func (v *visit) Params(name string) []string { return given(v.r.Form[name]) }

// inputs is a parameter that may have several values, as a form shows it.
type inputs struct {
	Name, Label, Example string
	Values               []string
}

// Inputs returns the fields for a parameter: one for each value, or an empty one.
func (v *visit) Inputs(name, label, example string) inputs {
	values := v.Params(name)
	if len(values) == 0 {
		values = []string{""}
	}
	return inputs{name, label, example, values}
}

func (v *visit) bytes(name string) ([]byte, error) { return unquote(name, v.Param(name)) }

func unquote(name, typed string) ([]byte, error) {
	if strings.TrimSpace(typed) != typed {
		return nil, mistakef("the %s %q starts or ends with a space; remove it, or put the %[1]s in double quotes", name, typed)
	}
	b, err := text.Unquote(typed)
	if err != nil {
		return nil, mistakef("the %s %v", name, err)
	}
	return b, nil
}

// spansOf returns the spans that a parameter names, which are of one kind.
func (v *visit) spansOf(name, kind string) (spans []client.Span, _ error) {
	for _, typed := range v.Params(name) {
		if b, err := unquote(kind, typed); kind != "range" && err != nil {
			return nil, err
		} else if kind != "range" && len(b) == 0 {
			return nil, mistakef("the %s is empty", kind)
		}
		span, err := view.ParseSpan(kind, typed, true)
		if err != nil {
			return nil, mistakef("%v", err)
		}
		spans = append(spans, span)
	}
	return spans, nil
}

// namedSpans returns the prefixes, keys and ranges that the page names, which may be none.
func (v *visit) namedSpans() (spans []client.Span, _ error) {
	for _, kind := range []string{"prefix", "key", "range"} {
		more, err := v.spansOf(kind, kind)
		if err != nil {
			return nil, err
		}
		spans = append(spans, more...)
	}
	return spans, nil
}

// spans is for pages that only look, and so cover every key unless told otherwise.
func (v *visit) spans() ([]client.Span, error) {
	spans, err := v.namedSpans()
	if v.unscoped = len(spans) == 0; v.unscoped {
		spans = []client.Span{client.All()}
	}
	return spans, err
}

func rewindID(typed string) (uint64, error) {
	id, err := strconv.ParseUint(typed, 10, 64)
	if err != nil || id == 0 {
		return 0, mistakef("%q is not the id of a rewind, which is a number", typed)
	}
	return id, nil
}

// zoneCookie is set by the script.
const zoneCookie = "ebb_zone"

func zoneOf(r *http.Request) *time.Location {
	if cookie, err := r.Cookie(zoneCookie); err == nil {
		if zone, err := when.Zone(cmp.Or(cookie.Value, "UTC")); err == nil {
			return zone
		}
	}
	return time.UTC
}

// awaitsZone reports whether a browser's address does not say which zone its times are in. The cookie cannot say either, since
// the browser may have moved since it was set. The page's script then asks again, with the zone.
func (v *visit) awaitsZone() bool {
	return v.Param("zone") == "" && strings.Contains(v.r.Header.Get("Accept"), "text/html")
}

// typedZone returns the zone of the page that a time was typed on. Another tab may have changed the cookie since.
func (v *visit) typedZone() (*time.Location, error) {
	if v.Param("zone") == "" {
		return v.zone, nil
	}
	zone, err := when.Zone(v.Param("zone"))
	if err != nil {
		return nil, mistakef("%v", err)
	}
	return zone, nil
}

// Zone names the zone that times are shown and typed in.
func (v *visit) Zone() string { return v.zone.String() }

func (v *visit) clock() time.Time { return v.now.Time().In(v.zone) }

// TypedTime returns a time parameter for a form's field.
func (v *visit) TypedTime(name string) string {
	if at, err := when.Parse(v.Param(name), v.clock()); err == nil && strconv.FormatInt(at, 10) == v.Param(name) {
		return v.Typeable(client.Timestamp(at))
	}
	return v.Param(name)
}

// Typeable shows a timestamp as a date, unless that would be refused when it is sent back.
func (v *visit) Typeable(at client.Timestamp) string {
	if v.doubts == nil {
		ctx, cancel := context.WithTimeout(v.ctx, time.Second)
		defer cancel()
		v.doubts = &[]client.Doubt{{}} // of all time
		if v.db.CheckDate(ctx, v.now) == nil {
			policy, _ := v.db.Policy(ctx) // without it, the date is still refused
			v.doubts = &policy.Doubts
		}
	}
	if slices.ContainsFunc(*v.doubts, func(d client.Doubt) bool { return d.Has(at) }) {
		return at.String()
	}
	return v.show(at)
}

// times reads time parameters, of which those not given are 0. If any is not a timestamp, it
// redirects to the address with timestamps, which means the same to everyone at any time, and
// reports false.
func (v *visit) times(names ...string) (at []client.Timestamp, ok bool, err error) {
	exact, ok := v.Here().Without("zone"), true
	for _, name := range names {
		if when.NeedsZone(v.Param(name)) && v.awaitsZone() {
			return nil, false, v.add("zoneless", v.Here().With("zone", "UTC"))
		}
		t, err := v.time(v.Param(name))
		if err != nil {
			return nil, false, err
		}
		if at = append(at, t); t != 0 && t.String() != v.Param(name) {
			exact, ok = exact.With(name, t.String()), false
		}
		if zone, _ := v.typedZone(); when.IsTimeOfDay(v.Param(name)) && t.Time().In(zone).Day() != v.clock().In(zone).Day() {
			exact = exact.With("yesterday", t.String())
		}
		if t != 0 && v.Param("yesterday") == t.String() {
			_ = v.add("yesterday", v.moment(t)) // the template cannot fail on a moment
		}
	}
	if !ok {
		v.redirect(exact)
	}
	return at, ok, nil
}

func (v *visit) time(typed string) (client.Timestamp, error) {
	switch {
	case strings.TrimSpace(typed) == "":
		return 0, nil
	case when.IsNow(typed):
		return v.db.Now(v.ctx)
	}
	zone, err := v.typedZone()
	if err != nil {
		return 0, err
	}
	now, err := view.ClockFor(v.ctx, v.db, typed, time.Now(), zone)
	if errors.Is(err, client.ErrClocksDisagree) {
		err = fmt.Errorf("%s may name the wrong moment, so pick one on the timeline: %w", typed, err)
	}
	if err != nil {
		return 0, err
	}
	v.now = now
	at, err := when.Parse(typed, v.clock().In(zone))
	if err != nil {
		return 0, mistakef("%v", err)
	}
	if ahead := client.Timestamp(at).Time().Sub(v.clock()); ahead > time.Second {
		return 0, &client.Error{Kind: client.ErrFuture, Message: fmt.Sprintf(
			"%s is in %s: the cluster's time is %s. A time without a zone is read in %s. For ten minutes ago, type -10m.",
			v.show(client.Timestamp(at)), when.Rough(ahead), when.FormatSecond(int64(v.now), v.zone), zone)}
	}
	return client.Timestamp(at), nil
}

// asOf refuses to show the keys of a time before the cluster: whoever asks has the wrong time or the wrong cluster.
func (v *visit) asOf(at client.Timestamp) error {
	if began := view.BeganAfter(v.ctx, v.db, at); began != 0 {
		return &client.Error{Kind: client.ErrTooOld, BeforeCluster: true, Message: fmt.Sprintf("This cluster did not exist at %s. It began at %s.", v.show(at), v.show(began))}
	}
	return nil
}

func (v *visit) show(at client.Timestamp) string { return when.Format(int64(at), v.zone) }

// moment is a timestamp as pages show it. Both forms name the zone.
type moment struct {
	At            client.Timestamp
	Second, Exact string
	Age           string
}

// moment returns nil for 0.
func (v *visit) moment(at client.Timestamp) *moment {
	if at == 0 {
		return nil
	}
	m := &moment{At: at, Second: when.FormatSecond(int64(at), v.zone), Exact: when.Format(int64(at), v.zone), Age: "just now"}
	if age := v.now.Time().Sub(at.Time()); age >= time.Second {
		m.Age = when.Rough(age.Round(time.Second)) + " ago"
	} else if age <= -time.Second {
		m.Age = "in " + when.Rough(-age.Round(time.Second))
	}
	return m
}
