//go:build integration && linux

package wide

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/timekeep"
	"github.com/ebbkv/ebb/internal/transport"
)

var (
	deadFor = flag.Duration("dead-for", 5*time.Second, "in BenchmarkOrder, how long two keepers have been dead when puts are timed again")
	rest    = flag.Duration("rest", 20*time.Second, "in BenchmarkOrder, how long the balancer is given before anything is timed")
)

// sourceEdit replaces the one match of a pattern in a file under internal.
type sourceEdit struct{ file, pattern, with string }

// orderBuilds are the programs that BenchmarkOrder compares.
var orderBuilds = []struct {
	name  string
	edits []sourceEdit
}{
	{"unordered", []sourceEdit{
		{"cluster/node/order.go", `kind.CommittedAt == nil`, "true"},
		{"kv/replica/order.go", `q.Ordered\(\) \|\| q.Meta`, "true"},
		{"kv/order/writes.go", `n.Oracle.WantQuorumAck\(unacked\)`, ""},
	}},
	{"direct", []sourceEdit{{"cluster/timekeep/routes.go", `directUpTo = \d+`, "directUpTo = 1 << 20"}}},
	{"relayed", []sourceEdit{{"cluster/timekeep/routes.go", `directUpTo = \d+`, "directUpTo = 6"}}},
	{"shipped", nil},
}

// overlay writes the edited files, and returns the argument for go build -overlay.
func overlay(t testing.TB, edits []sourceEdit) string {
	r, dir, replace := &rig{TB: t}, t.TempDir(), map[string]string{}
	for i, e := range edits {
		path, err := filepath.Abs("../../internal/" + e.file)
		r.must(err)
		from, edited := replace[path]
		if !edited {
			from = path
		}
		source, err := os.ReadFile(from)
		r.must(err)
		pattern := regexp.MustCompile(e.pattern)
		if n := len(pattern.FindAll(source, -1)); n != 1 {
			t.Fatalf("%s has %q %d times", e.file, e.pattern, n)
		}
		replace[path] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		r.must(os.WriteFile(replace[path], pattern.ReplaceAll(source, []byte(e.with)), 0o600))
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	r.must(err)
	r.must(os.WriteFile(filepath.Join(dir, "overlay.json"), list, 0o600))
	return filepath.Join(dir, "overlay.json")
}

func TestEditsOfBenchmarkOrderStillApply(t *testing.T) {
	for _, build := range orderBuilds {
		overlay(t, build.edits)
	}
}

// BenchmarkOrder measures what the order of writes costs a put, and what the deaths of a relay and of two keepers do.
//
//	go test -tags integration ./test/wide -run - -bench Order -benchtime 1x -nodes 60 -ranges 600 -procs 2 -memory 256MiB -rate 10000
func BenchmarkOrder(b *testing.B) {
	for _, build := range orderBuilds {
		b.Run(build.name, func(b *testing.B) {
			program := filepath.Join(b.TempDir(), "ebb")
			if out, err := exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay(b, build.edits), "-o", program, "../../cmd/ebb").CombinedOutput(); err != nil {
				b.Fatalf("%v: %s", err, out)
			}
			b.Setenv("EBB_TEST_BINARY", program)
			r := newRig(b, *ranges)
			all := r.rangesServedWithout()
			r.timePuts(all, *rest)
			before, _ := r.usage()
			took := r.timePuts(all, 5*time.Second)
			after, _ := r.usage()
			r.report("cores", (after-before).Seconds()/5)
			r.report("p50-ms", took[len(took)/2])
			r.report("p99-ms", took[len(took)*99/100])
			r.report("max-ms", slices.Max(took))
			if build.edits == nil {
				r.timeDeaths()
			}
		})
	}
}

func (r *rig) timeDeaths() {
	status := r.status()
	var members []*pb.Node
	for _, n := range status.Nodes {
		members = append(members, n.Node)
	}
	var dead []uint32
	stall := func(ids ...uint32) float64 {
		dead = append(dead, ids...)
		served := r.rangesServedWithout(dead...)
		for _, id := range ids {
			time.AfterFunc(200*time.Millisecond, func() { r.cluster.Kill(slices.Index(r.cluster.Endpoints(), members[id-1].Address)) })
		}
		return slices.Max(r.timePuts(served, 4*time.Second)) // by when they have been replaced
	}
	if relays := timekeep.RelaysOf(1, members, status.Epoch); len(relays) > 1 {
		r.report("relay-dies-max-ms", stall(relays[0]))
	}
	r.report("keepers-die-max-ms", stall(status.Epoch.KeeperIDs()[:2]...))
	served := r.rangesServedWithout(dead...)
	r.timePuts(served, *deadFor)
	took := r.timePuts(served, 5*time.Second)
	r.report("beside-dead-p50-ms", took[len(took)/2])
}

func (r *rig) status() *pb.Status {
	pool, answer := transport.NewPool(transport.Config{}), make(chan *pb.Response, 1)
	defer pool.Close()
	pool.Send(r.cluster.Endpoints()[0], &pb.Request{Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{}}}, func(resp *pb.Response) { answer <- resp })
	resp := <-answer
	if resp.Error != nil {
		r.Fatal(resp.Error)
	}
	return resp.GetStatus()
}

// rangesServedWithout returns a key in each range that would keep its leader and a majority if some nodes died.
func (r *rig) rangesServedWithout(dead ...uint32) (served [][]byte) {
	for rg, err := range r.db.Ranges(r.Context(), client.All()) {
		r.must(err)
		left := slices.DeleteFunc(slices.Clone(rg.Voters), func(id uint32) bool { return slices.Contains(dead, id) })
		if len(left) >= 2 && slices.Contains(left, rg.Leader) {
			served = append(served, slices.Concat(rg.Span.Start, []byte("invoice")))
		}
	}
	return served
}

// timePuts offers -rate requests a second at Poisson arrivals, a fifth of them puts, and returns the puts' times
// in ms, in order. The first of the keys are the busiest.
func (r *rig) timePuts(keys [][]byte, length time.Duration) (took []float64) {
	var mu sync.Mutex
	var running sync.WaitGroup
	choice := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 20, uint64(len(keys)-1))
	for due, end := time.Now(), time.Now().Add(length); due.Before(end); due = due.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second))) {
		time.Sleep(time.Until(due))
		key := fmt.Appendf(slices.Clip(keys[choice.Uint64()]), "/%d", rand.IntN(1000))
		running.Go(func() {
			var err error
			if began := time.Now(); rand.IntN(5) > 0 {
				_, _, err = r.db.GetMany(r.Context(), [][]byte{key}, client.Current)
			} else if _, err = r.db.Put(r.Context(), key, key); err == nil {
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began).Seconds()*1000)
			}
			if err != nil {
				r.Error(err)
			}
		})
	}
	running.Wait()
	slices.Sort(took)
	return took
}
