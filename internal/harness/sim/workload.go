package sim

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// choice is something that a run may do, and how often.
type choice[T any] struct {
	weight int
	name   string
	do     T
}

// mix scales each weight at random, a quarter of them to nothing. Runs that each stress a few
// things together find more than runs that are all alike.
func mix[T any](w *world.World, choices []choice[T]) (draw func() choice[T]) {
	var urn []int
	for len(urn) == 0 {
		for i, c := range choices {
			urn = append(urn, slices.Repeat([]int{i}, c.weight*pick(w, 0, 1, 1, 3))...)
		}
	}
	return func() choice[T] { return choices[pick(w, urn...)] }
}

type work = choice[func(*actor)]

var writing = []work{
	{6, "put", func(a *actor) { a.put(a.tag(), a.keys(1)...) }},
	{6, "put many", func(a *actor) { a.put(a.tag(), a.keys(2+a.world.Rand.IntN(3))...) }},
	{3, "write", func(a *actor) { a.txn(&check.Txn{Then: a.branch(), Tag: a.tag()}) }},
	{6, "conditional", (*actor).conditional},
	{4, "update", func(a *actor) { a.update(a.tag(), a.keys(1+a.world.Rand.IntN(3))...) }},
	{1, "crowd", (*actor).crowd},
}

var reading = []work{
	{3, "get", func(a *actor) { a.get(0, a.keys(1)...) }},
	{4, "get many", func(a *actor) { a.get(0, a.keys(2+a.world.Rand.IntN(3))...) }},
	{3, "current", func(a *actor) { a.read(a.anyRead(0), 0) }},
	{2, "as of now", func(a *actor) { a.readAsOfNow(a.anyRead(0)) }},
	{6, "as of", func(a *actor) { a.read(a.anyRead(a.timestamp()), a.world.Rand.IntN(4)) }},
	{3, "again", (*actor).readAgain},
	{2, "history", func(a *actor) {
		a.read(&check.Read{Query: check.History, Spans: points(a.keys(1)...), AsOf: a.timestamp()}, 0)
	}},
	{3, "diff or activity", func(a *actor) {
		from, to := a.timestamp(), a.timestamp()
		a.read(&check.Read{Query: pick(a.world, check.Diff, check.Diff, check.Activity), Spans: a.spans(), Since: min(from, to) - 1, AsOf: max(from, to)}, 0)
	}},
	{2, "under a pin", (*actor).readPinned},
	{1, "now", func(a *actor) { a.now() }},
}

var repairing = []work{
	{8, "rewind", (*actor).repair},
	{2, "start and leave", func(a *actor) { a.startRewind(a.anyRewind()) }},
	{2, "cancel", func(a *actor) {
		if r := a.anyRewind(); a.startRewind(r) {
			a.process.Sleep(a.world.Spread(time.Microsecond, 100*time.Millisecond))
			a.cancelRewind(r)
		}
	}},
	{2, "preview", func(a *actor) { a.preview(a.anyRewind()) }},
	{2, "account", func(a *actor) {
		if len(a.committed) > 0 {
			a.account(recent(a.world, a.committed))
		}
	}},
	{3, "pin", func(a *actor) { a.pin(a.spans(), a.timestamp(), pick(a.world, 2*time.Second, time.Hour)) }},
	{1, "unpin", func(a *actor) {
		if len(a.pins) > 0 {
			a.unpin(pick(a.world, a.pins...))
		}
	}},
	{2, "freeze", func(a *actor) {
		f := a.freeze(a.spans(), a.filter(), pick(a.world, 300*time.Millisecond, 2*time.Second, 10*time.Second))
		if !a.world.OneIn(4) {
			a.process.Sleep(a.world.Spread(time.Millisecond, time.Second))
			_ = a.unfreeze(f) // it may fail, like any call
		}
	}},
	{2, "split", func(a *actor) { _ = a.split(a.keys(1)[0]) }}, // it may fail, like any call
}

// probing goes round the router, to reach the replicas that a well-informed client would avoid.
var probing = []work{
	{1, "current", func(a *actor) { a.probeAll(0) }},
	{1, "as of", func(a *actor) { a.probeAll(a.timestamp()) }},
}

// traffic keeps clients busy until a true time, and returns the group that they run in.
func (c *cluster) traffic(until time.Duration) *sched.Group {
	clients := sched.NewGroup(c.driver)
	start := func(choices []work, pause time.Duration) *actor {
		a, draw := c.newActor(), mix(c.world, choices)
		clients.Go(func() {
			for c.world.Now() < until {
				a.timeout = min(pick(c.world, 30*time.Millisecond, 300*time.Millisecond, time.Second, 3*time.Second), until+time.Second-c.world.Now())
				if c.world.OneIn(8) {
					a.timeout = sched.Forever
				}
				draw().do(a)
				// Short pauses among long ones make bursts, in which calls meet.
				a.process.Sleep(pick(c.world, c.world.Between(0, pause/20), c.world.Between(0, 4*pause)))
			}
		})
		return a
	}
	// Without other writers, nearly every transaction is an add, which a repair can take back from under later ones.
	bookkeepers := pick(c.world, 0, 1, 2, 2, 3)
	c.keepsBooks = bookkeepers > 0
	for i := range 3 {
		if i < bookkeepers {
			start(bookkeeping, 60*time.Millisecond)
		} else {
			start(writing, 60*time.Millisecond)
		}
	}
	for range 2 {
		start(reading, 50*time.Millisecond)
		start(repairing, 400*time.Millisecond)
	}
	start(probing, 25*time.Millisecond)
	c.followFeeds(clients, until)
	if keyed := writing; c.world.OneIn(2) {
		if c.keepsBooks {
			keyed = bookkeeping
		}
		start(slices.Concat(keyed, resending), 100*time.Millisecond).becomeResender()
	}
	return clients
}

// keys draws n keys, in order. Half the time they are among the few that everyone is using this second.
func (a *actor) keys(n int) []string {
	if a.world.OneIn(2) {
		return some(a.world, keySpace, n)
	}
	var hot []string
	for i := int(a.world.Now()/time.Second) % 4; i < len(keySpace); i += 4 {
		hot = append(hot, keySpace[i])
	}
	return some(a.world, hot, n)
}

func (a *actor) tag() string { return pick(a.world, "", "good", "bad", "bad", "bad/2") }

// filter draws a way to choose transactions by their tags and users.
func (a *actor) filter() eager.Filter {
	return pick(a.world, eager.Filter{Tags: []string{"bad"}}, eager.Filter{Tags: []string{"bad"}}, eager.Filter{Tags: []string{"good", "bad/2"}},
		eager.Filter{TagPrefixes: []string{"ba"}}, eager.Filter{Untagged: true}, eager.Filter{Users: users[:1]},
		eager.Filter{Tags: []string{"bad"}, Untagged: true, Users: users}, eager.Filter{})
}

func (a *actor) span() check.Span {
	ends := some(a.world, keySpace, 2)
	return check.Span{Start: pick(a.world, ends[0], ends[0], ""), End: pick(a.world, ends[1], ends[1], "")}
}

// spans draws a list of spans, which may overlap.
func (a *actor) spans() []check.Span {
	return pick(a.world, everything, []check.Span{a.span()}, []check.Span{a.span(), a.span()}, points(some(a.world, keySpace, 3+a.world.Rand.IntN(5))...))
}

// recent draws from a list, favouring its end.
func recent[T any](w *world.World, list []T) T {
	return list[len(list)-int(w.Spread(1, time.Duration(len(list)+1)))]
}

// timestamp draws a time worth reading at: at or just before a commit, about now
// (which drags a clock forward if it is ahead), or at the edge of the window.
func (a *actor) timestamp() int64 {
	w, now := a.world, a.witness.clock
	switch w.Rand.IntN(8) {
	case 0, 1, 2:
		return recent(w, a.commits) - w.Rand.Int64N(2)
	case 3:
		return now + w.Spread(time.Microsecond, 300*time.Millisecond).Microseconds()
	case 4:
		return now - a.record.Retention + w.Between(-2*time.Second, 200*time.Millisecond).Microseconds()
	default:
		return now - w.Spread(100*time.Microsecond, time.Second).Microseconds()
	}
}

func (a *actor) branch() check.Branch {
	var b check.Branch
	if a.world.OneIn(6) {
		if b.Clear = []check.Span{a.span()}; a.world.OneIn(2) {
			return b
		}
	}
	for _, key := range a.keys(1 + a.world.Rand.IntN(3)) {
		w := check.Write{Key: key, Delete: a.world.OneIn(3)}
		if !w.Delete && !a.world.OneIn(20) { // an empty value is not a deletion
			w.Value = a.valueFor(key)
		}
		b.Writes = append(b.Writes, w)
	}
	return b
}

// conditional reads some keys, and makes a transaction depend on them.
func (a *actor) conditional() {
	w := a.world
	seen := a.get(0, a.keys(1+w.Rand.IntN(3))...)
	if seen.Outcome != check.OK {
		return
	}
	t := &check.Txn{Tag: a.tag()}
	for _, row := range seen.Rows {
		c := check.Condition{Test: pick(w, check.WrittenAt, check.WrittenAt, check.ValueIs, check.UnchangedSince), Span: check.Point(row.Key)}
		if w.OneIn(6) {
			c.Comparison = pick(w, check.NotEqual, check.Less, check.Greater)
		}
		switch {
		case c.Test == check.UnchangedSince:
			c.Span, c.At = pick(w, c.Span, a.span()), pick(w, seen.At, seen.At, a.timestamp())
		case c.Test == check.ValueIs:
			c.Value = row.Value
		case row.Exists:
			c.At = row.At
		}
		t.Conditions = append(t.Conditions, c)
	}
	if !w.OneIn(10) {
		t.Then = a.branch()
	}
	if w.OneIn(3) {
		t.Otherwise = a.branch()
	}
	if w.OneIn(4) {
		t.Reads = a.spans()
	}
	a.txn(t)
}

// anyRead draws a Get, Scan or Count.
func (a *actor) anyRead(at int64) *check.Read {
	r := &check.Read{Query: pick(a.world, check.Get, check.Scan, check.Scan, check.Scan, check.Count), Spans: a.spans(), AsOf: at}
	switch r.Query {
	case check.Get:
		r.Spans = points(a.keys(1 + a.world.Rand.IntN(4))...)
	case check.Scan:
		r.Limit, r.Reverse = pick(a.world, 0, 0, 0, 1, 5), a.world.OneIn(4)
	default:
	}
	return r
}

// readAgain repeats an earlier read at its timestamp, on any replica.
func (a *actor) readAgain() {
	if len(a.record.Reads) == 0 {
		return
	}
	if r := recent(a.world, a.record.Reads); r.Outcome == check.OK {
		a.read(&check.Read{Query: check.Scan, Spans: r.Spans, AsOf: r.At}, a.world.Rand.IntN(4))
	}
}

func (a *actor) readPinned() {
	if len(a.pins) > 0 {
		p := pick(a.world, a.pins...)
		a.read(&check.Read{Query: check.Scan, Spans: p.Spans, AsOf: p.At, Pin: &p.Pin}, a.world.Rand.IntN(4))
	}
}

// anyRewind draws a rewind: an undo, a plain one or, most often, a repair.
func (a *actor) anyRewind() *rewind {
	w := a.world
	if len(a.committed) > 0 && w.OneIn(3) {
		r := undoOf(recent(w, a.committed))
		r.Dependents = pick(w, eager.Keep, eager.Keep, eager.Keep, eager.Cut)
		return r
	}
	r := rewindOf(a.spans(), a.timestamp(), "")
	if w.OneIn(3) {
		return r
	}
	if r.Filter = a.filter(); w.OneIn(2) { // with narrow spans, most are refused
		r.Spans = everything
	}
	if w.OneIn(2) {
		r.To = a.witness.clock - w.Between(100*time.Millisecond, time.Second).Microseconds()
	}
	if !r.Given() || w.OneIn(6) {
		r.Until = r.To + 1 + w.Between(0, 500*time.Millisecond).Microseconds()
	}
	r.Dependents, r.Leave = pick(w, eager.Keep, eager.Keep, eager.Undo, eager.Cut), pick(w, nil, nil, []string{"c"}, []string{"d", "e", "m"})
	if !slices.ContainsFunc(keySpace, func(key string) bool { return eager.Covers(r.Spans, key) && !r.Leaves(key) }) {
		r.Leave = nil // to leave everything is invalid
	}
	if r.Dependents == eager.Undo && w.OneIn(3) {
		r.MaxDiscards = new(w.Rand.IntN(4))
	}
	return r
}

// repair rewinds, often after a preview, and often asks for the account. Now and then the store finds the time to go back to.
func (a *actor) repair() {
	r := a.anyRewind()
	if a.world.OneIn(4) {
		a.preview(r)
	} else if len(r.Tags) > 0 && r.Until == 0 && a.world.OneIn(4) && !r.Untagged {
		r.To, r.FindsTo = 0, true
	}
	if a.rewind(r).Outcome == check.OK && a.world.OneIn(2) {
		a.account(r)
	} else if r.Outcome == check.OK {
		a.doubt(r)
	}
}

// probeAll asks every machine for a key, without waiting for the answers.
func (a *actor) probeAll(at int64) {
	key := a.keys(1)[0]
	if t := recent(a.world, a.record.Txns); len(t.Then.Writes) > 0 {
		key = pick(a.world, t.Then.Writes...).Key
	}
	for _, m := range a.machines {
		a.process.Go(func() { a.probe(m, key, at) })
	}
}

func (a *actor) split(key string) error {
	ctx, cancel := a.context()
	defer cancel()
	err := a.client.Split(ctx, []byte(key))
	a.logf(a.address, "split at %q: %v", key, err)
	return err
}
