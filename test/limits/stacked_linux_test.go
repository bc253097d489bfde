//go:build integration && long

package limits

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Settling these rewinds in order would take more room than the disk has, and until they are settled nothing is collected.
func TestDeletingMakesRoomBeneathUnsettledRewinds(t *testing.T) {
	t.Run("at once", func(t *testing.T) { deleteBeneathRewinds(t, 0) })
	t.Run("once settling has taken all that it may", func(t *testing.T) { deleteBeneathRewinds(t, 10*time.Second) })
}

func deleteBeneathRewinds(t *testing.T, after time.Duration) {
	l := onSmallDisks(t, 900*mib)
	ctx, all := t.Context(), client.Prefix([]byte("a"))
	erase := func() {
		_, err := l.Txn(ctx, client.Txn{Then: []client.Write{client.DeleteSpan(all)}})
		l.must(err)
	}
	l.load(220, mib, numbered("a"))
	good, err := l.Now(ctx)
	l.must(err)
	erase()
	rewind, err := l.Rewind(ctx, client.RewindPlan{Spans: []client.Span{all}, To: good})
	for range 4 {
		l.must(err)
		rewind, err = l.Undo(ctx, rewind.ID, "")
	}
	l.must(err)
	for i := 0; l.refused() != nil; i++ {
		if err := l.write(mib, numbered("aa")(i)); !errors.Is(err, client.ErrDiskFull) {
			l.must(err)
		}
	}
	l.audit()
	_, err = l.Configure(ctx, client.Settings{Retention: 2 * time.Second})
	l.must(err)
	l.must(atLeast(l.node(0).Markers, 1, "markers"))
	if time.Sleep(after); after > 0 {
		l.audit()
	}

	erase()
	for key := range l.allowed {
		if all.Contains([]byte(key)) {
			delete(l.allowed, key)
		}
	}
	t.Logf("writes resumed after %v", l.eventually(time.Minute, func() error { return l.write(100, "probe") }))
	l.eventually(time.Minute, l.healthy)
	l.audit()
}
