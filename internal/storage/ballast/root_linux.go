package ballast

import (
	"os"

	"golang.org/x/sys/unix"
)

// KeptForRoot returns the bytes of a folder's disk that only root may use, if this process may not.
//
// Once a program of root's has filled those too, ext4 gives other users nothing until they are all free again.
// Space that the node gives up then goes towards that, and not to the node's own writes.
func KeptForRoot(dir string) uint64 {
	var fs unix.Statfs_t
	if unix.Statfs(dir, &fs) != nil || fs.Type != unix.EXT4_SUPER_MAGIC || os.Geteuid() == 0 || mayOverrideLimits() {
		return 0
	}
	return (fs.Bfree - min(fs.Bfree, fs.Bavail)) * uint64(fs.Bsize)
}

func mayOverrideLimits() bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<unix.CAP_SYS_RESOURCE) != 0
}
