package sim

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/secret"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The usual clients need every key to stay writable, so erasures have tenants of their own. Each of a tenant's transactions
// writes its secret under t/N/, and adds the same amount to t/N/sum and to two copies that are not erased with it, s/N and u/N.
// erasure_check.go judges every answer as it arrives.

// erasable is one tenant.
type erasable struct {
	secret.Secret
	name string
	// asked is set before its erasure is, and hidden once that has returned.
	asked, hidden bool
}

func (t *erasable) span() client.Span      { return client.Prefix(t.key("")) }
func (t *erasable) key(name string) []byte { return []byte("t/" + t.name + "/" + name) }
func (t *erasable) copies() [2][]byte      { return [2][]byte{[]byte("s/" + t.name), []byte("u/" + t.name)} }

// tenancy is the tenants of one run.
type tenancy struct {
	*cluster
	tenants []*erasable
	// times are those of commits. At the first, every tenant had been written.
	times   []client.Timestamp
	repairs []uint64
	pinned  bool
	// varied has some transactions write only a tenant's own keys, and some delete a span of another's.
	varied bool
}

// trimAmount marks a transaction that deletes a span, which it may do long after those keys were erased.
const trimAmount = 1

var tenantKeys = []client.Span{{Start: []byte("s/"), End: []byte("v")}}

// erasures is a storm in which tenants are erased, and then a usual one in which the last of their keys are purged.
func (c *cluster) erasures(length, gap time.Duration) {
	y := c.newTenancy(6)
	if c.world.OneIn(2) {
		y.pinAll()
	}
	c.announcesReverts = true // a node answers reads of the past from its old memory until it notices
	c.stormOver(y.traffic, faultsBesideErasures(), 2*length, gap)
	y.settle()
	y.eraseSoon(y.tenants[0])
	y.awaitPurged()
	y.end()
	c.eventually("an erasure", func() error {
		_, err := c.admin.client.Erase(context.Background(), []client.Span{client.Prefix([]byte("f/"))}, "between the usual keys")
		return err
	})
	c.record.Purged = "f/"
	c.storm(length, gap)
}

func faultsBesideErasures() []fault {
	// The first makes rewinds of its own, for a model that lacks the tenants. After the second, the window takes a day to pass.
	// The third leaves a copy of a node running, which no erasure can reach.
	spared := []string{"slow fences", "clock step on every node", "clone at the same address"}
	return slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return slices.Contains(spared, f.name) })
}

func (c *cluster) newTenancy(n int) *tenancy {
	y := &tenancy{cluster: c}
	for i := range n {
		t := &erasable{Secret: secret.New(c.world.Rand), name: fmt.Sprint(i)}
		y.tenants = append(y.tenants, t)
		c.eventually("a tenant's first write", func() error { return y.write(c.admin, t, "") })
	}
	y.times = y.times[n-1:]
	return y
}

func (y *tenancy) pinAll() {
	y.pinned = true
	y.eventually("a pin", func() error {
		_, err := y.admin.client.Pin(context.Background(), "all", []client.Span{client.All()}, y.times[0], time.Hour)
		return err
	})
}

// settle forgets the scans that the cluster's own settling makes, since its model lacks the tenants.
func (y *tenancy) settle() {
	reads := len(y.record.Reads)
	y.cluster.settle()
	y.record.Reads = y.record.Reads[:reads]
}

// end erases all that is left of the tenants, so that the usual checker can go on.
func (y *tenancy) end() {
	for _, t := range y.tenants {
		t.asked = true
	}
	y.eventually("the last erasure", func() error {
		_, err := y.admin.client.Erase(context.Background(), tenantKeys, "the end")
		return err
	})
	y.awaitPurged()
	y.eventually("pins to be dropped", y.dropPins)
}

func (y *tenancy) traffic(until time.Duration) *sched.Group {
	w, clients := y.world, sched.NewGroup(y.driver)
	y.varied = true
	every := func(pause time.Duration, work func(*actor)) { y.repeat(clients, until, pause, work) }
	for range 2 {
		every(40*time.Millisecond, func(a *actor) { _ = y.write(a, pick(w, y.tenants...), pick(w, "right", "wrong")) })
		every(40*time.Millisecond, y.read)
	}
	every(400*time.Millisecond, func(a *actor) { _, _ = y.rewind(a, y.anyPlan()) })
	every(time.Second, func(a *actor) { _ = a.split(string(pick(w, y.tenants...).key(pick(w, "", "n", "z")))) })
	every(time.Second, func(a *actor) { _ = y.erase(a, pick(w, y.tenants[1:]...)) })
	return clients
}

// repeat has a new client do some work again and again until a time, with a mean pause between.
func (y *tenancy) repeat(clients *sched.Group, until, pause time.Duration, work func(*actor)) {
	w, a := y.world, y.newActor()
	clients.Go(func() {
		for a.process.Sleep(w.Between(0, pause)); w.Now() < until; a.process.Sleep(w.Between(0, 2*pause)) {
			work(a)
		}
	})
}

func (y *tenancy) write(a *actor, t *erasable, tag string) error {
	w, hidden := y.world, t.hidden
	amount, copies := pick[int64](w, -7, 3, 12), t.copies()
	anyKey := func(kind string) []byte {
		name := fmt.Sprint(kind, w.Rand.IntN(1000))
		if !y.varied { // or a good write could overwrite a bad one, which repairAll would then find kept
			name += tag
		}
		return t.key(name)
	}
	txn := client.Txn{Then: []client.Write{
		client.Put(anyKey("d"), t.Value), client.Put(anyKey("n"), t.Digits()),
		client.Add(t.key("sum"), amount), client.Add(copies[0], amount), client.Add(copies[1], amount),
	}}
	if y.varied {
		txn.Then = pick(w, txn.Then, txn.Then, txn.Then, txn.Then[:2], []client.Write{
			client.Add(t.key("sum"), trimAmount), client.Add(copies[0], trimAmount), client.Add(copies[1], trimAmount),
			client.DeleteSpan(client.Prefix(pick(w, y.tenants...).key("d"))),
		})
	}
	a.sending = nil
	result, err := a.client.WithTag(tag).Txn(context.Background(), txn)
	if y.checkNamed("a write", t, hidden, err); err == nil {
		y.times = append(y.times, result.At)
	}
	return err
}

func (y *tenancy) anyPlan() client.RewindPlan {
	if len(y.repairs) > 0 && y.world.OneIn(3) {
		return client.RewindPlan{Undo: recent(y.world, y.repairs)}
	}
	plan := client.RewindPlan{Spans: tenantKeys, To: y.anyTime()}
	if y.pinned && y.world.OneIn(2) {
		plan.To = y.times[0]
	}
	if !y.world.OneIn(3) {
		plan.OnlyTag, plan.NotCounters = "wrong", tenantKeys
	}
	return plan
}

func (y *tenancy) anyTime() client.Timestamp {
	return pick(y.world, y.times[max(0, len(y.times)-40):]...)
}

// newReason records that a job is asked for.
func (y *tenancy) newReason() string {
	reason := fmt.Sprint("tenants ", len(y.rewinds))
	y.rewinds = append(y.rewinds, &rewind{Rewind: check.Rewind{Call: check.Call{Name: reason}}})
	return reason
}

func (y *tenancy) rewind(a *actor, plan client.RewindPlan) (client.Rewind, error) {
	plan.Reason = y.newReason()
	ctx, cancel := a.context()
	defer cancel()
	job, err := a.client.Rewind(ctx, plan)
	if y.checkError("a rewind", err); err == nil {
		y.repairs = append(y.repairs, job.ID)
		y.counts["rewinds of tenants"]++
	}
	return job, err
}

func (y *tenancy) erase(a *actor, t *erasable) error {
	t.asked = true
	ctx, cancel := a.context()
	defer cancel()
	_, err := a.client.Erase(ctx, []client.Span{t.span()}, "tenant "+t.name)
	if y.checkError("an erasure", err); err == nil && !t.hidden {
		t.hidden = true
		y.counts["erasures hidden"]++
		y.askEveryNode(a, t)
	}
	return err
}

func (y *tenancy) eraseSoon(t *erasable) {
	y.eventually("an erasure", func() error { return y.erase(y.admin, t) })
}

// awaitPurged returns once every erasure is said to be, and searches the disks at that moment.
func (y *tenancy) awaitPurged() {
	y.within(3*patience, "the erasures to be purged", func() error {
		erasures, err := y.admin.client.Erasures(context.Background())
		if i := slices.IndexFunc(erasures, func(e client.Erasure) bool { return e.State != client.Purged }); i >= 0 {
			return fmt.Errorf("%+v", erasures[i])
		}
		for _, t := range y.tenants {
			if slices.ContainsFunc(erasures, func(e client.Erasure) bool { return t.isAmong(e.Spans) }) {
				y.searchDisks(t)
			}
		}
		return err
	})
}
