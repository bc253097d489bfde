package server

import (
	"net/http"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/ui/console"
)

// consoleRoutes lets any user in. What a page may then read or do is decided request by request, as for any client.
func (f *front) consoleRoutes() []webRoute {
	var routes []webRoute
	for _, route := range console.Routes(f.connect) {
		routes = append(routes, webRoute{route.Pattern, users, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			// Even beyond loopback: a browser inside the network can reach what the site that it shows cannot.
			if err := f.checkHost(r.Host); err != nil {
				http.Error(w, err.Error(), http.StatusForbidden)
				return
			}
			route.Handler.ServeHTTP(w, r)
		})})
	}
	return routes
}

func (f *front) connect(r *http.Request) (db *client.Client, user string) {
	session := auth.SessionOf(r.Context())
	if u, err := session.User(); err == nil {
		user = u.Name
	}
	return client.Over(sched.Real, f.networkFor(session), client.Options{Endpoints: []string{f.address}}), user
}
