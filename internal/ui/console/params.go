package console

import (
	"cmp"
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

// Here returns this page's address.
func (v *visit) Here() link {
	return v.Link(strings.TrimPrefix(v.r.URL.Path, Path), slices.Collect(maps.Keys(v.r.Form))...)
}

// Param returns a parameter as it was given.
func (v *visit) Param(name string) string { return v.r.Form.Get(name) }

// Params returns the values of a parameter that are not empty.
func (v *visit) Params(name string) []string { return given(v.r.Form[name]) }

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

// namedSpans returns the prefixes and keys that the page names, which may be none.
func (v *visit) namedSpans() ([]client.Span, error) {
	var spans []client.Span
	for _, kind := range []struct {
		name string
		span func([]byte) client.Span
	}{{"prefix", client.Prefix}, {"key", client.Key}} {
		for _, typed := range v.Params(kind.name) {
			b, err := unquote(kind.name, typed)
			if err != nil {
				return nil, err
			}
			if len(b) == 0 {
				return nil, mistakef("the %s is empty", kind.name)
			}
			spans = append(spans, kind.span(b))
		}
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

// Zone names the zone that times are shown and typed in.
func (v *visit) Zone() string { return v.zone.String() }

func (v *visit) clock() time.Time { return v.now.Time().In(v.zone) }

// TypedTime returns a time parameter for a form's field.
func (v *visit) TypedTime(name string) string {
	if at, err := when.Parse(v.Param(name), v.clock()); err == nil && strconv.FormatInt(at, 10) == v.Param(name) {
		return when.Format(at, v.zone)
	}
	return v.Param(name)
}

// times reads time parameters, of which those not given are 0. If any is not a timestamp, it
// redirects to the address with timestamps, which means the same to everyone at any time, and
// reports false.
func (v *visit) times(names ...string) (at []client.Timestamp, ok bool, err error) {
	exact, ok := v.Here(), true
	for _, name := range names {
		t, err := v.time(v.Param(name))
		if err != nil {
			return nil, false, err
		}
		if at = append(at, t); t != 0 && t.String() != v.Param(name) {
			exact, ok = exact.With(name, t.String()), false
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
	at, err := when.Parse(typed, v.clock())
	if err != nil {
		return 0, mistakef("%v", err)
	}
	return client.Timestamp(at), nil
}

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
