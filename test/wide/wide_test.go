//go:build integration && linux

package wide

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

var (
	damaged       = flag.Int("damaged", 150_000, "how many invoices a bad deploy overwrites")
	damagedRanges = flag.Int("damaged-ranges", 200, "how many ranges they are in")
	callers       = flag.Int("callers", 320, "how many callers start one-key rewinds")
)

// tail is long enough for every request that a rewind held up to have ended.
const tail = time.Second

// BenchmarkWide repairs a deploy by its tag over all keys, and then rewinds every range, once calmly and once under faults.
func BenchmarkWide(b *testing.B) {
	r := newRig(b, *ranges)
	time.Sleep(8 * time.Second) // for the leaders to be evened out
	before, _ := r.usage()
	stop := r.profile("idle")
	time.Sleep(4 * time.Second)
	stop()
	after, peak := r.usage()
	r.report("idle-%-of-a-core-a-node", 100*(after-before).Seconds()/4/float64(*nodes))
	r.report("idle-MiB-a-node", peak)

	r.fill(r.db, r.ranges, 1, 3, "good")
	r.repair()
	r.rewindAll("plain", func() (mend func()) { return func() {} })
	r.rewindAll("plain-under-faults", r.killAndSplit)
	_, peak = r.usage()
	r.report("peak-MiB-a-node", peak)
}

// BenchmarkRepair is only the repair of BenchmarkWide.
func BenchmarkRepair(b *testing.B) {
	r := newRig(b, *ranges)
	r.fill(r.db, r.ranges, 1, 1, "good")
	r.repair()
}

func (r *rig) repair() {
	step, each := r.ranges / *damagedRanges, *damaged / *damagedRanges
	isDamaged := func(i int) bool { return i%step == 0 && i/step < *damagedRanges }
	r.fill(r.db, *damagedRanges, step, each, "good")
	t, good := r.startTraffic(), r.now()
	r.fill(r.db.WithTag("bad"), *damagedRanges, step, each, "bad")
	r.each(r.ranges, func(i int) error { // so that every range has been written since
		_, _, err := r.db.WithTag("good").Add(r.Context(), counter(i), 1)
		t.added[i].Add(1)
		return err
	})
	time.Sleep(2 * time.Second)
	t.stalls(isDamaged)
	time.Sleep(tail)
	r.report("calm-longest-ms", max(t.stalls(func(int) bool { return true })))

	// Each step is a command of its own, and so has a new client.
	plan := client.RewindPlan{Spans: everything, NotCounters: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"bad"}}}
	total := r.timed("activity-s", func() {
		activity, err := r.open().Activity(r.Context(), everything, client.ActivityOptions{From: good})
		r.must(err)
		for _, tag := range activity.Tags {
			if tag.Tag == "bad" && int(tag.Total) == each**damagedRanges {
				return
			}
		}
		r.Fatalf("the activity is %v", activity.Tags)
	})
	db := r.open()
	total += r.timed("preview-s", func() {
		preview, err := db.Preview(r.Context(), plan)
		if r.must(err); int(preview.Total.Keys()) != each**damagedRanges {
			r.Fatalf("the preview has %d keys", preview.Total.Keys())
		}
		plan = preview.Plan
		r.Cleanup(preview.Close)
	})
	job, took := r.rewind(db, t, "repair", plan, isDamaged)
	r.report("activity+preview+repair-s", total+took)
	undo, _ := r.rewind(db, t, "undo", client.RewindPlan{Undo: job.ID}, isDamaged)
	t.stop()
	r.showSteps()
	t.check()
	if want, bad := r.digest(good, false), r.digest(job.At-1, false); r.digest(job.At, false) != want || bad == want || r.digest(undo.At, false) != bad {
		r.Fatal("the repair or its undo left the wrong invoices")
	}
}

func (r *rig) rewind(db *client.Client, t *traffic, name string, plan client.RewindPlan, isDamaged func(int) bool) (job client.Rewind, took float64) {
	t.stalls(isDamaged)
	took = r.timed(name+"-s", func() {
		var err error
		job, err = db.Rewind(r.Context(), plan)
		r.must(err)
	})
	time.Sleep(tail)
	in, out := t.stalls(isDamaged)
	r.report(name+"-stall-in-damaged-ranges-ms", in)
	r.report(name+"-stall-elsewhere-ms", out)
	if len(job.Setbacks) > 0 {
		r.Logf("%s: %.200v", name, job.Setbacks[0].Why)
	}
	return job, took
}

// rewindAll overwrites a key in every range, and rewinds them all.
func (r *rig) rewindAll(name string, harm func() (mend func())) {
	t, good := r.startTraffic(), r.now()
	r.fill(r.db, r.ranges, 1, 1, name)
	time.Sleep(2 * time.Second)
	mend := harm()
	job, _ := r.rewind(r.db, t, name, client.RewindPlan{Spans: everything, To: good}, func(int) bool { return true })
	mend()
	t.stop()
	if want := r.digest(good, true); r.digest(job.At, true) != want || r.digest(job.At-1, true) == want {
		r.Fatal("the rewind left the wrong rows")
	}
}

// killAndSplit kills a node just after the rewind has begun, and splits ranges until it is mended.
func (r *rig) killAndSplit() (mend func()) {
	victim := rand.IntN(*nodes)
	var stopped atomic.Bool
	var work sync.WaitGroup
	work.Go(func() {
		time.Sleep(time.Duration(rand.IntN(50)) * time.Millisecond)
		r.cluster.Kill(victim)
	})
	for range 8 {
		work.Go(func() {
			for ; !stopped.Load(); time.Sleep(20 * time.Millisecond) {
				if err := r.db.Split(r.Context(), invoice(rand.IntN(r.ranges), 1)); err != nil {
					r.Error(err)
				}
			}
		})
	}
	return func() {
		stopped.Store(true)
		work.Wait()
		r.must(r.cluster.Restart(victim))
	}
}

// BenchmarkCallers has many callers each damage a key and rewind it, again and again, in a few ranges that transfers also use.
func BenchmarkCallers(b *testing.B) {
	const lasts = 10 * time.Second
	r := newRig(b, 8)
	transfers := func() (perSecond, longestMs float64) {
		n, began := 0, time.Now()
		for ; time.Since(began) < lasts/5; n++ {
			sent := time.Now()
			_, err := r.db.Batch(r.Context(), []client.Write{client.Add(counter(n%r.ranges), 1), client.Add(counter((n+1)%r.ranges), -1)})
			r.must(err)
			longestMs = max(longestMs, float64(time.Since(sent))/1e6)
		}
		return float64(n) / time.Since(began).Seconds(), longestMs
	}
	calm, _ := transfers()
	r.report("transfers/s-alone", calm)

	var done, failed atomic.Int64
	var work sync.WaitGroup
	var clients []*client.Client
	for range min(*callers, 32) {
		clients = append(clients, r.open())
	}
	began := time.Now()
	for i := range *callers {
		work.Go(func() {
			for n := 0; time.Since(began) < lasts; n++ {
				if err := r.damageAndRewind(clients[i%len(clients)], invoice(rand.IntN(r.ranges), i*10_000+n%10_000)); err == nil {
					done.Add(1)
				} else if failed.Add(1) == 1 {
					r.Log(err)
				}
			}
		})
	}
	defer r.profile("callers")()
	time.Sleep(lasts / 2)
	beside, longest := transfers()
	work.Wait()
	r.report("rewinds/s", float64(done.Load())/time.Since(began).Seconds())
	r.report("failed", float64(failed.Load()))
	r.report("transfers/s-beside", beside)
	r.report("longest-transfer-ms", longest)
}

func (r *rig) damageAndRewind(db *client.Client, key []byte) error {
	good, err := db.Put(r.Context(), key, []byte("good"))
	if err == nil {
		_, err = db.Put(r.Context(), key, []byte("bad"))
	}
	if err == nil {
		_, err = db.Rewind(r.Context(), client.RewindPlan{Spans: []client.Span{client.Key(key)}, To: good})
	}
	if err != nil {
		return err
	}
	v, err := db.Get(r.Context(), key)
	if err == nil && string(v.Value) != "good" {
		err = fmt.Errorf("%s is %q after its rewind", key, v.Value)
		r.Error(err)
	}
	return err
}

// BenchmarkQueue has eight callers each damage the same keys under a tag of its own, and repair that, again and again.
func BenchmarkQueue(b *testing.B) {
	const callers, rounds, keys = 8, 25, 30
	r := newRig(b, keys)
	before, _ := r.usage()
	took := r.timed("queue-s", func() {
		r.each(callers, func(caller int) error {
			for round := range rounds {
				tag, writes := fmt.Sprint("bad/", caller, "/", round), make([]client.Write, keys)
				for i := range writes {
					writes[i] = client.Add(counter(i), 1)
				}
				at, err := r.db.WithTag(tag).Batch(r.Context(), writes)
				if err == nil {
					_, err = r.db.Rewind(r.Context(), client.RewindPlan{Spans: everything, To: at - 1, Filter: client.Filter{Tags: []string{tag}}, NotCounters: everything})
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	})
	after, _ := r.usage()
	r.report("rewinds/s", callers*rounds/took)
	r.report("cpu-ms/rewind", float64((after-before).Milliseconds())/(callers*rounds))
}
