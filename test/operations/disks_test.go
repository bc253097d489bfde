//go:build integration

package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// declareLost tries again, as the refusal advises, while a node that has just come back does not answer yet.
func (s *site) declareLost(id uint32) {
	s.t.Helper()
	s.await(time.Minute, func(client.Status) error {
		err := s.client.SetNodeState(s.ctx, id, client.Lost)
		if err != nil && !strings.Contains(err.Error(), "start the nodes that are down") {
			s.must(err)
		}
		return err
	})
}

func TestEmptyDisk(t *testing.T) { testForgetting(t, 0, true) }

// testForgetting brings node b back with a copy of its disk that is age old, or with an empty one if
// age is 0. With alone set, the newest writes are only on a and b, and a is cut off when b returns.
func testForgetting(t *testing.T, age time.Duration, alone bool) {
	const a, b, c = 0, 1, 2
	s := newSite(t, devcluster.Options{})
	traffic := s.load("--invoices", "20000", "--ranges", "12", "--rate", "1000")

	backup := filepath.Join(t.TempDir(), "backup")
	if age > 0 {
		s.Pause(b)
		s.must(os.CopyFS(backup, os.DirFS(s.DataDir(b))))
		s.Resume(b)
		time.Sleep(age)
	}
	if alone {
		s.Pause(c)
		time.Sleep(2 * time.Second) // until nothing more is sent to wait in its sockets
	}
	_, err := s.client.Put(s.ctx, []byte("witness"), []byte("newest"))
	s.must(err)
	if alone {
		s.Pause(a)
	}
	replaced, err := s.client.Hello(s.ctx, s.Endpoints()[b])
	s.must(err)
	s.Kill(b)
	s.must(os.RemoveAll(s.DataDir(b)))
	if age > 0 {
		s.must(os.Rename(backup, s.DataDir(b)))
	}
	s.must(s.Restart(b))
	if alone {
		s.Resume(c)
		pair := s.connect(4*time.Second, s.Endpoints()[b:]...)
		if v, err := pair.Get(s.ctx, []byte("witness")); !errors.Is(err, client.ErrUnavailable) {
			t.Fatalf("two nodes that both lack the newest write answer %q, %v", v.Value, err)
		}
		s.Resume(a)
	}

	if age == 0 {
		s.declareLost(replaced.Node.ID)
	}
	took := s.await(time.Minute, healthy(3))
	t.Logf("healed in %v", took)
	// Only a real replica on b lets the other two carry on without a.
	s.Kill(a)
	if v, err := s.client.Get(s.ctx, []byte("witness")); err != nil || string(v.Value) != "newest" {
		t.Fatalf("after healing: %q, %v", v.Value, err)
	}
	traffic.finish()
}

// A range has lost a voter, and another's machine restarts. Its disk may be an old one, so it waits for the operator's word.
func TestCrashBesideALostVoterWaitsForTrust(t *testing.T) {
	s, key := newSite(t, devcluster.Options{Nodes: 4}), []byte("witness")
	_, err := s.client.Put(s.ctx, key, []byte("newest"))
	s.must(err)
	var voters []uint32
	for r, err := range s.client.Ranges(s.ctx, client.All()) {
		s.must(err)
		voters = r.Voters
	}
	nodes, err := s.client.Nodes(s.ctx)
	s.must(err)
	process := func(id uint32) int { return slices.Index(s.Endpoints(), nodes[id-1].Address) }
	restarts, lost := voters[1], voters[2]

	for _, id := range []uint32{lost, restarts} {
		s.Kill(process(id))
	}
	s.must(devcluster.Reboot(s.DataDir(process(restarts))))
	s.must(s.Restart(process(restarts)))
	s.declareLost(lost)
	s.await(time.Minute, func(status client.Status) error {
		names := func(p client.Problem) bool {
			return strings.Contains(p.Message, fmt.Sprintf("`ebb nodes trust %d`", restarts))
		}
		if !slices.ContainsFunc(status.Problems, names) {
			return fmt.Errorf("problems %v", status.Problems)
		}
		return nil
	})
	if v, err := s.connect(2*time.Second, s.Endpoints()...).Get(s.ctx, key); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("without trust, the range answers %q, %v", v.Value, err)
	}

	waits, err := s.client.NodeStatus(s.ctx, restarts)
	s.must(err)
	s.must(s.client.Trust(s.ctx, *waits.Waiting))
	s.await(time.Minute, healthy(3))
	if v, err := s.client.Get(s.ctx, key); err != nil || string(v.Value) != "newest" {
		t.Fatalf("after healing: %q, %v", v.Value, err)
	}
}
