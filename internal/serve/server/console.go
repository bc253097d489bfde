package server

import (
	"net"
	"net/http"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/ui/console"
)

// formLife is how long after its arrival a form may change anything.
const formLife = time.Minute

// consoleRoutes lets any user in. What a page may then read or do is decided request by request, as for any client.
func (f *front) consoleRoutes() []webRoute {
	var routes []webRoute
	for _, page := range console.Routes(f.connect) {
		routes = append(routes, webRoute{page.Pattern, users, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Even beyond loopback: a browser inside the network can reach what the site that it shows cannot.
			if err := f.checkHost(r.Host); err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
			if r.Method == http.MethodPost {
				origin, err := originOfForm(r)
				if err != nil {
					http.Error(w, err.Error(), http.StatusServiceUnavailable)
					return
				}
				r = r.WithContext(route.WithOrigin(r.Context(), origin))
			}
			page.Handler.ServeHTTP(w, r)
		})})
	}
	return routes
}

// originOfForm ends a form's changes at a stall, for its sender may since have found them not made.
func originOfForm(r *http.Request) (*route.Origin, error) {
	local := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	date, err := dateOf(local)
	return &route.Origin{Expires: date + formLife.Microseconds(), Allowed: func() error {
		_, err := dateOf(local)
		return err
	}}, err
}

func (f *front) connect(r *http.Request) console.Login {
	session := auth.SessionOf(r.Context())
	login := console.Login{DB: client.Over(sched.Real, f.networkFor(session), client.Options{Endpoints: []string{f.address}})}
	if u, err := session.User(); err == nil {
		login.User = u.Name
		for _, span := range u.Keys(pb.Grant_REWIND) {
			login.Rewindable = append(login.Rewindable, client.Span{Start: span.Start, End: span.End})
		}
	}
	return login
}
