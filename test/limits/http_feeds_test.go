//go:build integration && long

package limits

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// The line of the transaction is a quarter of the node's memory, and each feed must get all of it.
func TestHTTPFeedsOfALargeTransactionStayWithinTheMemory(t *testing.T) {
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
	for range 8 {
		feeds.Go(func() {
			response, err := http.Get(fmt.Sprintf("http://%s/v1/feed?prefix=pdf/&from=%d&until=%d", r.Endpoints()[0], from, done.At))
			if err != nil {
				t.Error(err)
				return
			}
			defer response.Body.Close()
			var event struct{ Writes []struct{} }
			for lines := json.NewDecoder(response.Body); err == nil && len(event.Writes) == 0; {
				err = lines.Decode(&event)
			}
			if err != nil || len(event.Writes) != 48 {
				t.Errorf("the transaction has %d writes: %v", len(event.Writes), err)
			}
		})
	}
	feeds.Wait()
	r.checkMemory(leastMemory)
}
