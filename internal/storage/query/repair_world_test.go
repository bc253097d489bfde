package query_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/lookups"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
	"github.com/ebbkv/ebb/internal/storage/scratch"
)

// ledger is a world whose transactions have adds and span deletes, and whose rewinds go through the planner.
// It is that planner's router, and does background work between any two requests.
type ledger struct {
	*world
	eager *eager.Store
	names []string
	jobs  []committed
	env   *repair.Env
	// pinned is how far the threshold may rise, while a rewind is planned.
	pinned    int64
	longChain int
	upgraded  bool
	// queue says that most transactions append to a queue or trim it. It has the rows before head deleted, and tail is the next.
	queue      bool
	head, tail int
	// busy says that most transactions come in bursts of good writes to one key.
	busy bool
	// documents says that most writes put one, for an index to be on.
	documents bool
	// reverts says that some fixes reverse adds.
	reverts bool
	// undoing says that most jobs are undos, and that most others are plain.
	undoing bool
	// stored has the transactions that a revert may take out, oldest first.
	stored   []storedTxn
	requests uint64
	attempts uint64
	// seen counts the rare things that have happened.
	seen map[string]int
}

type committed struct {
	*eager.Job
	spec    repair.Spec
	account *pb.Account
}

// List makes the ledger a repair.Records. A job's id is its commit.
func (l *ledger) List(context.Context, []*pb.Job) (records []*pb.Job, _ error) {
	for _, j := range l.jobs {
		records = append(records, &pb.Job{
			Id: uint64(j.At), At: j.At, To: j.spec.To, Rule: j.spec.Rule, Undoes: uint64(j.spec.Rule.GetUndoes()), Phase: pb.Job_DONE,
			Spans: j.spec.Spans, SpanCount: uint64(len(j.spec.Spans)), Account: j.account,
		})
	}
	return records, nil
}

func (l *ledger) Spans(_ context.Context, job *pb.Job) ([]*pb.Span, error) { return job.Spans, nil }

func (l *ledger) InDoubtUntil(context.Context) (int64, error) { return 0, nil }

// oneTask runs each task to its end as it is started, so that a seed repeats a run.
type oneTask struct{ sched.Runtime }

func (oneTask) Go(task func()) { task() }

func newLedger(t *testing.T, seed uint64, seen map[string]int) *ledger {
	l := &ledger{world: newWorld(t, seed, noFault), pinned: math.MaxInt64, seen: seen}
	l.keys, l.now, l.model.threshold, l.longChain = nil, 2, 1, pick(l.world, 0, 2, 5, 256)
	for i := range pick(l.world, 3, 6, 20) {
		l.names = append(l.names, string(rune('a'+i)))
		l.keys = append(l.keys, []byte(l.names[i]))
	}
	l.eager, l.env = eager.New(l.names), &repair.Env{Runtime: oneTask{sched.Real}, Router: l, Memory: 1 << 30, Disk: &scratch.Folder{FS: vfs.NewMem()}, Limits: pick(l.world, repair.NodeLimits, repair.SmallLimits)}
	if l.env.Records = l; l.IntN(6) > 0 {
		l.env.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: uint32(pb.GateNewest)}} }
	}
	if l.coin() {
		l.startIndexing()
	}
	if l.IntN(3) == 0 {
		l.beforeUpgrade()
	}
	return l
}

// beforeUpgrade leaves versions and markers of disk format 1. To the model, such a marker is a transaction.
func (l *ledger) beforeUpgrade() {
	l.upgraded = true
	for job := range uint64(30) {
		l.now++
		t := &eager.Txn{At: l.now, Tag: pick(l.world, "", "good", "bad/1", "bad/2")}
		if l.IntN(6) > 0 {
			for _, i := range l.Perm(len(l.names))[:1+l.IntN(2)] {
				v := version{at: l.now, exists: l.IntN(5) > 0, tag: t.Tag}
				if v.exists {
					v.value = []byte(strconv.Itoa(l.IntN(9)))
				}
				l.model.versions[l.names[i]] = append(l.model.versions[l.names[i]], v)
			}
			l.store(l.withWritesOfModel(t), true)
			continue
		}
		m := &pb.Marker{Spans: wire(l.span()), At: l.now, To: l.time(l.now - 1), OnlyTag: pick(l.world, "", "bad/1"), Job: 100 + job}
		l.model.rewind(m)
		l.mark(m)
		if t.Tag = pb.RewindTag(m.Job); len(l.withWritesOfModel(t).Writes) > 0 {
			l.must(l.eager.Commit(t))
		}
	}
}

func (l *ledger) withWritesOfModel(t *eager.Txn) *eager.Txn {
	for _, key := range l.names {
		if v := l.model.upTo(key, t.At)[0]; v.at == t.At && v.exists {
			t.Writes = append(t.Writes, eager.Write{Key: key, Value: string(v.value)})
		} else if v.at == t.At {
			t.Writes = append(t.Writes, eager.Write{Op: eager.Delete, Key: key})
		}
	}
	return t
}

func (l *ledger) span() eager.Span {
	i := l.IntN(len(l.names))
	return eager.Span{Start: l.names[i], End: pick(l.world, append([]string{""}, l.names[i+1:]...)...)}
}

func wire(spans ...eager.Span) (set []*pb.Span) {
	for _, s := range spans {
		set = append(set, &pb.Span{Start: []byte(s.Start), End: []byte(s.End)})
	}
	return keys.Normalize(set)
}

func (l *ledger) anyWrite(key string) eager.Write {
	switch roll := l.IntN(40); {
	case roll < 30 && l.documents:
		return eager.Write{Key: key, Value: string(lookups.Document(l.Rand))}
	case roll < 22:
		return eager.Write{Op: eager.Add, Key: key, Amount: l.Int64N(19) - 9}
	case roll < 31:
		return eager.Write{Key: key, Value: strconv.Itoa(l.IntN(20) - 2)}
	case roll < 34:
		return eager.Write{Key: key, Value: pick(l.world, "text", "", "007")}
	case roll < 36:
		return eager.Write{Key: key, Value: strconv.Itoa(math.MaxInt64 - l.IntN(9))}
	}
	return eager.Write{Op: eager.Delete, Key: key}
}

// transact commits a transaction, or two with one timestamp.
func (l *ledger) transact() {
	if l.now++; l.queue && l.IntN(8) > 0 {
		l.useQueue()
		return
	} else if l.busy && l.coin() {
		l.burst()
		return
	}
	order := l.Perm(len(l.names))
	for shared := l.IntN(6) == 0; len(order) > 0; {
		t := &eager.Txn{At: l.now, Tag: pick(l.world, "", "good", "bad/1", "bad/1", "bad/2"), User: pick(l.world, "u", "u", "v")}
		n := min(pick(l.world, 1, 1, 2, 2, 3), len(order))
		for _, i := range order[:n] {
			t.Writes = append(t.Writes, l.anyWrite(l.names[i]))
		}
		if order = order[n:]; !shared && l.IntN(12) == 0 {
			t.Clear, t.Writes = []eager.Span{l.span()}, t.Writes[:l.IntN(n+1)]
		} else {
			t.Alone = l.IntN(10) == 0
		}
		if l.store(t, false); !shared || l.coin() {
			return
		}
	}
}

// burst makes a run of adds, or now and then of puts, with the odd other write among them. Its chunks are sealed as it goes.
func (l *ledger) burst() {
	key, op := pick(l.world, l.names[:2]...), pick(l.world, eager.Add, eager.Add, eager.Add, eager.Put)
	for n := pick(l.world, 3, 12, 25); n > 0; n-- {
		t := &eager.Txn{At: l.now, Tag: "good", User: "u", Writes: []eager.Write{{Op: op, Key: key, Amount: l.Int64N(19) - 9}}}
		if op == eager.Put {
			t.Writes[0] = eager.Write{Key: key, Value: strconv.Itoa(l.IntN(9))}
		}
		switch l.IntN(40) {
		case 0:
			t.Tag = "bad/1"
		case 1:
			t.Writes[0] = l.anyWrite(key)
		case 2, 3, 4, 5:
			t.Writes = append(t.Writes, l.anyWrite(l.names[2]))
		}
		l.store(t, false)
		if r := l.nodes[0].replicas[0]; r.index != nil && (n == 1 || l.IntN(12) == 0) {
			l.commit(l.nodes[0], func(b *mvcc.Batch) { r.index.Seal(b, l.now, 10_000) })
		}
		l.now++
	}
}

// useQueue takes all but the last few keys for rows. Some of its transactions write one of those too.
func (l *ledger) useQueue() {
	rows := len(l.names) * 4 / 5
	t := &eager.Txn{At: l.now, Tag: pick(l.world, "good", "bad/1", "bad/1", "bad/1"), User: "u"}
	if l.IntN(4) == 0 {
		t.Writes = append(t.Writes, l.anyWrite(pick(l.world, l.names[rows:]...)))
	}
	if l.head == rows {
		l.head, l.tail = 0, 0
	}
	if l.tail < rows && (l.tail == 0 || l.coin()) {
		t.Writes, l.tail = append(t.Writes, l.anyWrite(l.names[l.tail])), l.tail+1
	} else {
		l.head = max(1, min(l.head+l.IntN(3), l.tail))
		t.Clear = []eager.Span{{Start: l.names[0], End: l.names[l.head]}}
	}
	l.store(t, false)
}

// store gives the model a transaction, and the engines its versions.
func (l *ledger) store(t *eager.Txn, format1 bool) {
	if l.eager.Commit(t) != nil {
		return
	}
	l.requests++
	by := mvcc.Stored{Tag: t.Tag, User: t.User, Client: 7, Sequence: l.requests, Alone: t.Alone, Count: 1, Format1: format1}
	var written []string
	var named []*pb.Span
	for _, w := range t.Writes {
		written, named = append(written, w.Key), append(named, keys.Point([]byte(w.Key)))
	}
	for _, key := range l.names {
		if eager.Covers(t.Clear, key) && l.eager.Get(key, t.At).At == t.At && !slices.Contains(written, key) {
			written = append(written, key)
		}
	}
	if !t.Alone {
		by.Count, by.SpanSum = uint64(len(written)), keys.Sum(keys.Subtract(wire(t.Clear...), keys.Normalize(named)))
	}
	if !t.Alone && !format1 && len(written) > 1 {
		l.stored = append(l.stored, storedTxn{t, chain.TxnOf(t.At, by.Client, by.Sequence)})
	}
	versions := make([]mvcc.Stored, len(written))
	for i, key := range written {
		v, stored := l.eager.Get(key, t.At), by
		stored.Exists, stored.Value, stored.Added, stored.Amount = v.Exists, []byte(v.Value), v.Added, v.Amount
		versions[i] = stored
		l.index([]byte(key), t.At, &stored)
	}
	for _, n := range l.nodes {
		l.commit(n, func(b *mvcc.Batch) {
			for i, key := range written {
				b.Write(mvcc.User, []byte(key), t.At, versions[i])
			}
			for _, r := range n.replicas {
				for _, span := range keys.Clip(keys.Subtract(wire(t.Clear...), keys.Normalize(named)), r.span) {
					b.NoteSpanDelete(r.id, span, t.At, by)
				}
			}
		})
	}
}

func (l *ledger) idle() { l.background(min(l.now, l.pinned)) }

// Each divides spans as they are now, and again if a range has split meanwhile.
func (l *ledger) Each(ctx context.Context, spans []*pb.Span, _ int, f func(context.Context, *pb.Range, []*pb.Span) error) error {
	for _, r := range slices.Clone(l.nodes[0].replicas) {
		part := keys.Clip(spans, r.span)
		if len(part) == 0 {
			continue
		}
		err := f(ctx, &pb.Range{Id: r.id}, part)
		if pb.Is(err, pb.Code_WRONG_RANGE) {
			l.seen["a split under a plan"]++
			err = l.Each(ctx, part, 0, f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Do has either node answer a page, and both log a piece.
func (l *ledger) Do(_ context.Context, req *pb.Request) (*pb.Response, error) {
	if l.IntN(4) == 0 {
		l.idle()
	}
	hull := keys.Hull(slices.Concat(req.GetPage().GetSpans(), req.GetStage().GetSpans()))
	i := slices.IndexFunc(l.nodes[0].replicas, func(r *replica) bool { return keys.Encloses(r.span, hull) })
	if i < 0 {
		return nil, pb.Errorf(pb.Code_WRONG_RANGE, "the range has split")
	}
	if s := req.GetStage(); s != nil {
		for _, n := range l.nodes {
			n.replicas[i].staged = append(slices.Clip(n.replicas[i].staged), n.engine.NewBatch().Hold(s.CloneVT()))
		}
		l.seen["a long chain's value"] += len(s.Exceptions.Values)
		return &pb.Response{}, nil
	}
	n, p := pick(l.world, l.nodes[:]...), req.GetPage()
	if err := kinds.Check(req); err != nil {
		return nil, err
	}
	if l.IntN(8) == 0 {
		l.must(l.checkSlices(i, p))
	}
	var page *pb.PageResult
	var err error
	l.read(n, n.replicas[i], n.replicas[i].markers, func(reader *mvcc.Reader) {
		page, err = query.Run(reader, p, query.Limits{Bytes: pick(l.world, 3, 60, 1<<20), Work: l.budget(), LongChain: l.longChain, Audit: l.IntN(3) == 0})
	})
	l.seen["a suspect"] += len(p.GetChains().GetRule().GetSuspects().GetTimes())
	if p.GetChains().GetOpenAdds() && len(page.GetChains()) > 0 {
		l.seen["an exception among folded adds"]++
	}
	l.seen["a range cut into parts"] += len(page.GetCuts())
	if p.GetChains() != nil && page.GetCount() > 0 {
		l.seen["a chain over several pages"]++
	}
	return &pb.Response{Result: &pb.Response_Page{Page: page}}, err
}

func (l *ledger) anyPlan() (p eager.Plan, spec repair.Spec) {
	if len(l.jobs) > 0 && (l.IntN(3) == 0 || l.undoing && l.IntN(3) > 0) {
		if j := pick(l.world, l.jobs[len(l.jobs)-1], pick(l.world, l.jobs...)); j.At > l.model.threshold {
			p = eager.Plan{Undoes: j.Job, Dependents: pick(l.world, eager.Keep, eager.Keep, eager.Cut)}
			return p, repair.Spec{Spans: j.spec.Spans, To: j.At - 1, Rule: &pb.Rule{Undoes: j.At, Dependents: pb.Rule_Dependents(p.Dependents)}}
		}
	}
	p = eager.Plan{To: l.time(l.now), Spans: pick(l.world, []eager.Span{{}}, []eager.Span{{}}, []eager.Span{l.span()})}
	if l.IntN(5) > 0 && (!l.undoing || l.IntN(3) == 0) {
		p.Filter = pick(l.world, eager.Filter{Tags: []string{"bad/1"}}, eager.Filter{TagPrefixes: []string{"bad/"}}, eager.Filter{Users: []string{"v"}},
			eager.Filter{Tags: []string{"bad/2"}, Untagged: true}, eager.Filter{Until: p.To + 4})
		if l.upgraded && p.Until != 0 { // the model would choose the old rewinds too
			p.TagPrefixes = []string{"good", "bad"}
		}
		p.Dependents = pick(l.world, eager.Keep, eager.Keep, eager.Undo, eager.Undo, eager.Cut)
	}
	spec = repair.Spec{Spans: wire(p.Spans...), To: p.To, Rule: &pb.Rule{Dependents: pb.Rule_Dependents(p.Dependents), Filter: &pb.Filter{
		Tags: p.Tags, TagPrefixes: p.TagPrefixes, Untagged: p.Untagged, Users: p.Users, Until: p.Until,
	}}}
	// To leave a key is to leave all up to the next, as far as the model's keys go.
	if i := l.IntN(len(l.names)); l.IntN(4) == 0 {
		if left := []*pb.Span{keys.Prefix(l.keys[i])}; len(keys.Subtract(spec.Spans, left)) > 0 {
			p.Leave, spec.Leave, spec.Spans = l.names[i:i+1], left, keys.Subtract(spec.Spans, left)
		}
	}
	return p, spec
}

// rewind plans a rewind while transactions go on, as a coordinator does, and commits it unless it is refused.
func (l *ledger) rewind(nested bool) error {
	p, spec := l.anyPlan()
	defer func(pinned int64) { l.pinned = pinned }(l.pinned)
	l.pinned, l.attempts = min(l.pinned, spec.To), l.attempts+1
	attempt := &pb.Stage{Job: 1, Attempt: l.attempts}
	plan := repair.NewPreview(l.env, spec)
	defer plan.Close()
	err := l.follow(plan, p, attempt, nested)
	if errors.Is(err, repair.ErrStale) {
		l.seen["a stale plan"]++
		return nil
	}
	job, refusal := l.eager.Preview(p)
	if err == nil && !errors.Is(refusal, eager.ErrNothing) && spec.Rule.Selective() {
		err = job.Verify(eager.Report{Refused: l.refused(plan), Counts: countsOf(plan.Account())}, l.same)
	}
	if err != nil || refusal != nil {
		l.seen[fmt.Sprint(refusal)]++
		return describe(p, err)
	}
	l.now++
	m := &pb.Marker{Spans: spec.Spans, At: l.now, To: spec.To, Job: 1, Attempt: attempt.Attempt, Rule: spec.Rule}
	l.eager.Apply(job, m.At, pb.RewindTag(m.Job), "")
	l.jobs = append(l.jobs, committed{job, spec, plan.Account()})
	if spec.Rule.GetUndoes() != 0 && job.Overruled() != plan.Account().Overruled {
		return describe(p, fmt.Errorf("the model's overruled is %v, and the account's is not", job.Overruled()))
	}
	l.mark(m)
	for name, n := range map[string]int{"kept": len(job.Kept), "discarded": len(job.Discarded), "cut": len(job.Cut), "negative": len(job.Negative), "adds only": len(job.OnlyAdds)} {
		l.seen[name] += n
	}
	return describe(p, l.checkCommitted(l.jobs[len(l.jobs)-1]))
}

// refused leaves out a doubt about format 1, and the rewind then goes ahead: earlier builds have stored such markers.
func (l *ledger) refused(plan *repair.Plan) bool {
	refusal := plan.Refusal(nil)
	return refusal != nil && (!l.upgraded || refusal != plan.Format1Doubt())
}

func describe(p eager.Plan, err error) error {
	if err != nil {
		err = fmt.Errorf("%+v: %w", p, err)
	}
	return err
}

// follow takes a plan through its rounds, and checks the first as a preview.
func (l *ledger) follow(plan *repair.Plan, p eager.Plan, attempt *pb.Stage, nested bool) error {
	ctx := l.t.Context()
	for round, rounds := 0, 1+l.IntN(3); round <= rounds; round++ {
		var err error
		if round < rounds {
			err = plan.Advance(ctx, l.now)
		} else {
			var fenced []repair.Reading
			for _, r := range l.nodes[0].replicas {
				if l.now++; len(keys.Clip(plan.Spans, r.span)) > 0 {
					fenced = append(fenced, repair.Reading{Spans: keys.Clip(plan.Spans, r.span), At: l.now})
				}
			}
			if err = plan.Confirm(ctx, fenced, l.now+1); err == nil {
				err = plan.Finish(ctx, fenced)
			}
		}
		if err == nil {
			err = plan.Solve(ctx)
		}
		if err == nil && round == 0 {
			err = l.checkPreview(plan, p)
		}
		if err != nil || !plan.Rule.Selective() {
			return err
		}
		if err := plan.Stage(ctx, attempt); err != nil || round == rounds {
			return err
		}
		for range l.IntN(5) {
			l.transact()
		}
		if !nested && l.IntN(8) == 0 {
			if err := l.rewind(true); err != nil {
				return err
			}
		}
	}
	return nil
}
