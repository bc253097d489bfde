package faults

import (
	"errors"
	"os"
)

// Volumes are ext4 images, which only Linux mounts.
func allocate(*os.File, int64) error { return errors.ErrUnsupported }
