package server

import (
	"net/http"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
	"github.com/ebbkv/ebb/internal/ui/console"
)

// consoleRoutes lets any user in. What a page may then read or do is decided request by request, as for any client.
// A gateway has no console.
func (f *front) consoleRoutes() []webRoute {
	if f.gateway != nil {
		return nil
	}
	var routes []webRoute
	for _, page := range console.Routes(f.connect) {
		if page.Changes() {
			page.Handler = f.whileBrowserWaits(page.Handler)
		}
		routes = append(routes, webRoute{page.Pattern, users, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Even beyond loopback: a browser inside the network can reach what the site that it shows cannot.
			if err := f.checkHost(r.Host); err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
			ctx, repay := httpapi.CoverGroups(r.Context(), f.bodies)
			defer repay()
			page.Handler.ServeHTTP(w, r.WithContext(ctx))
		})})
	}
	return routes
}

func (f *front) connect(r *http.Request) console.Login {
	session := auth.SessionOf(r.Context())
	login := console.Login{DB: client.Over(sched.Real, f.networkFor(session), client.Options{Endpoints: []string{f.address}})}
	if u, err := session.User(); err == nil {
		login.User, login.NoRepairs = u.Name, len(u.Keys(pb.Grant_HISTORY))+len(u.Keys(pb.Grant_REWIND)) == 0
		login.Rewindable, login.Writable = spansOf(u.Keys(pb.Grant_REWIND)), spansOf(u.Keys(pb.Grant_WRITE))
		login.Administers = spansOf(u.Keys(pb.Grant_ADMIN))
	}
	return login
}

func spansOf(set []*pb.Span) (spans []client.Span) {
	for _, span := range set {
		spans = append(spans, client.Span{Start: span.Start, End: span.End})
	}
	return spans
}
