package object

import (
	"errors"
	"os"
	"path/filepath"
)

// RootMark is the file by which an operator says that a root folder is the real one, and not the mount point of a share that is away.
// Nothing else can tell an empty share from that. Only the calls that require no other mark need it, as a first claim's.
const RootMark = ".ebb-backups"

// MarkRoot creates a folder with a RootMark, unless it has one.
func MarkRoot(dir string) error {
	name := filepath.Join(dir, RootMark)
	if _, err := os.Lstat(name); err == nil {
		return nil
	}
	return errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(name, nil, 0o600))
}
