//go:build integration && long

package limits

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Each range's page has a value and the one before it, and a feed asks many ranges at once.
func TestHTTPFeedsOfLargeValuesInManyRangesPassTheMemory(t *testing.T) {
	keys := many(64, func(i int) []byte { return fmt.Appendf(nil, "v/%02d", i) })
	r := newRig(t, devcluster.Options{SplitKeys: keys[1:], NodeArgs: withMemory(leastMemory)})
	fill := func(letter string) (last client.Timestamp) {
		value := []byte(strings.Repeat(letter, 4_000_000))
		for _, key := range keys {
			var err error
			last, err = r.Put(t.Context(), key, value)
			r.must(err)
		}
		return last
	}
	from := fill("a")
	fill("b")
	r.checkMemory(leastMemory)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var feeds sync.WaitGroup
	defer feeds.Wait()
	defer cancel()
	for range 8 {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/v1/feed?prefix=v/&from=%d", r.Endpoints()[0], from), nil)
		r.must(err)
		feeds.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
				if response, err := http.DefaultClient.Do(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body) // a feed that ends is opened again
					_ = response.Body.Close()
				}
			}
		})
	}
	var verdict error
	for ; verdict == nil && ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		if peak := r.node(0).PeakMemory; peak > leastMemory {
			verdict = fmt.Errorf("the node peaked at %d MiB, which is over its %d", peak/mib, leastMemory/mib)
		}
	}
	knownbug.Shows(t, "is over its", verdict)
}
