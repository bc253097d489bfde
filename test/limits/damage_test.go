//go:build integration

package limits

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// harm is something done to a file.
type harm func(path string) error

// rewrite changes a file's bytes.
func rewrite(change func([]byte) []byte) harm {
	return func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(path, change(data), 0o600)
	}
}

// flip inverts the byte that lies a fraction of the way through.
func flip(fraction float64) harm {
	return rewrite(func(data []byte) []byte {
		data[int(fraction*float64(len(data)-1))] ^= 0xff
		return data
	})
}

var halve = rewrite(func(data []byte) []byte { return data[:len(data)/2] })

// largest returns the largest of node 0's files that match a pattern.
func (r *rig) largest(pattern string) (path string) {
	paths, err := filepath.Glob(filepath.Join(r.DataDir(0), pattern))
	r.must(err)
	size := int64(-1)
	for _, p := range paths {
		if info, err := os.Stat(p); err == nil && info.Size() > size {
			path, size = p, info.Size()
		}
	}
	if path == "" {
		r.Fatalf("there is no %s", pattern)
	}
	return path
}

func (r *rig) replaceFolder(to, from string) {
	r.must(os.RemoveAll(to))
	r.must(os.CopyFS(to, os.DirFS(from)))
}

// refusal runs a node that should stop by itself, and checks that its last line has some words.
func (r *rig) refusal(dir, address, words string) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), 10*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, devtest.Binary(r), "node", "--data", dir, "--listen", address, "--join", strings.Join(r.Endpoints(), ","))
	out, _ := cmd.CombinedOutput()
	lines := strings.Split(strings.TrimSpace(string(out)), "\n")
	last := lines[len(lines)-1]
	if cmd.ProcessState.ExitCode() != 1 || !strings.Contains(last, words) || len(lines) > 5 || len(last) > 700 {
		r.Errorf("the node ended with %v, and should have said %q:\n%.1500s", cmd.ProcessState, words, out)
	}
	r.Log(last)
}

const advice = "empty it and start the node with --join"

func TestDamageStopsTheStart(t *testing.T) {
	l := newRig(t, devcluster.Options{}).newLedger()
	l.load(2000, kib, numbered("a"))
	l.Terminate(0)
	stop := l.traffic(false)
	intact := t.TempDir()
	l.replaceFolder(intact, l.DataDir(0))
	for _, c := range []struct {
		name, pattern string
		harm          harm
	}{
		{"identity flipped", "identity", flip(0.5)},
		{"identity cut", "identity", halve},
		{"identity missing", "identity", os.Remove},
		{"cluster file flipped", "cluster", flip(0.5)},
		{"cluster file missing", "cluster", os.Remove},
		{"store missing", "store", os.RemoveAll},
		{"raft folder missing", "store/raft", os.RemoveAll},
		{"log file missing", "store/raft/*.log", os.Remove},
		{"log flipped", "store/raft/*.log", flip(0.5)},
		{"log cut", "store/raft/*.log", halve},
		{"log header flipped", "store/raft/*.log", flip(0)},
		{"data folder missing", "store/data", os.RemoveAll},
		{"table missing", "store/data/0*.sst", os.Remove},
		{"table cut", "store/data/0*.sst", halve},
		{"manifest missing", "store/data/MANIFEST-*", os.Remove},
		{"manifest marker missing", "store/data/marker.manifest.*", os.Remove},
		{"manifest flipped at its start", "store/data/MANIFEST-*", flip(0.02)},
		{"manifest flipped at its end", "store/data/MANIFEST-*", flip(1)},
		{"manifest cut", "store/data/MANIFEST-*", halve},
	} {
		t.Run(c.name, func(t *testing.T) {
			r := &rig{t, l.Cluster, l.Client}
			r.replaceFolder(r.DataDir(0), intact)
			r.must(c.harm(r.largest(c.pattern)))
			for range 2 { // a refusal must not hide the damage from the next start
				r.refusal(r.DataDir(0), r.Endpoints()[0], advice)
			}
		})
	}
	// The advice works.
	l.must(os.RemoveAll(l.DataDir(0)))
	l.must(l.Restart(0))
	l.eventually(time.Minute, func() error { return errors.Join(atLeast(l.node(0).Replicas, 2, "replicas"), l.healthy()) })
	stop()
	l.audit()
}

func TestWrongFolder(t *testing.T) {
	r, other := newRig(t, devcluster.Options{}), newRig(t, devcluster.Options{Nodes: 1})
	r.refusal(r.DataDir(0), "127.0.0.1:0", "another ebb process is using it")
	other.Terminate(0)
	r.Terminate(0)
	r.refusal(other.DataDir(0), r.Endpoints()[0], "leads to another cluster")
	r.must(r.Restart(0))
	r.eventually(20*time.Second, r.healthy)
}

// A table's blocks are checked only as they are read, so the node is serving by then.
func TestDamagedTableStopsTheNode(t *testing.T) {
	l := newRig(t, devcluster.Options{}).newLedger()
	l.load(2000, kib, numbered("a"))
	l.Terminate(0)
	l.must(flip(0.5)(l.largest("store/data/*.sst")))
	stop := l.repeat(3, func(replica, _ int) error {
		ctx, cancel := context.WithTimeout(l.Context(), 300*time.Millisecond)
		defer cancel()
		rows, err := l.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{At: client.AsOfNow, Replica: replica + 1}).Collect()
		if err == nil && len(rows) != 2000 {
			return fmt.Errorf("a scan has %d rows", len(rows))
		}
		for _, row := range rows {
			if err := l.judge(string(row.Key), row.Value); err != nil {
				return err
			}
		}
		return nil
	})
	l.refusal(l.DataDir(0), l.Endpoints()[0], advice)
	stop()
	l.must(l.compare(0))
}

// A leader reads its log back only for a follower that has fallen behind.
func TestLogDamagedWhileRunning(t *testing.T) {
	l := newRig(t, devcluster.Options{}).newLedger()
	behind := int(l.ranges()[0].Leader) % 3
	l.Terminate(behind)
	l.load(4000, kib, numbered("a"))
	leader := int(l.ranges()[0].Leader) - 1 // only now, since the cluster may have evened out its leaders
	paths, err := filepath.Glob(filepath.Join(l.DataDir(leader), "store/raft/*.log"))
	l.must(err)
	file, err := os.OpenFile(paths[len(paths)-1], os.O_WRONLY, 0)
	l.must(err)
	_, err = file.WriteAt(make([]byte, 4*kib), 2*mib)
	l.must(errors.Join(err, file.Close()))
	l.must(l.Restart(behind))
	select {
	case crash := <-l.Crashes():
		if !strings.Contains(crash.Error(), "exit status 1") || !strings.Contains(crash.Error(), advice) {
			t.Error(crash)
		}
	case <-time.After(20 * time.Second):
		t.Fatal("the leader has not noticed")
	}
	l.must(os.RemoveAll(l.DataDir(leader)))
	l.must(l.Restart(leader))
	l.eventually(time.Minute, l.healthy)
	l.must(l.compare(0))
}

// Some damage looks like a crash or an old disk. The node must then catch up without contradicting itself,
// even though the newest writes were only on it and one other.
func TestHiddenDamageHeals(t *testing.T) {
	for name, damage := range map[string]func(r *rig, old string){
		"old log":    func(r *rig, old string) { r.replaceFolder(r.largest("store/raft"), filepath.Join(old, "store/raft")) },
		"old tables": func(r *rig, old string) { r.replaceFolder(r.largest("store/data"), filepath.Join(old, "store/data")) },
		"log cut, and its notes too": func(r *rig, _ string) {
			const slotsAt, slotsBytes = 4 * kib, 256 * kib
			segment, err := os.OpenFile(r.largest("store/raft/*.log"), os.O_WRONLY, 0)
			r.must(err)
			_, err = segment.WriteAt(make([]byte, slotsBytes), slotsAt)
			r.must(errors.Join(err, segment.Close(), halve(segment.Name())))
		},
		"manifest flipped, and its mark too": func(r *rig, _ string) {
			r.must(errors.Join(flip(1)(r.largest("store/data/MANIFEST-*")), flip(1)(r.largest("store/data/synced-manifest"))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := newRig(t, devcluster.Options{SplitKeys: [][]byte{[]byte("b"), []byte("c")}}).newLedger()
			l.load(100, kib, numbered("a"))
			l.Pause(0)
			old := t.TempDir()
			l.replaceFolder(old, l.DataDir(0))
			l.Resume(0)
			l.Terminate(2)
			for _, prefix := range []string{"a", "b", "c"} {
				l.load(1000, kib, numbered(prefix))
			}
			l.Pause(1)
			l.Terminate(0)
			damage(l.rig, old)
			l.must(l.Restart(0))
			l.must(l.Restart(2))

			key := numbered("b")(999)
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
			defer cancel()
			if v, err := l.Get(ctx, []byte(key)); !errors.Is(err, client.ErrUnavailable) {
				l.must(l.judge(key, v.Value))
			}
			l.Resume(1)
			l.eventually(30*time.Second, l.healthy)
			l.must(l.write(100, "a", "b", "c"))
			l.audit()
		})
	}
}
