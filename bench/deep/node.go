//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// node is the one process, a client of it, and what its data should be.
type node struct {
	options
	*history
	db      *client.Client
	cluster *devcluster.Cluster
	// dir is the cluster's folder.
	dir string
	// preview is the latest, and rewind the last that was committed.
	preview *client.Preview
	rewind  client.Rewind
}

func init() {
	steps["cold"] = step{"  restart, and drop the tables from the kernel's cache", func(ctx context.Context, n *node, _ []string) (string, error) {
		n.stop()
		if err := n.start(ctx, devcluster.Options{}); err != nil {
			return "", err
		}
		return "", errors.Join(n.rest(ctx), n.evict())
	}}
	steps["rest"] = step{"  wait until rewinds have settled and the node is idle", func(ctx context.Context, n *node, _ []string) (string, error) {
		return "idle", n.rest(ctx)
	}}
}

// start runs the node in dir. Of the options it takes the settings, the split keys and more of the environment, as Wrap.
func (n *node) start(ctx context.Context, o devcluster.Options) (err error) {
	env := []string{"env", "GOMAXPROCS=" + strconv.Itoa(n.cores), devcluster.ReadDelayVariable + "=" + n.delay.String(),
		devcluster.WriteRateVariable + "=" + strconv.Itoa(n.writeMiB<<20)}
	if o.Wrap != nil {
		env = append(env, o.Wrap(0)...)
	}
	o.Binary, o.Dir, o.Nodes, o.Undeclared = n.ebb, n.dir, 1, true // it may be an earlier release
	o.Wrap, o.NodeArgs = func(int) []string { return env }, func(int) []string { return []string{"--memory", n.memory} }
	if n.cluster, err = devcluster.Start(ctx, o); err == nil {
		n.db, err = client.Open(client.Options{Endpoints: n.cluster.Endpoints(), Timeout: 30 * time.Second})
	}
	return err
}

func (n *node) stop() {
	if n.preview != nil {
		n.preview.Close()
	}
	if n.db != nil {
		_ = n.db.Close()
	}
	if n.cluster != nil {
		n.cluster.Stop()
	}
	n.preview, n.db, n.cluster = nil, nil, nil
}

func (n *node) whyDown() error {
	if n.cluster != nil && len(n.cluster.Crashes()) > 0 {
		return <-n.cluster.Crashes()
	}
	return errors.New("the node does not answer")
}

func (n *node) discard() error {
	if n.cluster != nil {
		n.cluster.Kill(0)
	}
	n.preview = nil
	n.stop()
	return os.RemoveAll(n.dir)
}

// openCopy starts a node on a copy of the data set, in a folder beside it.
func openCopy(ctx context.Context, o options) (_ *node, err error) {
	n := &node{options: o}
	if n.history, err = readHistory(o.data); err != nil {
		return nil, err
	}
	if n.dir, err = os.MkdirTemp(o.data, "copy-"); err != nil {
		return nil, err
	}
	if err = linkCopy(filepath.Join(o.data, builtFolder), n.dir); err == nil {
		err = n.start(ctx, devcluster.Options{Settings: &pb.Settings{Retention: kept.Microseconds()}})
	}
	if err != nil {
		return nil, errors.Join(err, n.discard())
	}
	return n, nil
}

// linkCopy copies a stopped cluster's folder, but shares its tables and leaves out the space that it has set aside.
func linkCopy(from, to string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := filepath.Join(to, strings.TrimPrefix(path, from))
		switch {
		case err != nil:
			return err
		case entry.Name() == "ballast":
			return fs.SkipDir
		case entry.IsDir():
			return os.MkdirAll(target, 0o700)
		case strings.HasSuffix(path, ".sst"):
			return os.Link(path, target)
		}
		content, err := os.ReadFile(path)
		return errors.Join(err, os.WriteFile(target, content, 0o600))
	})
}

func (n *node) evict() error {
	return filepath.WalkDir(n.dir, func(path string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(path, ".sst") {
			return nil
		}
		f, err := os.Open(path)
		if err != nil {
			return nil //nolint:nilerr // it has been compacted away
		}
		return errors.Join(f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}

// The series that the steps go by. The kernel's cache hides reads from a clock, but not from the engine's count.
const (
	cpuSeconds = "process_cpu_seconds_total"
	reads      = "ebb_engine_reads_total"
	peakKiB    = "VmHWM:"
)

func (n *node) get(ctx context.Context, path string) ([]byte, error) {
	if n.cluster == nil {
		return nil, errors.New("the node is not running")
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.cluster.Endpoints()[0]+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}

// metrics returns the node's series by name and labels, and the lines of its status in the kernel. It is empty if the node is down.
func (n *node) metrics(ctx context.Context) map[string]float64 {
	m := map[string]float64{}
	page, err := n.get(ctx, "/metrics")
	if err != nil {
		return m
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.cluster.Pid(0)))
	for line := range strings.Lines(string(page) + string(status)) {
		if fields := strings.Fields(line); len(fields) > 1 {
			m[fields[0]], _ = strconv.ParseFloat(fields[1], 64)
		}
	}
	return m
}

// rest waits until the node has no markers, and has next to nothing to do for half a second.
func (n *node) rest(ctx context.Context) error {
	for last := n.metrics(ctx); traffic.Sleep(ctx, 500*time.Millisecond) == nil; {
		now := n.metrics(ctx)
		if now["ebb_unsettled_markers"] == 0 && now[cpuSeconds]-last[cpuSeconds] < 0.1 && now[reads]-last[reads] < 5 {
			return nil
		}
		last = now
	}
	return ctx.Err()
}

// awaitDeletions waits until the node has stopped deleting the tables that it has compacted, which it does at a pace.
func (n *node) awaitDeletions(ctx context.Context) error {
	for last := -1; traffic.Sleep(ctx, 2*time.Second) == nil; {
		tables, err := filepath.Glob(filepath.Join(n.cluster.DataDir(0), "store", "data", "*.sst"))
		if err != nil || len(tables) == last {
			return err
		}
		last = len(tables)
	}
	return ctx.Err()
}

func (n *node) startProfile(ctx context.Context) (wait func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		profile, err := n.get(ctx, "/debug/pprof/profile?seconds=5")
		if err = errors.Join(err, os.WriteFile(n.profile, profile, 0o644)); err != nil {
			log.Print("no profile: ", err)
		}
	}()
	_ = traffic.Sleep(ctx, 200*time.Millisecond) // for it to begin
	return func() { <-done }
}
