package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// outliveWindow returns once a time has left the window, and the ranges have given up a key's history at it.
func (s space) outliveWindow(key []byte, at client.Timestamp) {
	s.Helper()
	_, err := s.Configure(ctx, client.Settings{Retention: time.Second})
	s.ok(err)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if _, err := s.GetAt(ctx, key, at); errors.Is(err, client.ErrTooOld) {
			return
		} else if time.Now().After(deadline) {
			s.Fatalf("the read ends with %v", err)
		}
	}
}

func TestPinningARewindsCommitKeepsItsUndo(t *testing.T) {
	s, _ := ownCluster(t, nil)
	to := s.txn("app", s.putOf(0, "due"))
	s.txn("app", s.putOf(0, "paid"))
	done := s.rewind(client.RewindPlan{Spans: s.all(), To: to})
	_, err := s.Pin(ctx, "undo", s.all(), done.At, time.Hour)
	s.ok(err)
	s.outliveWindow([]byte("unpinned"), done.At)
	s.rewind(client.RewindPlan{Undo: done.ID})
	s.same(s.rows(client.Current), "[0=paid]")
}
