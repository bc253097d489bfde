//go:build integration && long

package operations

import (
	"crypto/rand"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/serve/server"
)

// loopbackBytes counts other tests' traffic too, unless this one runs alone.
func (s *site) loopbackBytes() int {
	devices, err := os.ReadFile("/proc/net/dev")
	s.must(err)
	_, counts, _ := strings.Cut(string(devices), "lo:")
	bytes, err := strconv.Atoi(strings.Fields(counts)[0])
	s.must(err)
	return bytes
}

func TestCatchingUpOnSmallWrites(t *testing.T) {
	const ranges, missed = 300, 1_500_000
	var options devcluster.Options
	for i := 1; i < ranges; i++ {
		options.SplitKeys = append(options.SplitKeys, []byte(shelf(i)))
	}
	s := newSite(t, options)
	patient := s.connect(time.Minute, s.Endpoints()...)
	put := func(count, size, writers int) {
		var all errgroup.Group
		all.SetLimit(writers)
		for i := range count {
			all.Go(func() error {
				value := make([]byte, size)
				rand.Read(value)
				_, err := patient.Put(s.ctx, fmt.Append(nil, shelf(i%ranges), size, "/", i), value)
				return err
			})
		}
		s.must(all.Wait())
	}
	put(9000, 100_000, 16)
	s.await(time.Minute, healthy(3))
	s.Terminate(2)
	before, err := s.client.NodeStatus(s.ctx, 1)
	s.must(err)
	put(missed, 300, 256)
	after, err := s.client.NodeStatus(s.ctx, 1)
	s.must(err)
	t.Logf("meanwhile node 1 used %.0f s of CPU, peaked at %d MiB, and made %d files of backlog", after.CPUSeconds-before.CPUSeconds, after.PeakMemory>>20, s.backlogFiles(0))
	if after.PeakMemory > server.DefaultMemory {
		t.Errorf("that is over its %d MiB", server.DefaultMemory>>20)
	}
	s.Terminate(0)
	began := time.Now()
	s.must(s.Restart(0))
	t.Logf("it opened its folder again in %v", time.Since(began).Round(10*time.Millisecond))
	s.must(s.AwaitReady(s.ctx, 0))

	carried := s.loopbackBytes()
	s.must(s.Restart(2))
	took := s.await(10*time.Minute, healthy(3))
	back, err := s.client.NodeStatus(s.ctx, 3)
	s.must(err)
	sent := s.loopbackBytes() - carried
	t.Logf("the node missed %d puts of 300 bytes, was sent %d MB, and was healthy after %v and %.0f s of CPU", missed, sent/1e6, took, back.CPUSeconds)
	// Snapshots would come to three times the missed values.
	if sent > missed*300*3/2 {
		t.Error("that is over one and a half times the values that it missed")
	}
}
