package replica

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
	"github.com/ebbkv/ebb/internal/kv/kvtest"
	"github.com/ebbkv/ebb/internal/storage/cache"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// TestScripts runs the files in testdata. `go test -run Scripts -rewrite` records what they print.
//
// "new" starts with an empty range at the time 2000000, and "run" goes on from the last block. In both,
// a line is a request, as "NAME: OPERATION ...", or an event; see script.request and script.event.
// A block prints the answers as they come, and then what each request without one is waiting for.
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var s *script
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			if members := []*pb.Member{{Node: 1, Since: 1}}; d.Cmd == "new" {
				if d.HasArg("learner") {
					members = append(members, &pb.Member{Node: 2, Since: 1, Learner: true})
				}
				s = &script{testHost: newTestHost(t, members...)}
			}
			return s.run(t, d.Input)
		})
	})
}

type script struct {
	*testHost
	open []openRequest
	// sent counts requests, and numbers the transactions that the script does not.
	sent int64
	// members are for the next requests of a group.
	members []*pb.Txn
}

type openRequest struct {
	name string
	*Request
}

func (s *script) run(t *testing.T, input string) string {
	s.out.Reset()
	for _, l := range kvtest.Lines(t, input) {
		word := l.Word()
		if name, isRequest := strings.CutSuffix(word, ":"); isRequest {
			s.submit(name, l)
		} else {
			s.event(word, l)
		}
		l.Done()
		s.turn()
	}
	s.showOpen()
	return s.out.String()
}

func (s *script) showOpen() {
	for _, q := range s.open {
		if s.find(kinds.FirstKey(q.Request.Request)).conflicts.AnyWaiter(func(w *concurrency.Guard) bool { return w == &q.Guard }) {
			s.printf("%s waits for %s", q.name, q.Why)
		} else if r := s.find(kinds.FirstKey(q.Request.Request)); r.lead != nil && len(r.lead.inflight) > 0 {
			s.printf("%s is in the log", q.name)
		} else {
			s.printf("%s is being read", q.name)
		}
	}
}

func (s *script) submit(name string, l *kvtest.Line) {
	s.sent++
	q := NewRequest(s.request(l), s.mono+3*time.Second, nil).WithHalf(uint64(2+len(s.replicas)), 0.5)
	q.Clock = l.Int("clock", 0)
	// The name "_" is for setting a scene. Only its errors are shown.
	q.Done = func(response *pb.Response) {
		s.open = slices.DeleteFunc(s.open, func(o openRequest) bool { return o.Request == q })
		if name != "_" || response.Error != nil {
			s.printf("%s: %s", name, show(response))
		}
	}
	s.open = append(s.open, openRequest{name, q})
	s.find(kinds.FirstKey(q.Request)).Submit(q)
	if name == "_" {
		s.turn()
		s.sync()
	}
}

func show(response *pb.Response) string {
	if e := response.Error; e != nil {
		return e.Code.String() + " " + e.Message
	}
	shown := cmp.Or(kvtest.Format(response, "rows"), "ok")
	for row, err := range rows.All(response.GetPage().GetRows()) {
		if err != nil {
			return err.Error()
		}
		shown += " " + string(row.Key) + "=" + string(row.Value)
	}
	return shown
}

func (s *script) txn(l *kvtest.Line) *pb.Txn {
	t, now := l.Txn(), s.env.Clock.Now()
	t.Client, t.Sequence, t.Start, t.Sent = 1, uint64(l.Int("id", 1000+s.sent)), l.Int("age", now), l.Int("sent", now)
	return t
}

// request reads an operation. Transactions, locks and holds are named by numbers, and ages and
// timestamps default to the present.
func (s *script) request(l *kvtest.Line) *pb.Request {
	now := s.env.Clock.Now()
	id := func() *pb.LockID { return &pb.LockID{Low: uint64(l.Number())} }
	spans := func() []*pb.Span { return []*pb.Span{l.Span()} }
	deadline := func() int64 { return l.Int("deadline", now+2_000_000) }
	txn := func() *pb.Txn { return s.txn(l) }
	req := &pb.Request{}
	switch op := l.Word(); op {
	case "get": // KEY... at= claim=
		get := &pb.Get{At: l.Int("at", 0)}
		for l.More() {
			get.Keys = append(get.Keys, l.Key())
		}
		if owner := l.Int("claim", 0); owner != 0 {
			get.Claim = &pb.Claim{Owner: uint64(owner), Age: now}
		}
		req.Op = &pb.Request_Get{Get: get}
	case "scan": // SPAN at=
		req.Op = &pb.Request_Page{Page: &pb.Page{Spans: spans(), At: l.Int("at", 0), Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}}}
	case "txn": // STEP...
		req.Op = &pb.Request_Txn{Txn: txn()}
	case "cancel": // ID KEY user=
		req.Op, req.User = &pb.Request_CancelTxn{CancelTxn: &pb.CancelTxn{Client: 1, Sequence: uint64(l.Number()), Anchor: l.Key()}}, l.Option("user")
	case "prepare": // ID STEP... decided-at=KEY --holding --fail-fast
		lock := &pb.Lock{Id: id(), Txn: txn(), Deadline: deadline(), Anchor: []byte(cmp.Or(l.Option("decided-at"), "afar"))}
		lock.Spans, lock.Age = keys.OfTxn(lock.Txn), lock.Txn.Start
		req.Op = &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock, Holding: l.Flag("holding"), FailFast: l.Flag("fail-fast")}}
	case "commit": // ID STEP..., and of the other ranges: count= error= --failed
		c := &pb.Commit{Id: id(), Txn: txn(), Deadline: deadline(), PreparedSucceeded: !l.Flag("failed"), ThenWrites: true, FailFast: true}
		c.Anchor, c.Prepared, c.PreparedThen = keys.Anchor(c.Txn), []*pb.Span{keys.Point([]byte("elsewhere"))}, &pb.Effect{Count: uint64(l.Int("count", 1))}
		if why := l.Option("error"); why != "" {
			c.PreparedThen.Error = pb.Errorf(pb.Code_INVALID, "%s", why)
		}
		req.Op = &pb.Request_Commit{Commit: c}
	case "resolve": // ID SPAN at= count= --else; without at= it aborts
		outcome := &pb.Outcome{At: l.Int("at", 0), Succeeded: !l.Flag("else"), Count: uint64(l.Int("count", 2))}
		req.Op = &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id(), Spans: spans(), Outcome: outcome}}
	case "decide": // ID KEY
		req.Op = &pb.Request_Decide{Decide: &pb.Decide{Id: id(), Anchor: l.Key(), Deadline: deadline()}}
	case "forget": // ID KEY
		req.Op = &pb.Request_Forget{Forget: &pb.Forget{Id: id(), Anchor: l.Key()}}
	case "fence": // ID SPAN to=
		lock := &pb.Lock{Id: id(), Spans: spans(), Deadline: deadline(), Age: now, Fence: &pb.Fence{Job: 1, To: l.Int("to", 0)}}
		req.Op = &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock}}
	case "stage": // SPAN attempt= piece= expires= --other, for job 1
		piece := &pb.Exceptions{Sequence: uint64(l.Int("piece", 1))}
		if l.Flag("other") {
			piece.Transactions = make([]byte, 8)
		}
		req.Op = &pb.Request_Stage{Stage: &pb.Stage{Job: 1, Attempt: uint64(l.Int("attempt", 1)), Spans: spans(), Expires: l.Int("expires", now+60_000_000), Exceptions: piece}}
	case "repair-fence": // SPAN attempt= expires=
		fence := &pb.Fence{Job: 1, Attempt: uint64(l.Int("attempt", 1)), To: 1_999_999, Expires: l.Int("expires", 0), Rule: &pb.Rule{Filter: &pb.Filter{Untagged: true}}}
		req.Op = &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: &pb.Lock{Id: pb.FenceID(1, fence.Attempt), Spans: spans(), Deadline: deadline(), Fence: fence}}}
	case "spare": // SPAN since= at= began= only= undoes= --discards, and a span that the plan found concerned, for job 1
		rule := &pb.Rule{Undoes: l.Int("undoes", 0)}
		if tag := l.Option("only"); tag != "" {
			rule.Filter = &pb.Filter{Tags: []string{tag}}
		}
		if l.Flag("discards") {
			rule.Dependents = pb.Rule_UNDO
		}
		lock := &pb.Lock{Id: pb.FenceID(1, 1), Spans: spans(), Deadline: deadline(), Fence: &pb.Fence{Job: 1, Attempt: 1, To: 1_999_999, Rule: rule}}
		spare := &pb.Spare{At: l.Int("at", 0), Began: l.Int("began", 0)}
		if l.More() {
			spare.Concerned = spans()
		}
		req.Op = &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock, Since: l.Int("since", 1_999_999), Spare: spare}}
	case "repair-resolve": // SPAN attempt= at= piece=; without at= it aborts
		req.Op = &pb.Request_Resolve{Resolve: &pb.Resolve{Id: pb.FenceID(1, uint64(l.Int("attempt", 1))), Spans: spans(), Outcome: &pb.Outcome{At: l.Int("at", 0)}}}
		if res, n := req.GetResolve(), l.Int("piece", 0); n != 0 {
			res.Pieces = []*pb.Stage{{Job: 1, Attempt: 1, Spans: res.Spans, Expires: now + 60_000_000, Exceptions: &pb.Exceptions{Sequence: uint64(n)}}}
		}
	case "probe": // SPAN arm=
		req.Op = &pb.Request_Probe{Probe: &pb.Probe{Spans: spans(), Arm: l.Int("arm", 0)}}
	case "hold": // ID SPAN, and a span in another range
		hold := &pb.Hold{Id: id(), Spans: spans(), Age: l.Int("age", now)}
		if l.More() {
			hold.Whole = keys.Normalize(append(spans(), hold.Spans...))
		}
		req.Op = &pb.Request_Hold{Hold: hold}
	case "release": // ID SPAN at=
		req.Op = &pb.Request_Release{Release: &pb.Release{Id: id(), Spans: spans(), At: l.Int("at", now)}}
	case "freeze": // SPAN
		req.Op = &pb.Request_Freeze{Freeze: &pb.Freeze{Name: "f", Added: 1, Spans: spans(), Expires: 60_000_000}}
	case "split": // KEY
		req.Op = &pb.Request_Split{Split: &pb.Split{Key: l.Key()}}
	case "prepare-group", "commit-group", "resolve-group":
		return s.groupRequest(op, id(), l.Span(), l)
	default:
		l.Fatalf("%q is not an operation", op)
	}
	return req
}

func (s *script) event(name string, l *kvtest.Line) {
	first := s.replicas[0]
	switch name {
	case "sync": // everything in the log commits, or with --once only what has been proposed
		if l.Flag("once") {
			s.syncOnce()
		} else {
			s.sync()
		}
	case "wait": // DURATION
		d, err := time.ParseDuration(l.Word())
		l.Check(err)
		s.wait(d)
	case "hold-reads": // reads off the loop wait for "read" or "free-reads"
		s.holdReads = true
	case "free-reads":
		s.holdReads = false
	case "read":
		s.printf("reads from storage: %d", len(s.reads))
		run(&s.reads)
	case "restart": // what has been proposed is in the log, and the node has yet to stand
		s.syncLog()
		for _, r := range s.replicas {
			r.Stop()
		}
		s.start()
	case "elect":
		s.elect()
	case "lease": // BOUND
		s.env.Leases.SetClockBound(l.Number())
	case "version": // of the cluster
		s.env.Window.Policy.Settings.Version = uint32(l.Number())
	case "no-cache":
		s.env.Cache = cache.New(0)
	case "pin": // SPAN AT
		s.env.Window.Pins = keys.IndexPins([]*pb.Pin{{Name: "pin", Spans: []*pb.Span{l.Span()}, At: l.Number()}})
	case "horizon": // AT: history before it may go
		s.env.Window.Policy.Horizon = l.Number()
		first.RaiseThreshold()
		s.turn()
		s.sync()
		s.printf("threshold=%d", first.applied.Threshold)
	case "maintain": // one step of settling or collection
		step, err := first.Maintenance.Begin()
		l.Check(err)
		l.Check(step.Run(math.MaxInt32))
		step.End()
		s.printf("markers=%d collected=%d", len(first.markers), first.applied.Collected)
	case "little-headroom": // and whether there is maintenance to do
		s.env.Settling = SettleNeeded
		s.printf("settles=%t", first.Maintenance.maySettle())
	case "survey": // until none is due
		steps := 0
		for ; first.Maintenance.maySurvey(); steps++ {
			step, err := first.Maintenance.Begin()
			l.Check(err)
			l.Check(step.Run(math.MaxInt32))
			step.End()
		}
		s.printf("survey steps=%d", steps)
	case "survey-every-deletion":
		s.env.PageLimits.Work = 16
	case "remove-learner":
		first.Mover.Start(&pb.Order{Generation: first.desc.Generation, Remove: 2})
	case "publish":
		first.Closing.Publish(func(node uint32, news *pb.ClosedRange) { s.printf("node %d is told %s", node, kvtest.Format(news)) })
	case "format-1-lock": // ID SPAN KEY VALUE, as release 0.1.0 stored it
		lock := &pb.Lock{Id: &pb.LockID{Low: uint64(l.Number())}, Spans: []*pb.Span{l.Span()}, Stamp: s.env.Clock.Stamp(), Deadline: math.MaxInt64}
		lock.Txn = &pb.Txn{Client: 1, Sequence: 1, Then: []*pb.Write{{Key: l.Key(), Value: l.Key()}}}
		first.locks.add(first.writer(s.env.Batch), newLock(lock), false)
	case "stored": // KEY...
		for l.More() {
			s.showStored(l.Key())
		}
	case "decisions":
		s.printf("decisions=%d", first.decisions.table.Len())
	case "staged":
		for _, r := range s.replicas {
			s.printf("range %d has %d pieces and %d markers", r.desc.Id, len(r.staged), len(r.markers))
		}
	case "member": // STEP...
		s.sent++
		s.members = append(s.members, s.txn(l))
	case "absent-member":
		s.members = append(s.members, &pb.Txn{})
	case "no-members":
		s.members = nil
	case "waiting":
		s.showOpen()
	default:
		l.Fatalf("%q is not an event", name)
	}
}

// showStored prints a key's newest version, with what no answer shows.
func (s *script) showStored(key []byte) {
	reader, err := s.find(key).Reader()
	s.Fatal(err)
	defer reader.Close()
	s.Fatal(reader.Visit(key, func(h *mvcc.History) {
		newest := h.AsOf(math.MaxInt64)
		v := h.Load(newest)
		s.printf("%s holds %s count=%d alone=%t format1=%t", key, kvtest.Format(v.Version(newest.At)), v.Count, v.Alone, v.Format1)
	}))
}
