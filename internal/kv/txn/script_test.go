package txn

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"google.golang.org/protobuf/encoding/prototext"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/kv/kvtest"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// TestScripts runs the files in testdata. `go test -run Scripts -rewrite` records what they print.
//
// Each block has a coordinator, and plays the ranges ..g, g..p and p.. itself. It starts work with
// "txn STEP...", "alone STEP..." for one that joins no group, or "instant SPAN". Every request that the coordinator sends is printed with a number, and
// "N RESPONSE" answers it, in protobuf's text format. "wait DURATION" lets time pass. "heard round=N" ends a round of the timekeepers.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			w := world.New(1)
			s := &script{rt: w.NewProcess(&world.Clock{})}
			if err := w.Run(s.rt, 1_000_000, func() { s.run(kvtest.Lines(t, d.Input)) }); err != nil {
				t.Fatal(err)
			}
			return s.printed
		})
	})
}

type script struct {
	rt      *world.Process
	out     strings.Builder
	printed string
	// asked has a function that answers each request sent, until it has been used.
	asked []func(*pb.Response)
	heard uint64
	small bool
}

func (s *script) Heard() (uint64, error) { return s.heard, nil }
func (s *script) Small() bool            { return s.small }
func (*script) NoteQuorumAcked(int64)    {}

func (s *script) AwaitRound(ctx context.Context, round uint64) error {
	for s.heard < round {
		if !sched.Sleep(ctx, s.rt, time.Millisecond) {
			return pb.Errorf(pb.Code_UNAVAILABLE, "no timekeepers")
		}
	}
	return nil
}

func (s *script) run(lines []*kvtest.Line) {
	ranges := []*pb.Span{{End: []byte("g")}, {Start: []byte("g"), End: []byte("p")}, {Start: []byte("p")}}
	clock := hlc.New(s.rt)
	router := route.New(route.Config{Runtime: s.rt, Clock: clock, Self: 1, Local: s.send, Network: s})
	for i, span := range ranges {
		desc := &pb.Range{Id: uint64(2 + i), Span: span, Generation: 1, Members: []*pb.Member{{Node: 1, Since: 1}}}
		router.Directory().Learn(&pb.Route{Range: desc, Leader: 1, Term: 1})
	}
	c := New(Config{Logger: slog.New(slog.DiscardHandler), Runtime: s.rt, Router: router, Clock: clock, Local: s.send, Rounds: s})
	life, end := s.rt.WithCancel(context.Background())
	for n, l := range lines {
		switch word := l.Word(); word {
		case "txn", "alone":
			t := l.Txn()
			if t.Sequence = uint64(n + 1); word == "alone" {
				t.Tag = strings.Repeat("x", smallBytes)
			}
			home := keys.Overlapping(ranges, keys.Point(keys.Anchor(t)))[0]
			var earlier *pb.TxnResult
			if at := l.Int("committed", 0); at != 0 {
				earlier = &pb.TxnResult{Succeeded: true, At: at, Sums: make([]int64, l.Int("sums", 0))}
			}
			c.Run(t, home, earlier, uint64(l.Int("round", 0)), s.rt.Mono()+time.Duration(l.Int("ms", 60_000))*time.Millisecond, func(r *pb.Response) { s.printf("answer to line %d: %s", n+1, kvtest.Format(r)) })
		case "instant":
			in := &pb.Instant{Spans: []*pb.Span{l.Span()}, Linearizable: true}
			s.rt.Go(func() {
				at, err := c.Instant(life, in)
				s.printf("answer: %d, %v", at, err)
			})
		case "cancel": // line=N
			c.Cancel(&pb.CancelTxn{Sequence: uint64(l.Int("line", 0))}, "")
		case "led-elsewhere": // KEY
			route := router.Directory().Routes(keys.Point(l.Key()), 1)[0]
			router.Directory().SetNodes([]*pb.Node{{Id: 2, Address: "other"}})
			router.Directory().Learn(&pb.Route{Range: route.Range, Leader: 2, Term: 2})
		case "heard": // round=N [small=1]
			s.heard, s.small = uint64(l.Int("round", 0)), l.Int("small", 0) != 0
			s.printf("round %d is heard", s.heard)
		case "wait":
			d, err := time.ParseDuration(l.Word())
			l.Check(err)
			s.rt.Sleep(d)
		default:
			n = 0
			response := &pb.Response{}
			_, err := fmt.Sscan(word, &n)
			l.Check(err)
			l.Check(prototext.Unmarshal([]byte(strings.Join(l.Rest(), " ")), response))
			if n > len(s.asked) {
				s.printf("request %d has not been sent", n)
				break
			}
			s.printf("%d is answered", n)
			s.asked[n-1](response)
			s.asked[n-1] = nil
		}
		l.Done()
		s.rt.Sleep(10 * time.Millisecond)
	}
	s.printed = s.out.String()
	end()
	c.Close()
	s.rt.Sleep(time.Minute)
}

func (s *script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

// Send implements route.Network.
func (s *script) Send(_ string, req *pb.Request, done func(*pb.Response)) { s.send(req, done) }

func (s *script) send(req *pb.Request, done func(*pb.Response)) {
	s.asked = append(s.asked, done)
	s.printf("%d: %s", len(s.asked), kvtest.Format(&pb.Request{Op: req.Op}, "id", "deadline", "age", "txn", "whole", "conditions", "then"))
}
