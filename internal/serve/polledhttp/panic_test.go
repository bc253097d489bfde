package polledhttp

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A handler of net/http that panics loses only its connection. The shortcut runs on the poller, which serves the whole node.
func TestPanicInTheShortcutReachesThePoller(t *testing.T) {
	c := &Conn{options: Options{Shortcut: func(*Request) bool { panic("a bug in a handler") }}}
	var verdict error
	func() {
		defer func() {
			if cause := recover(); cause != nil {
				verdict = fmt.Errorf("the poller panics with: %v", cause)
			}
		}()
		c.mu.Lock()
		c.offer(0)
	}()
	knownbug.Shows(t, "panics with: a bug in a handler", verdict)
}
