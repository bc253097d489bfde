package server

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

func TestFormOnAConnectionFromBeforeAStallCanBeAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStalls(func() int64 { return 1 }, func() bool { return true })
		conn, browser := net.Pipe()
		conn = s.accept(conn)
		defer conn.Close()
		time.Sleep(stallGap + time.Second)
		s.look()
		time.Sleep(2 * answerTime)

		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, conn.LocalAddr())
		if _, err := new(front).originOfForm(httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), 1); !errors.Is(err, errStalled) {
			t.Fatalf("got %v", err)
		}
		go func() { _, _ = browser.Read(make([]byte, 1)) }()
		synctest.Wait()
		if _, err := conn.Write([]byte{1}); err != nil {
			t.Errorf("the answer met %v", err)
		}
	})
}
