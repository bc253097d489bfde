package mvcc

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The panic is in one of Pebble's goroutines, so the engine runs in a process of its own.
func TestDiskThatEndsAtABlobFilesEndPanicsWithoutFallocate(t *testing.T) {
	const inChild = "EBB_TEST_BLOB_CHILD"
	if os.Getenv(inChild) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=2m")
		child.Env = append(os.Environ(), inChild+"=1")
		output, err := child.CombinedOutput()
		if err != nil {
			err = fmt.Errorf("%w: %q", err, output)
		}
		knownbug.Shows(t, `nil pointer.*blob\.\(\*FileWriter\)`, err)
		return
	}
	// The disk refuses one write. The value compresses so well that this is its file's last.
	refusals := make(chan error, 1)
	refusals <- syscall.ENOSPC
	close(refusals)
	f, _ := openFragile(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !strings.HasSuffix(op.Path, blobSuffix):
		case op.Kind == errorfs.OpFilePreallocate:
			return syscall.EOPNOTSUPP
		case op.Kind == errorfs.OpFileWrite:
			return <-refusals
		}
		return nil
	})), "data")
	f.put("k", 10, strings.Repeat("v", largeValue), "")
	f.must(f.engine.Flush())
	f.must(f.engine.Close())
}
