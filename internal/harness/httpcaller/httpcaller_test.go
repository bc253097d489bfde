package httpcaller

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/serve/httpapi"
)

func TestCallerThatSendsItsDeadlineLeavesWithoutHangingUp(t *testing.T) {
	for name, batches := range map[string]bool{"single": false, "batched": true} {
		t.Run(name, func(t *testing.T) {
			ctx, leave := context.WithTimeout(t.Context(), time.Hour)
			defer leave()
			arrived, end := make(chan *http.Request, 1), make(chan struct{})
			node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body) // only then does the server watch for a hang-up
				arrived <- r
				leave()
				<-end
			}))
			defer node.Close()
			defer close(end)
			c := New(client.Options{Endpoints: []string{node.Listener.Addr().String()}}, batches)
			c.SendsDeadlines, c.TryTimeout = true, 10*time.Minute

			put := &httpapi.TxnRequest{Then: []httpapi.Write{{Put: []byte("k")}}}
			if _, err := c.Txn(ctx, put, "k"); !errors.Is(err, client.ErrUnknownOutcome) {
				t.Fatalf("got %v, want an unknown outcome", err)
			}
			r := <-arrived
			if ms, _ := strconv.ParseInt(r.Header.Get("Ebb-Timeout-Ms"), 10, 64); ms <= c.TryTimeout.Milliseconds() || ms > time.Hour.Milliseconds()+1 {
				t.Errorf("the node was given %d ms, want what was left of the call's hour", ms)
			}
			select {
			case <-r.Context().Done():
				t.Error("the caller hung up")
			case <-time.After(100 * time.Millisecond):
			}
		})
	}
}
