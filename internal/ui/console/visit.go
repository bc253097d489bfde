package console

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"html/template"
	"net/http"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// patience is how long a page waits for a result before it sends what it has.
const patience = 150 * time.Millisecond

var templates = template.Must(template.New("").Funcs(template.FuncMap{
	"number":       number,
	"bytes":        text.Bytes,
	"value":        text.Value[string],
	"prose":        text.Message,
	"pieces":       piecesOf,
	"tag":          view.Tag,
	"effect":       view.Effect,
	"keys":         func(n uint64) string { return text.Count(n, "key") },
	"writes":       func(n uint64) string { return text.Count(n, "write") },
	"transactions": func(n uint64) string { return text.Count(n, "transaction") },
	"spans":        func(spans []client.Span) string { return view.Spans(spans, len(spans)) },
	"allSpans":     view.AllSpans,
	"exact":        when.Duration,
	"words":        func(s string) string { return strings.ReplaceAll(s, "_", " ") },
}).ParseFS(files, "templates/*.html"))

func number(n any) string {
	if i, ok := n.(int); ok {
		return text.Number(i)
	}
	return text.Number(n.(uint64))
}

// visit is one request for a page. The page is sent in sections, so that a slow one holds up only
// those below it.
type visit struct {
	Page        page
	User        string
	Rewindable  []client.Span
	Administers []client.Span

	// writable is as in Login.
	writable []client.Span

	ctx  context.Context
	db   *client.Client
	w    http.ResponseWriter
	r    *http.Request
	zone *time.Location
	// erased lists the erased spans that the page has left out. It is nil once the page has said so.
	erased func() []client.Span
	// now is the cluster's time, or this machine's until the cluster has said.
	now client.Timestamp
	// doubts is nil until Typeable has needed them.
	doubts *[]client.Doubt
	// turns has an item for each visit that is reading data, and turn is set if this is one.
	turns chan struct{}
	turn  bool
	// uploads is nil for a user who has no use for one.
	uploads *uploads
	// unscoped is set if the page covers every key because it names none.
	unscoped bool
	// ready holds the sections that have not been sent.
	ready bytes.Buffer
	// begun is set once the status and the top of the page have been sent, and answered if
	// something other than a page has.
	begun, answered bool
}

func (c *console) handler(p page) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		// Not a deadline, which would replace the client's timeout for each request.
		defer time.AfterFunc(pageTimeout, cancel).Stop()
		defer cancel()
		ctx, erased := client.WatchErased(ctx)
		v := &visit{Page: p, ctx: ctx, erased: erased, turns: c.turns, w: w, r: r, zone: zoneOf(r), now: client.TimestampOf(time.Now())}
		login := c.connect(r)
		v.db, v.User, v.Rewindable, v.writable, v.Administers = login.DB, login.User, login.Rewindable, login.Writable, login.Administers
		if !login.NoRepairs {
			v.uploads = &c.uploads
		}
		v.finish(v.serve())
	})
}

func (v *visit) serve() error {
	_ = http.NewResponseController(v.w).SetReadDeadline(time.Now().Add(pageTimeout))
	limit := int64(maxForm)
	if v.r.Pattern == uploadRoute {
		limit = maxUpload
	}
	v.r.Body = http.MaxBytesReader(v.w, v.r.Body, limit)
	if err := v.r.ParseForm(); err != nil {
		return mistakef("the address or the form is damaged: %v", err)
	}
	defer func() {
		if v.turn {
			<-v.turns
		}
	}()
	now, err := v.db.NodeClock(v.ctx)
	if err != nil {
		return err
	}
	v.now = now
	return v.Page.serve(v)
}

// section adds what load returns to the page. If that takes a while, the page so far is sent, with
// the words in doing; the style sheet hides them when anything follows.
func (v *visit) section(name, doing string, load func() (any, error)) error {
	data, err := func() (any, error) {
		sent := make(chan struct{})
		timer := time.AfterFunc(patience, func() {
			defer close(sent)
			_ = v.add("busy", doing)
			v.send(http.StatusOK)
		})
		defer func() {
			if !timer.Stop() {
				<-sent
			}
		}()
		if err := v.takeTurn(); err != nil {
			return nil, err
		}
		return load()
	}()
	if err != nil {
		return err
	}
	v.noteErased()
	return v.add(name, data)
}

func (v *visit) noteErased() {
	if v.erased != nil && len(v.erased()) > 0 {
		_, v.erased = v.add("erased", v.erased()), nil
	}
}

// takeTurn is only for sections, so that starting, following and cancelling a rewind never wait behind others' counts.
func (v *visit) takeTurn() error {
	if v.turn {
		return nil
	}
	select {
	case v.turns <- struct{}{}:
		v.turn = true
		return nil
	case <-time.After(turnTimeout):
		return &client.Error{Kind: client.ErrOverloaded, Message: "this node is working on too many pages; try again, or use another node"}
	}
}

func (v *visit) add(name string, data any) error {
	return templates.ExecuteTemplate(&v.ready, name, data)
}

// send sends the sections that are ready. A write fails only if the browser has gone, which cancels ctx.
func (v *visit) send(status int) {
	control := http.NewResponseController(v.w)
	_ = control.SetWriteDeadline(time.Now().Add(time.Minute))
	if !v.begun {
		v.begun = true
		v.w.Header().Set("Content-Type", "text/html; charset=utf-8")
		v.w.WriteHeader(status)
		_ = templates.ExecuteTemplate(v.w, "top", v)
		_ = templates.ExecuteTemplate(v.w, v.Page.Name, v)
	}
	_, _ = v.ready.WriteTo(v.w)
	_ = control.Flush()
	_ = control.SetWriteDeadline(time.Time{})
}

func (v *visit) finish(err error) {
	if v.answered {
		return
	}
	v.noteErased()
	status := http.StatusOK
	if err != nil {
		f := v.explain(err)
		status = f.status
		_ = v.add("failure", f)
	}
	_ = v.add("bottom", v)
	v.send(status)
}

func (v *visit) redirect(to link) {
	v.answered = true
	http.Redirect(v.w, v.r, to.String(), http.StatusSeeOther)
}

// mayRewind reports whether the user has the right to rewind and freeze spans.
func (v *visit) mayRewind(spans []client.Span) bool { return view.Covers(v.Rewindable, spans) }

func mistakef(format string, args ...any) error {
	return &client.Error{Kind: client.ErrInvalid, Message: fmt.Sprintf(format, args...)}
}

type failure struct {
	kind    error
	status  int
	Title   string
	Message string
	// Early is a time near the start of the retention window.
	Early *moment
	// Mild is set if the user has done nothing wrong.
	Mild bool
	// Down is set if nodes did not answer. Message is then for an operator.
	Down bool
}

var failures = []failure{
	{kind: client.ErrInvalid, status: http.StatusBadRequest, Title: "Check what you typed"},
	{kind: client.ErrFuture, status: http.StatusBadRequest, Title: "That time has not come yet"},
	{kind: client.ErrTooOld, status: http.StatusGone, Title: "That history is no longer kept"},
	{kind: client.ErrErased, status: http.StatusGone, Title: "That has been erased", Mild: true},
	{kind: client.ErrDenied, status: http.StatusForbidden, Title: "You do not have the right to do this"},
	{kind: client.ErrUnauthenticated, status: http.StatusForbidden, Title: "Your login is no longer valid"},
	{kind: client.ErrNotFound, status: http.StatusNotFound, Title: "Not found"},
	{kind: client.ErrRefused, status: http.StatusConflict, Title: "This repair would be refused"},
	{kind: client.ErrConflict, status: http.StatusConflict, Title: "That is not possible now"},
	{kind: client.ErrUnknownOutcome, status: http.StatusGatewayTimeout, Title: "It may or may not have happened; the list of rewinds or freezes will say"},
	{kind: client.ErrUnavailable, status: http.StatusServiceUnavailable, Title: "The cluster could not answer"},
}

func (v *visit) explain(err error) failure {
	f := failure{status: http.StatusInternalServerError, Title: "Something went wrong"}
	for _, known := range failures {
		if errors.Is(err, known.kind) {
			f = known
			break
		}
	}
	f.Message, f.Down = text.Message(err.Error()), f.status == http.StatusServiceUnavailable && !errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrClocksDisagree)
	if v.unscoped && errors.Is(err, client.ErrDenied) { // as on the first page that most users see
		f.Title, f.Message, f.Mild = "Start with a prefix", "You do not have the right to look at every key. Type a prefix that you have been granted.", true
	}
	if e, ok := errors.AsType[*client.Error](err); ok && e.BeforeCluster {
		if f.Title = "That is before this cluster began"; e.Earliest > 0 {
			f.Message = fmt.Sprintf("This cluster did not exist at that time. It began at %s.", v.show(e.Earliest))
		}
	} else if ok && e.RestoredTo > 0 {
		f.Title = "A restore left that time out"
		f.Message = fmt.Sprintf("The cluster was restored to %s, and its own history begins at %s.", v.show(e.RestoredTo), v.show(e.Earliest))
	} else if ok && e.Earliest > 0 {
		f.Message = fmt.Sprintf("History is kept from %s, and that edge moves on.", when.FormatSecond(int64(e.Earliest), v.zone))
		f.Early = v.moment(view.Readable(e.Earliest, v.now))
	}
	return f
}
