package sim

import (
	"fmt"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// burst is requests of one kind, from one asker, that overlap or follow each other closely.
type burst struct {
	name                   string
	first, lastSent        time.Duration
	calls, failed, out, in int
	ends                   []time.Duration
	// last is the address that answered last.
	last string
}

// bursts sorts a job's requests into its rounds.
type bursts struct {
	now  func() time.Duration
	all  []*burst
	open map[string]*burst
}

// note takes a request as it is sent, and returns what takes its answer.
func (bs *bursts) note(asker, to string, req *pb.Request) func(*pb.Response) {
	name, now := asker+" "+purposeOf(req), bs.now()
	b := bs.open[name]
	if b == nil || len(b.ends) == b.calls && now-b.lastSent > 5*time.Millisecond {
		b = &burst{name: name, first: now}
		bs.open[name], bs.all = b, append(bs.all, b)
	}
	b.calls, b.out, b.lastSent = b.calls+1, b.out+req.SizeVT(), now
	return func(resp *pb.Response) {
		if b.in, b.ends, b.last = b.in+resp.SizeVT(), append(b.ends, bs.now()), to; resp.Error != nil {
			b.failed++
		}
	}
}

func purposeOf(req *pb.Request) string {
	_, name, _ := strings.Cut(fmt.Sprintf("%T", req.Op), "_")
	switch q := req.GetPage().GetChains(); {
	case req.Meta:
		return "meta " + name
	case req.GetPrepare().GetSpare().GetAt() != 0:
		return "confirm"
	case req.GetPrepare() != nil:
		return "fence"
	case req.GetPage() == nil:
		return name
	case q == nil:
		_, name, _ = strings.Cut(fmt.Sprintf("%T", req.GetPage().Query), "_")
		return name
	case q.OpenAdds:
		return "adds"
	case len(q.SliceTimes) > 0:
		return "look-up"
	case q.SliceUpTo != 0:
		return "slice"
	case q.Tally:
		return "read left"
	}
	return "read"
}

// total sums the bursts of one asker.
func (bs *bursts) total(asker string) (sum burst) {
	for _, b := range bs.all {
		if strings.HasPrefix(b.name, asker) {
			sum.calls, sum.out, sum.in = sum.calls+b.calls, sum.out+b.out, sum.in+b.in
		}
	}
	return sum
}

// print gives each burst's start, in milliseconds after began, and from that when half, 90% and all of its calls had ended.
func (bs *bursts) print(began time.Duration) {
	for _, b := range bs.all {
		if n := len(b.ends); n > 0 {
			end := func(i int) int64 { return (b.ends[i] - b.first).Milliseconds() }
			fmt.Printf("  %5d %-22s %5d calls %3d failed, half %4d, 90%% %4d, last %4d, %6d kB out %6d kB in, last %s\n",
				(b.first - began).Milliseconds(), b.name, b.calls, b.failed, end(n/2), end(n*9/10), end(n-1), b.out/1000, b.in/1000, b.last)
		}
	}
}
