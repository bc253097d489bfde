//go:build integration

package operations

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// awaitRunRecord waits until a node has listed its replicas of the meta range and of the only other.
func (s *site) awaitRunRecord(node int) {
	s.t.Helper()
	devtest.AwaitRunRecord(s.t, runrecord.DefaultDir(), s.DataDir(node), 2)
}

// A folder in the place of the file ends the stop where a kill would: after the store has closed, and before the stop is on record.
func TestStopThatIsCutShortRejoinsBesideADeadNode(t *testing.T) {
	t.Parallel()
	s := newSite(t, devcluster.Options{})
	s.await(time.Minute, healthy(3))
	s.Kill(2)
	s.awaitRunRecord(1)
	s.must(os.Mkdir(s.DataDir(1)+"/stopped.new", 0o700))
	s.must(os.WriteFile(s.DataDir(1)+"/stopped.new/file", nil, 0o600))
	s.Terminate(1)
	if _, err := os.Stat(s.DataDir(1) + "/stopped"); err == nil {
		t.Fatal("the stop is on record")
	}
	s.must(s.Restart(1))
	_, err := s.connect(time.Minute, s.Endpoints()...).Put(s.ctx, []byte("k"), nil)
	s.must(err)
}

func TestKilledProcessRejoinsOnlyWithItsOwnDisk(t *testing.T) {
	t.Parallel()
	s := newSite(t, devcluster.Options{})
	patient, key, copied := s.connect(time.Minute, s.Endpoints()...), []byte("k"), t.TempDir()
	s.await(time.Minute, healthy(3))
	s.Kill(2)
	s.awaitRunRecord(1)
	s.Kill(1)
	s.must(os.RemoveAll(s.DataDir(1) + "/store/ballast"))
	s.must(os.CopyFS(copied, os.DirFS(s.DataDir(1))))
	s.must(s.Restart(1))
	_, err := patient.Put(s.ctx, key, nil)
	s.must(err)

	s.awaitRunRecord(1)
	s.Kill(1)
	s.must(errors.Join(os.RemoveAll(s.DataDir(1)), os.CopyFS(s.DataDir(1), os.DirFS(copied)), s.Restart(1)))
	if _, err := s.connect(5*time.Second, s.Endpoints()...).Get(s.ctx, key); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("beside an old disk, a read gives %v", err)
	}
}
