package operations

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// The copy keeps all that cp can keep.
func TestClusterOfOneTellsACopyFromItsOwnFolder(t *testing.T) {
	s := newSite(t, devcluster.Options{Nodes: 1})
	dir := s.DataDir(0)
	var stat unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, dir, 0, unix.STATX_BTIME, &stat) != nil || stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("the file system does not say when files were created")
	}
	restart := func() {
		t.Helper()
		s.must(s.Restart(0))
		s.must(s.AwaitReady(s.ctx, 0))
	}
	put := func(timeout time.Duration) error {
		_, err := s.connect(timeout, s.Endpoints()...).Put(s.ctx, []byte("k"), nil)
		return err
	}
	s.must(exec.CommandContext(s.ctx, "chmod", "-R", "g+r", dir).Run())
	restart()
	s.must(put(20 * time.Second))

	s.Terminate(0)
	s.must(os.Rename(dir, dir+".old"))
	s.must(exec.CommandContext(s.ctx, "cp", "-a", dir+".old", dir).Run())
	s.must(s.Restart(0))
	if put(4*time.Second) == nil {
		t.Fatal("the copy takes a write")
	}
	s.must(s.command("nodes", "trust", "1", "--yes").Run())
	s.must(put(20 * time.Second))
	s.must(s.AwaitReady(s.ctx, 0))
	s.Terminate(0)
	restart()
	s.must(put(20 * time.Second))
}
