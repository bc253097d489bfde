//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// meter returns a function for rates.Target.Count.
func (r *rig) meter(p point) func(context.Context, time.Duration) (map[string]float64, error) {
	return func(ctx context.Context, d time.Duration) (map[string]float64, error) {
		var profiling errgroup.Group
		if r.options.profiles != "" && r.isEbb && !r.kind.logins {
			for _, kind := range []string{"profile", "allocs"} {
				profiling.Go(func() error { return r.saveProfile(ctx, p, kind, d) })
			}
			profiling.Go(func() error { return r.saveOwnProfile(ctx, p, d) })
		}
		wait := time.Now().Add(d)
		before, beforeErr := r.counters(ctx)
		sleepErr := traffic.Sleep(ctx, time.Until(wait))
		used, err := r.counters(ctx)
		for name := range used {
			used[name] -= before[name]
		}
		return used, errors.Join(beforeErr, sleepErr, err, profiling.Wait())
	}
}

// counters returns what the servers have used since they started.
func (r *rig) counters(ctx context.Context) (map[string]float64, error) {
	var err error
	used := map[string]float64{}
	for _, pid := range r.Pids {
		threads, threadsErr := procfs.AllThreads(pid)
		err = errors.Join(err, threadsErr)
		for _, thread := range threads {
			if status, err := thread.NewStatus(); err == nil { // unless it has ended
				used["server threads' sleeps"] += float64(status.VoluntaryCtxtSwitches)
			}
		}
	}
	if r.kind.logins { // the metrics need a token
		return used, err
	}
	nodes, scrapeErr := r.scrapeEach(ctx)
	for _, node := range nodes {
		used["server allocations"] += node["go_memstats_mallocs_total"]
	}
	return used, errors.Join(err, scrapeErr)
}

func (r *rig) saveProfile(ctx context.Context, p point, kind string, d time.Duration) error {
	profile, err := get(ctx, fmt.Sprintf("http://%s/debug/pprof/%s?seconds=%d", r.endpoints[0], kind, max(1, d/time.Second-1)))
	if err = errors.Join(err, os.MkdirAll(r.options.profiles, 0o755)); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.options.profiles, strings.ReplaceAll(p.String(), "/", "-")+"."+kind), profile, 0o644)
}

// saveOwnProfile saves that of the clients and the generator.
func (r *rig) saveOwnProfile(ctx context.Context, p point, d time.Duration) error {
	var profile bytes.Buffer
	if err := pprof.StartCPUProfile(&profile); err != nil {
		return err
	}
	err := traffic.Sleep(ctx, d)
	pprof.StopCPUProfile()
	return errors.Join(err, os.WriteFile(filepath.Join(r.options.profiles, strings.ReplaceAll(p.String(), "/", "-")+".clients"), profile.Bytes(), 0o644))
}

func get(ctx context.Context, url string) ([]byte, error) {
	return getWith(ctx, http.DefaultClient, url)
}

func getWith(ctx context.Context, client *http.Client, url string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	resp, err := client.Do(req)
	if err != nil {
		return nil, err
	}
	defer func() { _ = resp.Body.Close() }()
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", url, resp.Status)
	}
	return io.ReadAll(resp.Body)
}
