//go:build !linux || !(amd64 || arm64)

package blocking

import "github.com/cockroachdb/pebble/v2/vfs"

// FS is the ordinary file system on this platform.
var FS = vfs.Default
