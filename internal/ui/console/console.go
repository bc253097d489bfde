// Package console is the web console, in which support finds damage, looks at the past and repairs it.
//
// Pages are rendered on the node from what the Go client returns, so they have the commands' logic
// and the caller's rights. A page's address says all that it shows: the console keeps no state.
package console

import (
	"embed"
	"net/http"
	"path"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Path is where the console starts.
const Path = "/console/"

const (
	// maxVisits bounds the pages that a node works on at once, and so the memory that they hold.
	maxVisits = 8
	// turnTimeout is how long a page waits to be one of them.
	turnTimeout = 2 * time.Second
	pageTimeout = 5 * time.Minute
	maxForm     = 1 << 20
)

//go:embed templates static
var files embed.FS

// Login is whoever has sent a request.
type Login struct {
	// DB has their rights.
	DB *client.Client
	// User is empty if there are no logins.
	User string
	// Rewindable is the keys that they may rewind and freeze, so that a page need not offer what would be refused.
	Rewindable []client.Span
	// Writable is the keys that they may write, and Administers those that they administer.
	Writable, Administers []client.Span
	// NoRepairs says that they may neither rewind any key nor preview that.
	NoRepairs bool
}

// Connect returns the login of a request.
type Connect func(*http.Request) Login

// Route is a pattern for an http.ServeMux, and its handler. The server must have checked the
// caller's login and the request's Host, and must refuse other origins' POSTs.
type Route struct {
	Pattern string
	Handler http.Handler
}

// Changes reports whether the route may change the cluster. The server must not let such a request arrive late.
func (r Route) Changes() bool {
	return strings.HasPrefix(r.Pattern, "POST ") && r.Pattern != uploadRoute
}

type console struct {
	connect Connect
	turns   chan struct{}
	uploads uploads
}

// page is a kind of page. Its name is that of the template above its results.
type page struct {
	Name, Title, Tab string
	serve            func(*visit) error
}

// Routes returns all of the console.
func Routes(connect Connect) []Route {
	c := &console{connect: connect, turns: make(chan struct{}, maxVisits)}
	routes := []Route{
		{"GET /{$}", http.RedirectHandler(Path, http.StatusSeeOther)},
		{"GET /console/{$}", c.handler(page{"timeline", "Timeline", "timeline", (*visit).timeline})},
		{"GET /console/data", c.handler(page{"data", "Data", "data", (*visit).data})},
		{"GET /console/key", c.handler(page{"key", "History of a key", "data", (*visit).history})},
		{"GET /console/diff", c.handler(page{"diff", "Changes", "diff", (*visit).diff})},
		{"GET /console/totals", c.handler(page{"sums", "Totals", "totals", (*visit).sums})},
		{"GET /console/transactions", c.handler(page{"find", "Transactions", "transactions", (*visit).findTransactions})},
		{"GET /console/rewind/ticked", c.handler(page{"refusal", "Choose transactions", "transactions", (*visit).chooseTicked})},
		{uploadRoute, c.handler(page{"refusal", "Choose transactions", "transactions", (*visit).chooseUploaded})},
		{"GET /console/rewind", c.handler(page{"plan", "Rewind", "rewind", (*visit).preview})},
		{"GET /console/rewind/keys", c.handler(page{"planned", "What the rewind would change", "rewind", (*visit).planned})},
		{"GET /console/rewind/transactions", c.handler(page{"planned", "What the rewind would do to transactions", "rewind", (*visit).plannedTransactions})},
		{"POST /console/rewinds", c.handler(page{"refusal", "Start a rewind", "rewind", (*visit).start})},
		{"GET /console/fix", c.handler(page{"fix", "Fix", "fix", (*visit).previewFix})},
		{"GET /console/fix/keys", c.handler(page{"plannedFix", "What the fix would change", "fix", (*visit).plannedFix})},
		{"POST /console/fixes", c.handler(page{"refusal", "Start a fix", "fix", (*visit).startFix})},
		{"GET /console/rewinds", c.handler(page{"log", "Rewind log", "log", (*visit).rewinds})},
		{"GET /console/rewinds/{id}", c.handler(page{"job", "Rewind", "log", (*visit).job})},
		{"GET /console/rewinds/{id}/progress", c.handler(page{"job", "Rewind", "log", (*visit).progress})},
		{"POST /console/rewinds/{id}/cancel", c.handler(page{"refusal", "Cancel a rewind", "log", (*visit).cancel})},
		{"GET /console/freezes", c.handler(page{"freezes", "Freezes", "freezes", (*visit).freezes})},
		{"POST /console/freezes", c.handler(page{"freezes", "Freezes", "freezes", (*visit).freeze})},
		{"POST /console/freezes/release", c.handler(page{"refusal", "Release a freeze", "freezes", (*visit).unfreeze})},
		{"GET /console/lookup", c.handler(page{"lookup", "Lookup", "data", (*visit).lookup})},
		{"POST /console/indexes", c.handler(page{"newIndex", "Add an index", "data", (*visit).addIndex})},
		{"POST /console/indexes/drop", c.handler(page{"refusal", "Drop an index", "data", (*visit).dropIndex})},
		{"GET /console/checks", c.handler(page{"checks", "Checks", "checks", (*visit).checks})},
		{"GET /console/checks/repair", c.handler(page{"refusal", "Choose a check's breaks", "checks", (*visit).chooseBreaks})},
		{"POST /console/checks/clear", c.handler(page{"refusal", "Clear a check", "checks", (*visit).clearCheck})},
		{"GET /console/checks/new", c.handler(page{"newCheck", "Declare a check", "checks", (*visit).previewCheck})},
		{"POST /console/checks", c.handler(page{"refusal", "Declare a check", "checks", (*visit).addCheck})},
		{"POST /console/checks/remove", c.handler(page{"refusal", "Remove a check", "checks", (*visit).removeCheck})},
		{"GET /console/counters", c.handler(page{"counters", "Counters", "checks", (*visit).counters})},
		{"POST /console/counters", c.handler(page{"refusal", "Declare counters", "checks", (*visit).declareCounters})},
		{"GET /console/health", c.handler(page{"health", "Health", "health", (*visit).health})},
		{"GET /console/static/{file}", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.ServeFileFS(w, r, files, path.Join("static", path.Base(r.PathValue("file"))))
		})},
	}
	for i := range routes {
		routes[i].Handler = isolate(routes[i].Handler)
	}
	return routes
}

var isolation = map[string]string{
	"Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
		"form-action 'self'; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
	"Cross-Origin-Opener-Policy":   "same-origin",
	"Cross-Origin-Resource-Policy": "same-origin",
	"X-Content-Type-Options":       "nosniff",
	"X-Frame-Options":              "DENY",
	// With no-referrer a browser would send our own forms with "Origin: null".
	"Referrer-Policy": "same-origin",
	"Cache-Control":   "no-store",
}

// isolate lets another site do one thing: link to a page, which then opens out of its reach.
// Even a request whose answer it cannot read is refused, since the time taken says what is there.
func isolate(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for name, value := range isolation {
			w.Header().Set(name, value)
		}
		// Another port on localhost is "same-site".
		site := r.Header.Get("Sec-Fetch-Site")
		if (site == "cross-site" || site == "same-site") && r.Header.Get("Sec-Fetch-Dest") != "document" {
			http.Error(w, "other sites may only link to the console", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
