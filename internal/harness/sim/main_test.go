package sim

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// On two cores these tests take most of go test's ten minutes. Few clusters are in memory at once there, so collecting
// garbage less often is affordable, and saves a fifth of the time.
func TestMain(m *testing.M) {
	debug.SetGCPercent(min(max(100, 800/runtime.GOMAXPROCS(0)), 400))
	m.Run()
}
