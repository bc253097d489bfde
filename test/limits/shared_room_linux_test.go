//go:build integration && long

package limits

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func rowRanges(count int) [][]byte { return many(count, func(i int) []byte { return []byte(row(i)) }) }

func TestHTTPWritesForADeadRangeLeaveNoRoomForOthers(t *testing.T) {
	r := newRig(t, devcluster.Options{Nodes: 5, SplitKeys: rowRanges(12), NodeArgs: withMemory(leastMemory)})
	r.eventually(time.Minute, r.healthy)
	time.Sleep(5 * time.Second)
	ranges := slices.DeleteFunc(r.ranges(), func(one client.Range) bool { return len(one.Span.Start) == 0 })
	dead, killed := ranges[0], ranges[0].Voters[:2]
	sound := ranges[slices.IndexFunc(ranges, func(one client.Range) bool {
		return !slices.Contains(one.Voters, killed[0]) || !slices.Contains(one.Voters, killed[1])
	})]
	r.Kill(int(killed[0]) - 1)
	r.Kill(int(killed[1]) - 1)
	value := strings.Repeat("x", 512*kib)
	put := func(into client.Range) error {
		body := fmt.Sprintf(`{"then":[{"put":%q,"value":%q}]}`, into.Span.Start, value)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+r.Endpoints()[dead.Voters[2]-1]+"/v1/txn", strings.NewReader(body))
		if err != nil {
			return err
		}
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			return err
		}
		if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
			return fmt.Errorf("a write gets %s", response.Status)
		}
		return nil
	}
	r.eventually(time.Minute, func() error { return put(sound) })
	r.repeat(64, func(_, _ int) error {
		_ = put(dead) // It cannot succeed.
		time.Sleep(100 * time.Millisecond)
		return nil
	})
	var verdict error
	for end := time.Now().Add(30 * time.Second); verdict == nil && time.Now().Before(end); time.Sleep(250 * time.Millisecond) {
		verdict = put(sound)
	}
	knownbug.Shows(t, "429", verdict)
}

func TestLargeReadsTakeAGatewayPastItsMemory(t *testing.T) {
	const nodes, values = 8, 10
	r := newRig(t, devcluster.Options{Nodes: nodes, SplitKeys: rowRanges(3 * nodes), NodeArgs: withMemory(2 * leastMemory)})
	r.eventually(time.Minute, r.healthy)
	time.Sleep(5 * time.Second)
	var reads [][][]byte
	leaders := map[uint32]bool{}
	for _, one := range r.ranges() {
		if len(one.Span.Start) == 0 || leaders[one.Leader] {
			continue
		}
		keys := many(values, func(i int) []byte { return fmt.Appendf(nil, "%s/%d", one.Span.Start, i) })
		for _, key := range keys {
			_, err := r.Put(t.Context(), key, valueOf(string(key), 0, 4*mib))
			r.must(err)
		}
		reads, leaders[one.Leader] = append(reads, keys), true
	}
	gateway, err := r.AddGateway(withMemory(leastMemory)(0)...)
	r.must(err)
	r.must(gateway.AwaitReady(t.Context()))
	db, err := client.Open(client.Options{Endpoints: []string{gateway.Address}})
	r.must(err)
	defer db.Close()
	stop := r.repeat(len(reads), func(worker, _ int) error {
		_, _, _ = db.GetMany(context.Background(), reads[worker], client.Current) // The gateway may refuse it.
		return nil
	})
	time.Sleep(20 * time.Second)
	stop()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", gateway.Pid()))
	r.must(err)
	peak, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	var verdict error
	if r.must(err); peak*kib > leastMemory*5/4 {
		verdict = fmt.Errorf("the gateway peaked at %d MiB, which is over its %d", peak/kib, leastMemory/mib)
	}
	knownbug.Shows(t, "is over its", verdict)
}
