package bulk

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestNoBatchWaitsLongOnASlowLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const each = 500 * time.Millisecond
		var f flight
		var sending sync.WaitGroup
		free := time.Now()
		for range 100 {
			arrived, _ := f.enter(t.Context(), "", batchBytes)
			if free = free.Add(each); time.Until(free) > 3*time.Second {
				t.Errorf("a batch takes %v", time.Until(free))
			}
			due := free
			sending.Go(func() { time.Sleep(time.Until(due)); arrived() })
		}
		sending.Wait()
	})
}
