//go:build integration

package operations

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// putMiBs writes so many values of 1 MiB over four ranges.
func (s *site) putMiBs(name string, count int) {
	value := make([]byte, 1<<20)
	for i := range count {
		rand.Read(value)
		_, err := s.client.Put(s.ctx, fmt.Appendf(nil, "%d/%s/%d", i%4, name, i), value)
		s.must(err)
	}
}

func (s *site) backlogFiles(process int) int {
	files, _ := os.ReadDir(filepath.Join(s.DataDir(process), "store", "backlog"))
	return len(files)
}

// The node misses more than the log holds, and both of the others restart before it returns.
func TestLongAbsenceNeedsNoSnapshot(t *testing.T) {
	t.Parallel()
	s := newSite(t, devcluster.Options{SplitKeys: [][]byte{[]byte("1"), []byte("2"), []byte("3")}})
	s.client = s.connect(time.Minute, s.Endpoints()...)
	s.putMiBs("before", 20)
	s.await(time.Minute, healthy(3))
	s.Terminate(2)
	s.putMiBs("missed", 280)
	s.await(time.Minute, func(client.Status) error {
		if s.backlogFiles(0) == 0 || s.backlogFiles(1) == 0 {
			return os.ErrNotExist
		}
		return nil
	})
	for i := range 3 {
		s.must(s.Restart(i))
	}
	s.await(2*time.Minute, healthy(3))

	resp, err := http.Get("http://" + s.Endpoints()[2] + "/metrics")
	s.must(err)
	defer resp.Body.Close()
	if metrics, _ := io.ReadAll(resp.Body); !regexp.MustCompile(`(?m)^ebb_snapshots_total\S* [01]$`).Match(metrics) {
		t.Error("the node took snapshots of more than the meta range")
	}
}
