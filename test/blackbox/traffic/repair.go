package traffic

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// freezeLasts is how long a freeze lasts if releasing it fails.
const freezeLasts = 4 * time.Second

// keepsBooks reports whether a group's writes are mostly adds, from under which a repair can take bad ones.
func keepsBooks(group record.Span) bool { return group.From.Group()%3 == 2 }

// transfer moves an amount between two keys unless that would overdraw one, or only adds, or puts an invoice beside that.
func (w *worker) transfer(group record.Span) { w.transferAmong(group, w.rand.Perm(record.GroupSize)) }

// pay waits for the other payers, and makes a transfer from or to the account that they all use.
func (w *worker) pay() {
	beat := 5 * w.gap
	time.Sleep(beat - w.Clock()%beat)
	keys := w.rand.Perm(record.GroupSize)
	hot, side := slices.Index(keys, int(w.Clock()/stay%record.GroupSize)), w.rand.IntN(2)
	keys[hot], keys[side] = keys[side], keys[hot]
	w.transferAmong(w.groupOf(w.team), keys)
}

// transferAmong is a transfer from the first of some keys of a group to the second.
func (w *worker) transferAmong(group record.Span, keys []int) {
	op, n := w.newMarkedTxn(group), 1+w.rand.Int64N(1000)
	key := func(i int) record.Span { return record.One(group.From + record.Key(keys[i])) }
	op.Then = []record.Write{{Action: record.Add, Span: key(0), Amount: -n}, {Action: record.Add, Span: key(1), Amount: n}}
	switch w.rand.IntN(8) {
	case 0:
		op.Then = op.Then[w.rand.IntN(2):][:1]
	case 1:
		op.Then, op.Batch = append(op.Then, w.puts(op, true, []record.Span{key(2)})...), w.oneIn(3)
	case 2:
		op.If = []record.Condition{{Test: record.AtMost, Span: key(2), Number: w.lastID.Load()}}
	case 3, 4, 5:
		op.If = []record.Condition{{Test: record.AtLeast, Span: key(0), Number: n}}
	}
	send := w.door.txn
	if w.Etcd { // which has no add
		send = w.native.txn
	}
	if w.call(op, send); op.Outcome == record.Invalid {
		op = w.newTxn(group)
		op.Then = w.puts(op, true, []record.Span{key(0), key(1)})
		w.call(op, w.door.txn)
	}
}

func (w *worker) someFilter() eager.Filter {
	deploy := deploys[w.rand.IntN(len(deploys))]
	switch n := w.rand.IntN(8); {
	case n == 0:
		return eager.Filter{Tags: []string{deploy}}
	case n == 1:
		return eager.Filter{Tags: []string{deploy, "never used"}, Untagged: true}
	case n == 2 && w.hasLogins():
		return eager.Filter{Users: []string{clerk}}
	}
	return eager.Filter{TagPrefixes: []string{deploy}}
}

func (w *worker) recentRewind() *record.Op {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.rewinds) == 0 {
		return nil
	}
	return w.rewinds[len(w.rewinds)-1-w.rand.IntN(min(len(w.rewinds), 4))]
}

func (w *worker) someRewind() *record.Op {
	op := w.newOp(record.Rewind)
	if old := w.recentRewind(); old != nil && w.oneIn(4) {
		op.Undoes, op.Spans, op.Since, op.Born = old.Job, old.Spans, old.At-1, old.Interval
		if w.oneIn(4) {
			op.Dependents = eager.Cut
		}
		return op
	}
	if w.oneIn(10) {
		return w.listSome(op)
	}
	filtered := !w.oneIn(3)
	for range 1 + w.rand.IntN(4) {
		group := w.groupOf(w.rand.IntN(teams))
		if !filtered || w.oneIn(8) { // part of a group, which a repair that keeps transactions whole may refuse
			group = w.around(group)
		}
		op.Spans = append(op.Spans, group)
	}
	if w.oneIn(5) {
		op.Spans = []record.Span{[]record.Span{w.Space.All(), w.Space.pinned()}[w.rand.IntN(2)]}
	}
	if op.Since = w.past(op); !filtered {
		return op
	}
	op.Filter, op.Dependents = w.someFilter(), []eager.Dependents{eager.Keep, eager.Keep, eager.Undo, eager.Cut}[w.rand.IntN(4)]
	if !w.oneIn(8) {
		op.Leave, op.Pinned = []string{record.ReceiptPrefix}, false
	}
	if first := op.Spans[0]; w.oneIn(4) && first != record.One(first.From) { // to leave everything is invalid
		op.Leave = append(op.Leave, w.within(first).From.Name())
	}
	if w.oneIn(6) {
		op.Filter.Until = int64(op.Since) + 1 + w.rand.Int64N(500_000)
	}
	if op.Dependents == eager.Undo && w.oneIn(3) {
		op.MaxDiscards = new(w.rand.IntN(30))
	}
	return op
}

// listSome makes op a rewind of about half the keys of some busy groups, by a list.
func (w *worker) listSome(op *record.Op) *record.Op {
	for _, team := range w.rand.Perm(teams)[:1+w.rand.IntN(teams)] {
		op.Spans = append(op.Spans, w.someKeys(w.groupOf(team), record.GroupSize)...)
	}
	op.Since = w.past(op)
	op.Listed, op.Pinned = true, false
	return op
}

func (w *worker) rewindSome() { w.rewind(w.someRewind()) }

// rewind rewinds or undoes. It may preview first, try to cancel, and ask for the account afterwards.
func (w *worker) rewind(op *record.Op) {
	asked := *op
	listing := func() *record.Op {
		plan := asked
		plan.ID, plan.Kind = w.lastID.Add(1), record.Plan
		return &plan
	}
	if w.oneIn(2) {
		w.call(listing(), w.native.plan)
	}
	if op.Cancel = w.oneIn(6); w.call(op, w.native.rewind) {
		account := listing()
		account.Job, account.At = op.Job, op.At
		w.call(account, w.native.plan)
	}
}

// freezeSome freezes a busy group for a moment. Before the release it reads the group, which closes a time under the freeze.
func (w *worker) freezeSome() {
	op := w.newOp(record.Freeze, w.around(w.groupOf(w.rand.IntN(teams))))
	name := fmt.Sprint("blackbox-", w.round.Start, "-", op.ID)
	op.Filter = w.someFilter()
	w.call(op, func(ctx context.Context, op *record.Op) error {
		f, err := w.native.Freeze(ctx, name, w.Space.spans(op.Spans...), ask.Filter(op.Filter), freezeLasts)
		op.At, op.Expires = record.Timestamp(f.At), record.Timestamp(f.Expires)
		return err
	})
	time.Sleep(w.upTo(stay / 2))
	read := w.newOp(record.Count, op.Spans...)
	if read.AsOf = record.AsOfNow; w.call(read, w.native.read) {
		op.ReadAt = read.At
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	if op.Release.Call = w.Clock(); w.native.Unfreeze(ctx, name) == nil && op.Outcome == record.OK {
		op.Release.Return = w.Clock()
	}
}

func (n native) asker() ask.Client { return ask.Client{Client: n.Client, Prefix: n.space.Prefix} }

func (n native) rewindPlan(op *record.Op) client.RewindPlan {
	p := eager.Plan{Spans: convert(op.Spans, record.Span.Named), To: int64(op.Since), Filter: op.Filter, Leave: op.Leave, Dependents: op.Dependents, MaxDiscards: op.MaxDiscards}
	plan := n.asker().Plan(p, op.Undoes, record.Mark(op.ID, true))
	if op.Listed {
		for i := range client.MaxRewindSpans { // with any more spans, a rewind goes as a list
			plan.Spans = append(plan.Spans, client.Key(n.space.padding(i)))
		}
	}
	return plan
}

// plan asks for the account of op.Job, or else previews a rewind.
func (n native) plan(ctx context.Context, op *record.Op) (err error) {
	if op.Job != 0 {
		op.Report, err = n.asker().Accounted(ctx, op.Job, op.Undoes == 0 && !op.Filter.Given())
		return err
	}
	var at int64
	op.Report, at, _, err = n.asker().Audited(ctx, n.rewindPlan(op), convert(op.Spans, record.Span.Named))
	op.At = record.Timestamp(at)
	return err
}

// lacksRewind reports whether the list of rewinds, as far back as requests made at a time, has none with a reason.
func (n native) lacksRewind(reason string, since record.Timestamp) bool {
	ctx, cancel := context.WithTimeout(context.Background(), attemptTimeout) // a listing may wait for starts that are under way
	defer cancel()
	for job, err := range n.Rewinds(ctx) {
		if err != nil || job.Reason == reason {
			return false
		}
		if job.Requested < timestamp(since).Add(-time.Minute) {
			break
		}
	}
	return true
}

func (n native) rewind(ctx context.Context, op *record.Op) error {
	job, err := n.StartRewind(ctx, n.rewindPlan(op))
	if op.Job = job.ID; errors.Is(err, client.ErrUnknownOutcome) && n.lacksRewind(record.Mark(op.ID, true), op.Since) {
		op.Unlisted = true
		return fmt.Errorf("%w: it is not on record, and so must never run", client.ErrUnavailable)
	} else if err != nil {
		return err
	}
	if op.Cancel {
		time.Sleep(time.Duration(op.ID%16) * time.Millisecond) // to meet the rewind in each of its phases
		if _, err := n.CancelRewind(ctx, job.ID); err == nil {
			return client.ErrRewindCancelled
		}
	}
	job, err = n.WaitRewind(ctx, job.ID, nil)
	op.Succeeded, op.At, op.Count = err == nil, record.Timestamp(job.At), int(job.ListedKeys)
	return err
}
