//go:build integration

package limits

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched/schedtest"
)

// refuseUntilBallastGoes fails n1's writes to some files with err, until it has given up a piece of its ballast. It cannot take that again.
func (b *bench) refuseUntilBallastGoes(suffix string, err error) (written *atomic.Bool) {
	var freed atomic.Bool
	written = new(atomic.Bool)
	refuses := func(op errorfs.Op) error {
		switch ballast := strings.Contains(op.Path, "ballast"); {
		case ballast && op.Kind == errorfs.OpRemove:
			freed.Store(true)
		case ballast && op.Kind == errorfs.OpFilePreallocate:
			return err
		case strings.HasSuffix(op.Path, suffix) && (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt):
			if !freed.Load() {
				return err
			}
			written.Store(true)
		}
		return nil
	}
	b.refuses.Store(&refuses)
	return written
}

func TestQuotaIsNoWorseThanAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, schedtest.Bubble, []byte("b"), []byte("c"))
		b.load(10, kib, numbered("a"))
		b.refuseUntilBallastGoes(".spare", syscall.EDQUOT) // the name under which a segment of the log is opened
		b.load(10, kib, numbered("b"))
		b.eventually(10*time.Second, func() error {
			if err := b.healthy(); err == nil || !strings.Contains(err.Error(), syscall.EDQUOT.Error()) {
				return fmt.Errorf("status does not give the cause: %w", err)
			}
			return nil
		})
		b.load(10, kib, numbered("c"))
		b.refuses.Store(nil)
		b.eventually(time.Minute, b.healthy)
		b.audit()
	})
}

func TestUsersAreSavedOnAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBench(t, schedtest.Bubble)
		b.load(10, kib, numbered("a"))
		saved := b.refuseUntilBallastGoes("cluster.new", syscall.ENOSPC)
		b.must(b.AddUser(t.Context(), client.User{Name: "ann"}, client.NewToken()))
		b.eventually(10*time.Second, func() error {
			if !saved.Load() {
				return syscall.ENOSPC
			}
			return nil
		})
	})
}
