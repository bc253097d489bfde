//go:build integration

package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestCopiesKeepToTheirRateAndShowWhatIsLeft(t *testing.T) {
	t.Parallel()
	const mebibytes, senders, rate = 120, 3, 8
	s := newSite(t, devcluster.Options{SplitKeys: [][]byte{[]byte("1"), []byte("2"), []byte("3")}})
	s.client = s.connect(time.Minute, s.Endpoints()...)
	s.says(false, "at least 8 MiB", "settings", "--copy-rate", "1MiB")
	s.says(true, "8.0 MiB a second", "settings", "--copy-rate", fmt.Sprint(rate, "MiB"))
	s.putMiBs("random", mebibytes)
	s.Terminate(2)
	s.await(time.Minute, func(status client.Status) error {
		for _, n := range status.Nodes {
			if n.Address == s.Endpoints()[2] && !n.Live {
				return s.client.SetNodeState(s.ctx, n.ID, client.Lost)
			}
		}
		return fmt.Errorf("the node is still up: %v", status.Nodes)
	})
	s.await(time.Minute, func(status client.Status) error {
		// Leaders report a size only when it has changed by a quarter.
		if status.ToCopy < mebibytes<<20*3/4 || status.CopyTimeLeft != 0 {
			return fmt.Errorf("with nowhere to copy to, %d bytes are to take %v", status.ToCopy, status.CopyTimeLeft)
		}
		return nil
	})
	s.says(true, "MiB to copy", "status")

	began := time.Now()
	_, err := s.Add()
	s.must(err)
	s.await(3*time.Minute, func(status client.Status) error {
		if status.ToCopy > 0 {
			return fmt.Errorf("%d bytes are left", status.ToCopy)
		}
		return healthy(3)(status)
	})
	if took := time.Since(began); took < mebibytes/senders/rate*time.Second {
		t.Errorf("%d MiB were copied in %v", mebibytes, took)
	}
}
