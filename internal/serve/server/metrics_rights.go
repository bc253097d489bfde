package server

import (
	"context"
	"fmt"
	"net/http"

	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/metrics"
)

// serveMetrics names feeds, backups, checks and tags only to an administrator. Anyone else gets the same series by number, so that alerts need no right.
func (f *front) serveMetrics() http.Handler {
	named := metrics.Handler(f.measure)
	numbered := metrics.Handler(func(ctx context.Context) metrics.State {
		state := f.measure(ctx)
		for i, feed := range state.Feeds.GetFeeds() {
			feed.Name = fmt.Sprint("#", i+1)
		}
		for i, job := range state.Backups.GetJobs() {
			job.Url = fmt.Sprint("#", i+1)
		}
		for i, c := range state.Checks.GetChecks() {
			c.Check.Name = fmt.Sprint("#", i+1)
			for _, w := range c.Progress.GetWriters() {
				w.Tally.Tag = "#"
			}
		}
		return state
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if administrators.admit(auth.SessionOf(r.Context()), nil) == nil {
			named.ServeHTTP(w, r)
		} else {
			numbered.ServeHTTP(w, r)
		}
	})
}
