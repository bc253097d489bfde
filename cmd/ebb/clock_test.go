//go:build integration

package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/ui/console"
)

// The nodes share this machine's wall clock, so it is cluster time that goes wrong: as a node would, the test tells one that it is later.
func putTimeAhead(t *testing.T, address string, by time.Duration) {
	pool, told := transport.NewPool(transport.Config{Node: true}), make(chan *pb.Response, 1)
	defer pool.Close()
	later := &pb.ReadClock{Physical: time.Now().Add(by).UnixMicro()}
	pool.Send(address, &pb.Request{TimeoutMs: 10_000, Op: &pb.Request_ReadClock{ReadClock: later}}, func(r *pb.Response) { told <- r })
	if err := (<-told).Error; err != nil {
		t.Fatal(err)
	}
}

func TestDatesStayRefusedFromWhenTheTimeWasWrong(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	s.run("ebb put k old")
	putTimeAhead(t, cluster.Endpoints()[0], 1500*time.Millisecond)
	s.run("ebb put k new")
	written, dated := s.now(), time.Now()
	s.eventually("ebb clock 2>&1 | grep 'in doubt since'")
	s.eventually("ebb clock 2>&1 | grep 'in doubt from'")

	for _, typed := range []string{dated.UTC().Format(time.RFC3339Nano), "-" + time.Since(dated).Round(time.Millisecond).String()} {
		s.exits(1, "ebb get k --as-of=%s", typed).says("may name the wrong moment", "do not bear out cluster time from")
	}
	s.run("ebb get k --as-of %s", written).says("new")
	s.eventually("ebb get k --as-of $(date -u +%FT%TZ)")

	s.exits(2, "ebb clock attest 1 %s", s.now()).says("add --yes")
	s.exits(2, "ebb clock attest yesterday now --yes").says("is not a timestamp")
	s.run("ebb clock attest 1 %s --yes", s.now())
	s.run("ebb get k --as-of=%s", dated.UTC().Format(time.RFC3339Nano))
}

func TestDatesAreRefusedWhileTheClocksDisagree(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	s.run("ebb put k v; sleep 1")
	dated := time.Now().UTC().Format(time.RFC3339Nano)
	s.run("ebb get k --as-of %s", dated).says("v")
	s.run("ebb clock --json").has("agree", "true").has("asked", "3")
	s.exits(2, "ebb clock step").says("add --yes")
	s.run("ebb clock step --yes").says("3 of 3 nodes answer")
	before := s.now()

	putTimeAhead(t, cluster.Endpoints()[0], time.Hour)
	s.eventually("ebb clock --json | grep '\"agree\":false'")

	for _, line := range []string{"get k --as-of", "rewind --all --yes --to"} {
		s.exits(1, "ebb %s %s", line, dated).says("may name the wrong moment", "cluster time is", "the middle one says", "runs slow until")
	}
	s.exits(1, "ebb clock step --yes").says("cannot step back")
	s.run("ebb get k --as-of %s", before).says("v")
	s.eventually("ebb clock 2>&1 | grep 'in doubt since'")
}

func TestConsoleOffersNoDateThatItWouldRefuse(t *testing.T) {
	t.Parallel()
	s, cluster := startCluster(t)
	s.run("ebb put k v")
	picked := s.now()
	offersTimestamp := func() bool {
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.Endpoints()[0]+console.Path+"data?at="+picked, nil)
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		page, _ := io.ReadAll(resp.Body)
		return strings.Contains(string(page), `class="when" name="at" value="`+picked+`"`)
	}
	s.run("sleep 5") // so that the moment lies before the doubt

	for began := time.Now(); offersTimestamp(); { // as it may while nodes are slow to answer
		if time.Since(began) > 30*time.Second {
			t.Fatal("with right clocks, the field has no date")
		}
	}
	putTimeAhead(t, cluster.Endpoints()[0], time.Hour)
	s.eventually("ebb clock --json | grep '\"agree\":false'")
	if !offersTimestamp() {
		t.Error("the field has a date, which is refused while the clocks disagree")
	}
}

func TestAgeCountsFromTheCommandsStart(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put k old; sleep 1")
	// The blank lines overfill the pipe, so the write comes after the command has started.
	s.run("{ printf '%%200000s' | tr ' ' '\\n'; sleep 1; ebb put k new >&2; sleep 1; echo k; } | ebb rewind --keys-from - --to -1ms --yes")
	s.run("ebb get k").says("old")
}
