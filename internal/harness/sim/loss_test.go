//go:build integration

package sim

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// A loss destroys two or more nodes under traffic, and recovers the cluster while others are killed.
// The usual checker allows no lost write, so these runs have their own traffic, in which every key is written once. loss_check_test.go judges it.

var lossPrefixes = []string{"a/", "c/", "e/", "g/", "i/", "k/"}

type loss struct {
	*cluster
	over       bool
	sent       []*sentTxn
	scans      []pastScan
	recoveries []client.Recovery
}

// sentTxn adds 1 to each of some new keys, and may then be rewound.
type sentTxn struct {
	tag  string
	keys []string
	at   client.Timestamp
	err  error
	// rewinding says that its rewind was asked for. rewind is what was last heard of that.
	rewinding bool
	rewind    client.Rewind
}

// pastScan is an answer from before the recovery.
type pastScan struct {
	prefix string
	at     client.Timestamp
	rows   map[string]string
}

func TestLossOfMajorities(t *testing.T) {
	t.Parallel()
	for seed := range share(6 * *scriptSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, opts := world.New(seed), Options{Seed: seed}
			if *showLog {
				opts.Log = os.Stdout
			}
			s := randomShape(w)
			s.nodes, s.splitKeys, s.settings.Retention = pick(w, 3, 4, 5, 6, 7, 8), lossPrefixes[1:], time.Hour
			c := newCluster(w, opts, s)
			if err := w.Run(c.driver, maxEvents, func() {
				c.found()
				(&loss{cluster: c}).play()
				c.shutDown()
			}); err != nil {
				t.Fatal(err)
			}
			for _, what := range lossCounts {
				t.Log(what, c.counts[what])
			}
		})
	}
}

func (l *loss) play() {
	w, clients := l.world, sched.NewGroup(l.driver)
	l.network.Watch = func(from, to string, message any) {
		if l.ambush != nil {
			l.ambush(from, to, message)
		}
	}
	opts := client.RecoverOptions{AllowEmpty: true}
	if l.vault = new(vault); w.OneIn(2) {
		l.startBackups(client.BackupSchedule{Every: time.Second})
		opts = client.RecoverOptions{Backup: backupURL}
	}
	for _, work := range []func(*actor){l.addSome, l.addSome, l.addSome, l.addAndRewind, l.scanAndSplit} {
		a := l.newActor()
		a.timeout = pick(w, time.Second, 30*time.Second) // which outlasts the recovery
		clients.Go(func() {
			for ; !l.over; l.driver.Sleep(w.Spread(5*time.Millisecond, 200*time.Millisecond)) {
				work(a)
			}
		})
	}
	l.driver.Sleep(time.Second)
	victims, rest := l.destroySome()
	for _, m := range victims {
		opts.Lost = append(opts.Lost, m.id)
	}
	l.recoverUnderKills(opts, rest)
	for _, m := range victims {
		l.start(m)
	}
	l.driver.Sleep(2 * time.Second)
	l.over = true
	clients.Wait()
	l.requireHealth(victims, rest)
	l.judge()
	l.awaitRecoveryLogged()
	if opts.Backup != "" {
		l.backUp()
	}
}

func (l *loss) send(a *actor, prefixes []string) *sentTxn {
	t := &sentTxn{tag: fmt.Sprint("t", len(l.sent))}
	txn := client.Txn{Tag: t.tag}
	for _, prefix := range prefixes {
		t.keys, txn.Then = append(t.keys, prefix+t.tag), append(txn.Then, client.Add([]byte(prefix+t.tag), 1))
	}
	l.sent = append(l.sent, t)
	ctx, cancel := a.context()
	defer cancel()
	result, err := a.client.Txn(ctx, txn)
	t.at, t.err = result.At, err
	return t
}

func (l *loss) addSome(a *actor) { l.send(a, some(l.world, lossPrefixes, 1+l.world.Rand.IntN(3))) }

func (l *loss) addAndRewind(a *actor) {
	t := l.send(a, lossPrefixes)
	if t.err != nil {
		return
	}
	plan := client.RewindPlan{To: t.at - 1}
	for _, key := range t.keys {
		plan.Spans = append(plan.Spans, client.Key([]byte(key)))
	}
	if tag := pick(l.world, "", t.tag); tag != "" {
		plan.OnlyTag, plan.NotCounters = tag, plan.Spans
	}
	ctx, cancel := a.context()
	defer cancel()
	t.rewinding = true
	if t.rewind, _ = a.client.StartRewind(ctx, plan); t.rewind.ID != 0 {
		if done, err := a.client.WaitRewind(ctx, t.rewind.ID, nil); err == nil {
			t.rewind = done
		}
	}
}

func (l *loss) scanAndSplit(a *actor) {
	prefix := pick(l.world, lossPrefixes...)
	if l.world.OneIn(20) {
		_ = a.split(fmt.Sprint(prefix, "t", l.world.Rand.IntN(10))) // it may fail, like any call here
	}
	if n := len(l.sent); n > 0 && l.recoveries == nil {
		if at := pick(l.world, l.sent[max(0, n-8):]...).at; at != 0 {
			if rows, err := a.rowsOf(prefix, at); err == nil {
				l.scans = append(l.scans, pastScan{prefix, at, rows})
			}
		}
	}
}

func (a *actor) rowsOf(prefix string, at client.Timestamp) (map[string]string, error) {
	ctx, cancel := a.process.WithTimeout(context.Background(), 3*time.Second)
	defer cancel()
	rows := map[string]string{}
	for row, err := range a.client.Scan(ctx, []client.Span{client.Prefix([]byte(prefix))}, client.ScanOptions{At: at}).All() {
		if err != nil {
			return nil, err
		}
		rows[string(row.Key)] = string(row.Value)
	}
	return rows, nil
}

// destroySome cuts the power of a range's majority and perhaps others, at once or in turn. One of the rest may have fallen behind.
func (l *loss) destroySome() (victims, rest []*machine) {
	w := l.world
	three := l.votersOf(pick(w, lossPrefixes...))
	for _, m := range l.machines {
		if m == three[0] || m == three[1] || len(victims) < l.nodes-3 && w.OneIn(4) {
			victims = append(victims, m)
		} else {
			rest = append(rest, m)
		}
	}
	if w.OneIn(2) {
		defer l.isolate(three[2])()
		l.driver.Sleep(w.Spread(10*time.Millisecond, 4*time.Second))
	}
	if w.OneIn(2) {
		l.await(time.Second, func(req *pb.Request) bool { return req.GetResolve() != nil })
		l.driver.Sleep(w.Between(0, 2*l.weather.Latency))
	}
	apart := pick(w, 0, 0, 10*time.Millisecond, time.Second)
	for _, m := range victims {
		l.crash(m)
		l.driver.Sleep(w.Between(0, apart))
	}
	return victims, rest
}

// recoverUnderKills repeats the command until it succeeds, and trusts the nodes that wait for the lost ones.
func (l *loss) recoverUnderKills(opts client.RecoverOptions, rest []*machine) {
	w, beside, done := l.world, sched.NewGroup(l.driver), false
	l.driver.Sleep(w.Spread(time.Millisecond, 5*time.Second))
	beside.Go(func() {
		for range w.Rand.IntN(3) {
			from, to := l.await(5*time.Second, func(req *pb.Request) bool { return req.GetRecoveryStep().GetTicket() != 0 && w.OneIn(3) })
			l.driver.Sleep(w.Spread(100*time.Microsecond, 500*time.Millisecond))
			if m := pick(w, from, to, pick(w, rest...)); m != nil {
				start := pick(w, l.kill, l.powerOff)(m)
				l.driver.Sleep(w.Spread(time.Millisecond, time.Second))
				start()
			}
		}
	})
	beside.Go(func() {
		for ; !done; l.driver.Sleep(time.Second) {
			l.trustBeside(opts.Lost, rest)
		}
	})
	l.within(3*time.Minute, "the recovery", func() error {
		ctx, cancel := l.admin.process.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		_, err := l.admin.client.Recover(ctx, opts)
		return err
	})
	done = true
	beside.Wait()
	l.eventually("the recoveries", func() (err error) {
		l.trustBeside(opts.Lost, rest)
		l.recoveries, err = l.admin.client.Recoveries(context.Background())
		return err
	})
}

func (l *loss) trustBeside(lost []uint32, rest []*machine) {
	for _, m := range rest {
		l.trust(m, func(node uint32) bool { return slices.Contains(lost, node) })
	}
}

// requireHealth adds nodes if too few are left, and demands a status without problems.
func (l *loss) requireHealth(victims, rest []*machine) {
	var lost []uint32
	for _, m := range victims {
		lost = append(lost, m.id)
	}
	for range 3 - len(rest) {
		l.start(l.addMachine())
	}
	l.eventually("health", func() error {
		l.trustBeside(lost, rest)
		c, ctx := l.admin.client, context.Background()
		if err := errors.Join(c.ConfirmUsers(ctx), c.ConfirmBackups(ctx), c.ConfirmChecks(ctx)); err != nil {
			return err
		}
		status, err := l.admin.client.Status(context.Background())
		if len(status.Problems) > 0 {
			return errors.Join(err, fmt.Errorf("status has %v", status.Problems))
		}
		return errors.Join(err, l.send(l.admin, lossPrefixes).err)
	})
}
