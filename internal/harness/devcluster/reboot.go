package devcluster

import (
	"os"

	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// Reboot does to a stopped node what a reboot of its machine would: it loses the run record that goes with its data folder.
func Reboot(dataDir string) error {
	path, err := runrecord.Path(runrecord.DefaultDir(), dataDir)
	if err != nil {
		return err
	}
	return os.RemoveAll(path)
}
