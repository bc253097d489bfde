package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
	"github.com/ebbkv/ebb/internal/harness/tier"
)

var (
	ledgerSpans = []client.Span{{Start: []byte("a"), End: []byte("m")}}
	memoSpans   = []client.Span{{Start: []byte("n"), End: []byte("q")}}
	// Some transactions draw a number from a counter, or stamp a notice. Repairs leave those: see fixes_left_test.go.
	counterSpans = []client.Span{client.Key([]byte("i0")), client.Prefix([]byte("c1/"))}
)

// office is a run in which clients keep the books of fixes_model_test.go, damage them and repair them.
type office struct {
	*cluster
	fixModel
	watching
	start client.Timestamp
	// serial makes each value new, and bits counts those that each amount has given out.
	serial int64
	bits   map[string]int
	// rewinds says that rewinds run too. started has the jobs that clients have heard of.
	rewinds bool
	started []client.Rewind
	// ended has, for each fix that a client has seen end, a timestamp from after that.
	ended map[string]client.Timestamp
}

// playOffice runs a script on the first books.
func playOffice(t *testing.T, seeds uint64, shapeOf func(*world.World) shape, script func(*office)) {
	t.Parallel()
	for seed := range share(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, opts := world.New(seed), Options{Seed: seed}
			if *showLog {
				opts.Log = os.Stdout
			}
			s := shapeOf(w)
			s.settings.Retention = time.Hour
			o := &office{cluster: newCluster(w, opts, s), bits: map[string]int{}, ended: map[string]client.Timestamp{}}
			if err := w.Run(o.driver, maxEvents, func() {
				o.open()
				script(o)
				o.shutDown()
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// must repeats a call of the administrator's until it succeeds.
func (o *office) must(what string, call func(context.Context, *client.Client) error) {
	o.eventually(what, func() error {
		ctx, cancel := o.admin.process.WithTimeout(context.Background(), 40*time.Second)
		defer cancel()
		return call(ctx, o.admin.client)
	})
}

func encodeSheet(s sheet) []byte {
	value, _ := json.Marshal(s)
	return value
}

func (o *office) open() {
	o.found()
	var writes []client.Write
	for _, key := range slices.Concat(lasting, memos) {
		writes = append(writes, client.Put([]byte(key), encodeSheet(sheet{})))
	}
	for _, key := range balances {
		writes = append(writes, client.Put([]byte(key), []byte("0")))
	}
	o.must("the first books", func(ctx context.Context, c *client.Client) (err error) {
		o.start, err = c.Batch(ctx, writes)
		return err
	})
}

// charge returns an intent that adds a new bit to an amount, unless that has none left.
func (o *office) charge(key string) (_ intent, ok bool) {
	o.bits[key]++
	return intent{"charge", key, 1 << (o.bits[key] - 1)}, o.bits[key] < 62
}

// mean draws what a transaction does to some documents that it has read, and returns its writes. It may only read the last.
func (o *office) mean(names []string, read []client.Version, clears bool) []client.Write {
	w, t, books := o.world, &meant{saw: map[string]*sheet{}}, map[string]sheet{}
	var charges []intent
	var writes []client.Write
	for n, key := range names {
		if t.saw[key] = nil; read[n].Exists {
			s, _ := sheetOf(read[n].Value) // the model finds any that is malformed
			books[key], t.saw[key] = s, &s
		}
		if n > 0 && n == len(names)-1 && w.OneIn(3) {
			continue
		}
		o.serial++
		i := intent{pick(w, "set F", "set G", "charge"), key, o.serial}
		if !read[n].Exists {
			i.verb = "create"
		} else if slices.Contains(passing, key) {
			i.verb = pick(w, "set F", "set G", "delete")
		} else if charge, ok := o.charge(key); ok {
			charge.on(books)
			charges = append(charges, charge)
		}
		if i.verb != "charge" {
			i.on(books)
			t.intents = append(t.intents, i)
		}
		if s, exists := books[key]; !exists {
			writes = append(writes, client.Delete([]byte(key)))
		} else if t.saw[key] == nil || s != *t.saw[key] {
			writes = append(writes, client.Put([]byte(key), encodeSheet(s)))
		}
	}
	if clears && !slices.ContainsFunc(names, func(key string) bool { return slices.Contains(passing, key) }) {
		t.intents, writes = append(t.intents, intent{verb: "clear"}), append(writes, client.DeleteSpan(client.Span{Start: []byte("g0"), End: []byte("g9")}))
	}
	if len(charges) == 0 || w.OneIn(3) {
		if add, ok := o.charge(pick(w, balances...)); ok {
			charges, writes = append(charges, add), append(writes, client.Add([]byte(add.key), add.number))
		}
	}
	if len(charges) == 0 {
		return nil
	}
	t.intents, o.meant = append(t.intents, charges...), append(o.meant, t)
	return writes
}

func (o *office) documents() []string {
	names := some(o.world, slices.Concat(lasting, passing), pick(o.world, 1, 1, 1, 2, 2, 3))
	o.world.Rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}

func (o *office) post(ctx context.Context, c *client.Client, tag string) error {
	names, draws := o.documents(), o.world.OneIn(5)
	_, err := c.WithTag(tag).Update(ctx, toBytes(names), func(read []client.Version) ([]client.Write, error) {
		writes := o.mean(names, read, o.world.OneIn(20))
		if draws && len(writes) > 0 {
			writes = append(writes, o.leftWrite(pick(o.world, leftInLedger...)))
		}
		return writes, nil
	})
	return err
}

func (o *office) editMemos(ctx context.Context, c *client.Client, tag string) error {
	names := some(o.world, memos, pick(o.world, 1, 1, 5))
	_, err := c.WithTag(tag).Update(ctx, toBytes(names), func(read []client.Version) (writes []client.Write, _ error) {
		for n, key := range names {
			s, _ := sheetOf(read[n].Value)
			if o.serial++; tag == "blank" || o.world.OneIn(4) {
				s.F = o.serial
			} else {
				s.G = o.serial
			}
			writes = append(writes, client.Put([]byte(key), encodeSheet(s)))
		}
		return writes, nil
	})
	return err
}

func (o *office) revertOf(tag string) client.FixPlan {
	return client.FixPlan{Spans: ledgerSpans, Leave: counterSpans, To: o.start, Filter: client.Filter{Tags: []string{tag}}, Revert: &client.Revert{Additive: []string{"Owed"}}, Reason: unrecorded}
}

func (o *office) revertOfMemos() client.FixPlan {
	return client.FixPlan{Spans: memoSpans, To: o.start, Filter: client.Filter{Tags: []string{"blank"}}, Revert: &client.Revert{Fields: []string{"F"}, Cut: true}, Reason: unrecorded}
}

func (o *office) raiseOfMemos() client.FixPlan {
	return client.FixPlan{Spans: memoSpans, Set: &client.Set{Assignments: []string{"Owed=value.Owed + 1"}}, Reason: unrecorded}
}

func (o *office) draft(ctx context.Context, c *client.Client) (client.FixPlan, error) {
	d := c.Fixes().Draft()
	for range 1 + o.world.Rand.IntN(4) {
		err := d.Transact(ctx, func(r *client.DraftReader) ([]client.Write, error) {
			if o.world.OneIn(4) {
				return o.mean(nil, nil, false), nil
			}
			names := o.documents()
			read, err := r.Get(toBytes(names)...)
			if err != nil {
				return nil, err
			}
			return o.mean(names, read, false), nil
		})
		if err != nil {
			return client.FixPlan{}, err
		}
	}
	return client.FixPlan{Draft: d, Reason: unrecorded}, nil
}

// fix starts a fix, perhaps after a preview and perhaps twice, and perhaps cancels it.
func (o *office) fix(ctx context.Context, c *client.Client, plan client.FixPlan) error {
	if o.world.OneIn(2) {
		preview, err := c.Fixes().Preview(ctx, plan)
		if err != nil {
			return err
		}
		defer preview.Close()
		plan = preview.Plan
		o.driver.Sleep(o.world.Spread(time.Millisecond, 300*time.Millisecond))
	}
	for range pick(o.world, 1, 1, 1, 2) {
		job, err := c.Fixes().Start(ctx, plan)
		if err != nil {
			return err
		}
		if o.started = append(o.started, job); o.world.OneIn(6) {
			o.driver.Sleep(o.world.Spread(time.Millisecond, 100*time.Millisecond))
			if job, err = c.CancelRewind(ctx, job.ID); err == nil && job.Ended() {
				o.ended[job.Tag()], err = c.Now(ctx)
			}
			return err
		}
	}
	return nil
}

// repair does one of the things that an operator might.
func (o *office) repair(ctx context.Context, c *client.Client) error {
	w, earlier := o.world, client.Rewind{}
	if len(o.started) > 0 {
		earlier = pick(w, o.started...)
	}
	ofLedger := earlier.ID != 0 && string(earlier.Spans[0].Start) < "m"
	start := func(plan client.RewindPlan) error {
		plan.Reason = unrecorded
		job, err := c.StartRewind(ctx, plan)
		if err == nil {
			o.started = append(o.started, job)
		}
		return err
	}
	switch choice := w.Rand.IntN(14); {
	case choice < 2:
		return o.fix(ctx, c, o.revertOfMemos())
	case choice < 3:
		return o.fix(ctx, c, o.raiseOfMemos())
	case choice < 5:
		plan, err := o.draft(ctx, c)
		if err != nil {
			return err
		}
		return o.fix(ctx, c, plan)
	case choice < 6:
		return c.Split(ctx, []byte(pick(w, slices.Concat(ledgerKeys, memos)...)))
	case choice < 7 && ofLedger && earlier.Fix != nil:
		return o.fix(ctx, c, o.revertOf(earlier.Tag()))
	case choice < 9 && o.rewinds && ofLedger:
		return start(client.RewindPlan{Undo: earlier.ID})
	case choice < 10 && o.rewinds:
		filter := client.Filter{Tags: []string{pick(w, "bad", "worse")}}
		return start(client.RewindPlan{Spans: ledgerSpans, Leave: counterSpans, To: o.start, Filter: filter, Dependents: pick(w, client.KeepDependents, client.UndoDependents)})
	case choice < 11 && o.rewinds && w.OneIn(2):
		return start(client.RewindPlan{Spans: ledgerSpans, Leave: counterSpans, To: max(o.start, client.Timestamp(o.witness.clock).Add(-w.Spread(time.Millisecond, time.Second)))})
	}
	return o.fix(ctx, c, o.revertOf(pick(w, "bad", "bad", "worse")))
}

// expected are the errors that faults, races and empty choices explain.
var expected = []error{
	client.ErrUnknownOutcome, client.ErrUnavailable, client.ErrDiskFull, client.ErrNotFound, client.ErrConflict, client.ErrErased, client.ErrRefused,
	context.DeadlineExceeded,
}

func (o *office) traffic(until time.Duration) *sched.Group {
	clients, w := sched.NewGroup(o.driver), o.world
	start := func(pause time.Duration, do func(context.Context, *client.Client) error) {
		a := o.newActor()
		clients.Go(func() {
			for o.world.Now() < until {
				ctx, cancel := a.process.WithTimeout(context.Background(), pick(w, 300*time.Millisecond, time.Second, 3*time.Second))
				err := do(ctx, a.client)
				if cancel(); err != nil && !slices.ContainsFunc(expected, func(kind error) bool { return errors.Is(err, kind) }) && !strings.Contains(err.Error(), "draft is empty") {
					o.fail("unexpected error", "%v", err)
				}
				a.process.Sleep(pick(w, w.Between(0, pause/20), w.Between(0, 4*pause)))
			}
		})
	}
	for range 2 {
		start(50*time.Millisecond, func(ctx context.Context, c *client.Client) error {
			return o.post(ctx, c, pick(w, "good", "good", "bad", "bad", "worse"))
		})
		start(250*time.Millisecond, o.repair)
	}
	start(20*time.Millisecond, func(ctx context.Context, c *client.Client) error {
		return o.editMemos(ctx, c, pick(w, "good", "good", "blank"))
	})
	start(20*time.Millisecond, o.writeLeft)
	o.watch(clients, until)
	return clients
}

// scan reads the books, as a preview would leave them unless that is nil.
func (o *office) scan(view *client.View, reverse bool) (books map[string]string) {
	o.must("a scan", func(ctx context.Context, c *client.Client) error {
		rows, err := c.Scan(ctx, officeSpans, client.ScanOptions{AfterRewind: view, Reverse: reverse}).Collect()
		books = map[string]string{}
		for _, row := range rows {
			books[string(row.Key)] = string(row.Value)
		}
		return err
	})
	return books
}

// fixCalmly previews a fix and runs it while nothing else writes. Its account, its view and its listings must all agree.
func (o *office) fixCalmly(plan client.FixPlan) (job client.Rewind) {
	var preview *client.FixPreview
	var view *client.View
	var changes []client.FixChange
	o.must("a preview", func(ctx context.Context, c *client.Client) (err error) {
		if preview, err = c.Fixes().Preview(ctx, plan); err != nil {
			return err
		} else if view, err = preview.View(ctx); err != nil {
			return err
		}
		changes, err = preview.Changes(ctx, client.FixChangeOptions{}).Collect()
		return err
	})
	defer preview.Close()
	listed, viewed := o.scan(nil, false), o.scan(view, o.world.OneIn(2))
	for _, change := range changes {
		if delete(listed, string(change.Key)); change.After.Exists {
			listed[string(change.Key)] = string(change.After.Value)
		}
	}
	preview.Plan.Token = client.NewToken()
	o.must("a fix", func(ctx context.Context, c *client.Client) (err error) {
		if job, err = c.Fixes().Run(ctx, preview.Plan); errors.Is(err, client.ErrNotFound) {
			job.Fix, err = new(client.FixRecord), nil
		}
		return err
	})
	if after := o.scan(nil, false); !maps.Equal(after, viewed) || !maps.Equal(after, listed) {
		o.fail("fix", "%s left %v, but its preview showed %v and listed %v", job.Tag(), after, viewed, listed)
	}
	if job.ID != 0 && describeChanges(o.listInPages(job.ID)) != describeChanges(changes) {
		o.fail("fix", "%s lists %s, and its preview listed %s", job.Tag(), describeChanges(o.listInPages(job.ID)), describeChanges(changes))
	}
	if preview.Account.LaterWriters = nil; fmt.Sprint(preview.Account) != fmt.Sprint(job.Fix.Account) {
		o.fail("fix", "%s has the account %+v, and its preview had %+v", job.Tag(), job.Fix.Account, preview.Account)
	}
	return job
}

func (o *office) history(key string) (versions []keyVersion) {
	o.must("a history", func(ctx context.Context, c *client.Client) error {
		found, err := c.History(ctx, []byte(key), client.HistoryOptions{}).Collect()
		versions = nil
		for _, v := range slices.Backward(found) {
			if v.At > o.start {
				versions = append(versions, keyVersion{key, v})
			}
		}
		return err
	})
	return versions
}

// judge heals the cluster, makes some last fixes, and checks the whole history.
func (o *office) judge() {
	o.settle()
	o.fixCalmly(o.revertOf("bad"))
	o.fixCalmly(o.revertOfMemos())
	o.fixCalmly(o.raiseOfMemos())
	o.jobs = map[string]client.Rewind{}
	o.must("the jobs", func(ctx context.Context, c *client.Client) error {
		for job, err := range c.Rewinds(ctx) {
			if err != nil {
				return err
			} else if o.jobs[job.Tag()] = job; job.Fix != nil && job.Phase == client.Failed {
				o.fail("fix", "%s failed: %s", job.Tag(), job.Detail)
			}
		}
		return nil
	})
	var all []keyVersion
	for _, key := range ledgerKeys {
		if key != o.erased {
			all = append(all, o.history(key)...)
		}
	}
	err := o.checkLedger(all)
	for _, key := range memos {
		versions := o.history(key)
		err, all = errors.Join(err, o.checkMemo(versions)), append(all, versions...)
	}
	for _, v := range all {
		if ended := o.ended[v.Tag]; ended != 0 && v.At > ended {
			err = errors.Join(err, fmt.Errorf("%s wrote %s after it had been seen to end", v.Tag, v.key))
		}
	}
	if err = errors.Join(err, o.checkAccounts(), o.checkWatched(all), o.checkLeft(), o.checkListings(all)); err != nil {
		o.fail("fix", "%v", err)
	}
	if t := o.missed("bad"); t != nil {
		o.fail("fix", "nothing holds %v, yet the last fix left it", t)
	}
}

func isFixing(r *pb.Request) bool {
	return r.GetFixWork() != nil || r.GetStage().GetFix() != nil || r.GetPrepare().GetLock().GetFence().GetPlan() != 0 || r.GetPage().GetFix().GetFenced()
}

// fixFaults are the usual ones, and as many that strike a node in the middle of a fix.
func fixFaults() []fault {
	ambush := func(harm func(*cluster, *machine) func()) func(*cluster, *machine) func() {
		return func(c *cluster, m *machine) func() {
			if from, to := c.await(500*time.Millisecond, isFixing); from != nil && to != nil {
				c.driver.Sleep(c.world.Spread(time.Microsecond, 8*(c.syncTime+c.weather.Latency)))
				m = pick(c.world, from, to)
			}
			return harm(c, m)
		}
	}
	usual := slices.DeleteFunc(slices.Clone(faults), func(f fault) bool { return f.name == "slow fences" }) // which rewinds every key
	return append(usual, fault{20, "crash in a fix", ambush((*cluster).powerOff)}, fault{10, "pause in a fix", ambush((*cluster).pause)},
		fault{10, "isolation in a fix", ambush((*cluster).isolate)})
}

// Reverts, computed fields and drafts run beside writes, reads, a feed, each other, cancellations and splits.
// In some runs there are also rewinds, undos, backups and an erasure.
func TestFixesInStorms(t *testing.T) {
	playOffice(t, *scriptSeeds*tier.Size[uint64](6, 12), randomShape, func(o *office) {
		w := o.world
		o.rewinds = o.opts.Seed%2 == 1
		o.declareLeft()
		backsUp, erasing := o.opts.Seed%3 == 1, sched.NewGroup(o.driver)
		if backsUp {
			o.commits = append(o.commits, int64(o.start))
			o.startBackups(client.BackupSchedule{Every: time.Second, FullEvery: time.Hour})
		}
		if o.opts.Seed%3 == 2 {
			o.erased = passing[0]
			erasing.Go(func() {
				o.driver.Sleep(w.Between(time.Second, 4*time.Second))
				_ = o.erase() // it is tried again below
			})
		}
		o.stormOver(o.traffic, fixFaults(), 6*time.Second, pick(w, 700*time.Millisecond, 3*time.Second))
		if erasing.Wait(); o.erased != "" {
			o.settle()
			o.eventually("the erasure", o.erase)
		}
		if o.judge(); backsUp {
			o.checkRestored()
		}
	})
}

func (o *office) erase() error {
	ctx, cancel := o.admin.context()
	defer cancel()
	_, err := o.admin.client.Erase(ctx, []client.Span{client.Key([]byte(o.erased))}, "asked for")
	return err
}
