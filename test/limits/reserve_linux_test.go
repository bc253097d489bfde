//go:build integration && long

package limits

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The image has the reserve of a disk of 10 GiB. So that the node can keep the test's user and folders,
// the reserve belongs to another user, who plays root, and the node has no capability to take it.
func TestDeletesFreeNothingOnceRootHasFilledExt4(t *testing.T) {
	disk := filepath.Join(t.TempDir(), "n0")
	const mount = `mkdir "$0" && truncate -s 2G "$0.img" && mkfs.ext4 -q -m 25 "$0.img" && mount -o loop,resuid=65534 "$0.img" "$0"`
	if output, err := exec.Command("sh", "-c", mount, disk).CombinedOutput(); err != nil {
		t.Skipf("cannot mount an ext4 image: %v: %s", err, output)
	}
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	l := newRig(t, devcluster.Options{
		Dir: filepath.Dir(disk), Nodes: 1,
		Wrap: func(int) []string { return []string{"setpriv", "--bounding-set=-sys_resource"} },
	}).newLedger()
	_, err := l.Configure(t.Context(), client.Settings{Retention: 5 * time.Second})
	l.must(err)
	l.load(12_000, 8*kib, numbered("a"))
	time.Sleep(10 * time.Second)
	before := l.tableBytes(0)
	const fill = `cd "$0" && chmod 777 . && ! setpriv --reuid=65534 fallocate -l 2G filler`
	l.must(exec.Command("sh", "-c", fill, disk).Run())
	l.eventually(10*time.Second, l.refused)

	_, verdict := l.Txn(t.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix([]byte("a")))}})
	for end := time.Now().Add(time.Minute); verdict == nil && l.tableBytes(0) >= before/2; time.Sleep(time.Second) {
		if time.Now().After(end) {
			verdict = fmt.Errorf("the tables had %d MiB, and still have %d", before/mib, l.tableBytes(0)/mib)
		}
	}
	knownbug.Shows(t, "is full|still have", verdict)
}
