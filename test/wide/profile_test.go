//go:build integration && linux

package wide

import (
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

var (
	profiles       = flag.String("profiles", "", "a `folder` for the nodes' processor and heap profiles of each step")
	profileSeconds = flag.Int("profile-seconds", 2, "how much of each step to profile")
)

// profile starts to profile every node, and returns a function that waits for the end.
func (r *rig) profile(step string) (wait func()) {
	if *profiles == "" || r.cluster == nil {
		return func() {}
	}
	var g errgroup.Group
	for i, address := range r.cluster.Endpoints() {
		for kind, query := range map[string]string{"cpu": fmt.Sprint("profile?seconds=", *profileSeconds), "heap": "heap"} {
			g.Go(func() error {
				resp, err := http.Get("http://" + address + "/debug/pprof/" + query)
				if err != nil {
					return err
				}
				defer resp.Body.Close()
				data, err := io.ReadAll(resp.Body)
				if err != nil {
					return err
				}
				return os.WriteFile(filepath.Join(*profiles, fmt.Sprintf("%s.%s.%d", step, kind, i)), data, 0o644)
			})
		}
	}
	return func() {
		if err := g.Wait(); err != nil {
			r.Log(err) // a node may have been killed
		}
	}
}
