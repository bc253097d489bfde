//go:build !linux || !(amd64 || arm64)

package blocking

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is the ordinary file system on this platform.
var FS = vfs.Default

// Thread takes no writes on this platform.
type Thread struct{}

// NewThread returns nil.
func NewThread(func(int) bool) *Thread { return nil }

// Start refuses the write.
func (*Thread) Start(*Write) bool { return false }

// Ended returns no write.
func (*Thread) Ended() (*Write, time.Duration) { return nil, 0 }

// UnderWay reports none.
func (*Thread) UnderWay() (uint32, bool) { return 0, false }

// Close does nothing.
func (*Thread) Close() error { return nil }
