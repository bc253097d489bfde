//go:build long

package limits

import (
	"fmt"
	"io"
	"net/http"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// A feed puts a whole transaction together before it sends any of it, and the node does not count that memory.
func TestHTTPFeedsOfALargeTransactionPassTheMemoryLimit(t *testing.T) {
	r := pair{}.start(t)
	var from client.Timestamp
	for i := range 48 {
		var err error
		from, err = r.Put(t.Context(), fmt.Appendf(nil, "pdf/%d", i), append(make([]byte, mib), 0xff))
		r.must(err)
	}
	done, err := r.Txn(t.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix([]byte("pdf/")))}})
	r.must(err)

	var feeds sync.WaitGroup
	for range 4 {
		feeds.Go(func() {
			response, err := http.Get(fmt.Sprintf("http://%s/v1/feed?prefix=pdf/&from=%d&until=%d", r.Endpoints()[0], from, done.At))
			if err != nil {
				t.Error(err)
				return
			}
			_, _ = io.Copy(io.Discard, response.Body) // a refusal would do
			_ = response.Body.Close()
		})
	}
	feeds.Wait()
	var over error
	if peak := r.node(0).PeakMemory; peak > leastMemory {
		over = fmt.Errorf("the node peaked at %d MiB", peak/mib)
	}
	knownbug.Shows(t, `peaked at \d+ MiB`, over)
}
