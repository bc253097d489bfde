package traffic

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// attemptTimeout bounds one try of a call between rounds.
const attemptTimeout = 5 * time.Second

// insist calls f until it succeeds, fails in a way that waiting cannot mend, or ctx ends.
func insist(ctx context.Context, what string, f func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := f(attempt)
		cancel()
		if err == nil {
			return nil
		}
		if o := outcome(err); ctx.Err() != nil || o != record.Failed && o != record.Unknown && o != record.Frozen {
			return fmt.Errorf("%s: %w", what, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// insistOn records each try of an operation, and returns the one that succeeded.
func (w *worker) insistOn(ctx context.Context, next func() *record.Op, send sender) (op *record.Op, err error) {
	err = insist(ctx, "demanding progress", func(context.Context) error {
		op = next()
		if err := w.callWithin(attemptTimeout, op, send); err != nil {
			return fmt.Errorf("%s %d: %w", op.Kind, op.ID, err)
		}
		return nil
	})
	return op, err
}

// Divide splits the space at these keys.
func (t *Traffic) Divide(ctx context.Context, keys [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, t.Patience)
	defer cancel()
	for _, key := range keys {
		if err := insist(ctx, "splitting", func(ctx context.Context) error { return t.admin().Split(ctx, key) }); err != nil {
			return err
		}
	}
	return nil
}

// prepare readies the first round.
func (t *Traffic) prepare(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, t.Patience)
	defer cancel()
	t.round = &record.Round{}
	if err := t.learnName(ctx); err != nil {
		return err
	}
	if err := t.hireUsers(ctx); err != nil {
		return err
	}
	if err := insist(ctx, "reading the retention", func(ctx context.Context) error {
		policy, err := t.admin().Policy(ctx)
		t.round.Retention = policy.Retention
		return err
	}); err != nil {
		return err
	}
	if err := t.pinEnd(ctx); err != nil {
		return err
	}
	t.round.Start = t.round.End
	t.moments, t.seen = []moment{{at: t.round.End}}, t.round.End
	if err := insist(ctx, "checking that the keys are new", func(ctx context.Context) error {
		n, _, err := t.admin().Count(ctx, t.accounted(), timestamp(t.round.End))
		if n > 0 {
			return fmt.Errorf("there are already %d keys under %q", n, t.Space.Prefix)
		}
		return err
	}); err != nil {
		return err
	}
	return t.nextRound(ctx)
}

// learnName finds out who the administrator is, from a write.
func (t *Traffic) learnName(ctx context.Context) error {
	key := []byte(t.Space.Prefix + "who")
	return insist(ctx, "making a first write", func(ctx context.Context) error {
		if _, err := t.admin().Put(ctx, key, nil); err != nil {
			return err
		}
		v, err := t.admin().Get(ctx, key)
		t.adminName = v.User
		return err
	})
}

// Finish stops the traffic, demands that every range serves again, and returns the round with its
// evidence. After an error the round holds the calls alone.
func (t *Traffic) Finish(ctx context.Context) (*record.Round, error) {
	t.stop()
	t.running.Wait()
	ctx, cancel := context.WithTimeout(ctx, t.Patience)
	defer cancel()
	round := t.round
	var err error
	for _, step := range []func(context.Context) error{t.useEveryGroup, t.awaitRewinds, t.pinEnd, t.readReplicas, t.readHistories, t.readFeed, t.readReceipts, t.readJobs} {
		if err == nil {
			err = step(ctx)
		}
	}
	for _, w := range t.workers {
		round.Ops, w.ops = append(round.Ops, w.ops...), nil
	}
	t.mu.Lock()
	round.Pulses, t.pulses = t.pulses, nil
	t.mu.Unlock()
	if err != nil {
		return round, err
	}
	return round, t.nextRound(ctx)
}

// share has some workers do so many tasks between them.
func share(workers []*worker, tasks int, do func(w *worker, task int) error) error {
	var all errgroup.Group
	for i, w := range workers {
		all.Go(func() (err error) {
			for task := i; task < tasks && err == nil; task += len(workers) {
				err = do(w, task)
			}
			return err
		})
	}
	return all.Wait()
}

// Serve demands, amid a round's traffic, that every group takes a read and a transaction, and all of them a scan and a rewind.
func (t *Traffic) Serve(ctx context.Context) error {
	w, all := t.inspectors[0], t.Space.All()
	err := t.useEveryGroup(ctx)
	if err == nil {
		_, err = w.insistOn(ctx, func() *record.Op {
			op := w.newOp(record.Scan, all)
			op.AsOf = record.AsOfNow
			return op
		}, w.native.read)
	}
	if err == nil {
		_, err = w.insistOn(ctx, func() *record.Op {
			op := w.newOp(record.Rewind, all)
			op.Since = w.latest()
			return op
		}, func(_ context.Context, op *record.Op) error {
			return w.native.rewind(ctx, op) // to give up on a job and start another would only queue them
		})
	}
	return err
}

func (t *Traffic) useEveryGroup(ctx context.Context) error {
	return share(t.inspectors, t.Space.Groups, func(w *worker, number int) error {
		group := record.GroupSpan(number)
		if _, err := w.insistOn(ctx, func() *record.Op { return w.newOp(record.Scan, group) }, w.door.read); err != nil {
			return err
		}
		_, err := w.insistOn(ctx, func() *record.Op {
			op := w.newTxn(group)
			for k := group.From; k < group.To; k++ {
				op.Then = append(op.Then, w.puts(op, true, []record.Span{record.One(k)})...)
			}
			return op
		}, w.door.txn)
		return err
	})
}

// awaitRewinds waits until the rewinds of the round have all ended, and notes their records.
func (t *Traffic) awaitRewinds(ctx context.Context) error {
	return insist(ctx, "waiting for rewinds to end", func(ctx context.Context) error {
		t.round.Jobs = nil
		for job, err := range t.admin().Rewinds(ctx) {
			switch {
			case err != nil:
				return err
			case job.ID <= t.lastJob:
				return nil
			case len(job.Spans) == 0 || !strings.HasPrefix(string(job.Spans[0].Start), t.Space.Prefix):
			case !job.Ended():
				return fmt.Errorf("%w: rewind %d is %v: %s", client.ErrUnavailable, job.ID, job.Phase, job.Detail)
			case job.Committed():
				t.round.Jobs = append(t.round.Jobs, record.Job{ID: job.ID, Reason: job.Reason, At: record.Timestamp(job.At), Counts: ask.Counts(job.Account)})
			default:
				t.round.Jobs = append(t.round.Jobs, record.Job{ID: job.ID, Reason: job.Reason, Failed: job.Phase == client.Failed})
			}
		}
		return nil
	})
}

// readJobs lists the rewinds once more, now that End is closed. One that began late belongs to the next round.
func (t *Traffic) readJobs(ctx context.Context) error {
	if err := t.awaitRewinds(ctx); err != nil {
		return err
	}
	for _, job := range slices.Backward(t.round.Jobs) {
		if job.At > t.round.End {
			break
		}
		t.lastJob = job.ID
	}
	t.round.Jobs = slices.DeleteFunc(t.round.Jobs, func(job record.Job) bool { return job.At > t.round.End || job.At != 0 && job.At <= t.round.Start })
	return nil
}

// accounted returns the spans of all that the test writes.
func (t *Traffic) accounted() []client.Span {
	return append(t.Space.receipts(0), t.Space.span(t.Space.All()))
}

// pinEnd ends the round at a timestamp that covers every answer, and holds it for the audit.
func (t *Traffic) pinEnd(ctx context.Context) error {
	for _, w := range t.workers {
		for _, op := range w.ops {
			if op.Outcome == record.OK {
				t.round.End = max(t.round.End, op.At)
			}
		}
	}
	return insist(ctx, "pinning the end of the round", func(ctx context.Context) error {
		now, err := t.admin().Now(ctx)
		if err != nil {
			return err
		}
		t.round.End = max(t.round.End, record.Timestamp(now))
		_, err = t.admin().Pin(ctx, fmt.Sprint(t.Space.Prefix, "audit-", t.round.Number), t.accounted(), timestamp(t.round.End), 0)
		if errors.Is(err, client.ErrTooOld) {
			return client.ErrUnavailable // a fault held the pin up for longer than the retention
		}
		return err
	})
}

// readReplicas has every replica answer for the end of the round, and for its start where that is pinned.
func (t *Traffic) readReplicas(ctx context.Context) error {
	return share(t.inspectors, 6, func(w *worker, task int) error {
		_, err := w.insistOn(ctx, func() *record.Op {
			op := w.newOp(record.Scan, t.Space.All())
			if op.AsOf, op.Replica, op.Pinned = t.round.End, 1+task%3, true; task >= 3 {
				op.AsOf, op.Spans = t.round.Start, []record.Span{t.Space.pinned()}
			}
			return op
		}, w.native.read)
		return err
	})
}

func (t *Traffic) readHistories(ctx context.Context) error {
	return share(t.inspectors, int(t.Space.pinned().To), func(w *worker, k int) error {
		op, err := w.insistOn(ctx, func() *record.Op {
			op := w.newOp(record.History, record.One(record.Key(k)))
			op.AsOf, op.Pinned = t.round.End, true
			return op
		}, w.native.history)
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, row := range op.Rows {
			if row.At > t.round.Start {
				t.round.Histories = append(t.round.Histories, row)
			}
		}
		return err
	})
}

func (t *Traffic) readReceipts(ctx context.Context) error {
	c, end := t.admin(), timestamp(t.round.End)
	return insist(ctx, "reading the receipts", func(ctx context.Context) error {
		rows, err := c.Scan(ctx, t.Space.receipts(t.firstIDs[0]), client.ScanOptions{At: end}).Collect()
		if err != nil {
			return err
		}
		t.round.Receipts = slices.DeleteFunc(convert(rows, rowVersion), func(v record.Version) bool { return v.At <= t.round.Start })
		all, _, err := c.Count(ctx, t.Space.receipts(0), end)
		t.round.AllReceipts = int(all)
		return err
	})
}

// nextRound moves the pin to where the next round starts, which lets the last one's history be collected.
func (t *Traffic) nextRound(ctx context.Context) error {
	last := t.round
	t.round = &record.Round{Number: last.Number + 1, Start: last.End, Retention: last.Retention, Admin: t.adminName}
	if t.RightClocks {
		t.round.Epoch = record.Timestamp(time.Now().Add(-t.Clock()).UnixMicro())
	}
	t.floor, t.firstIDs = last.Start, [2]int64{t.firstIDs[1], t.lastID.Load()}
	t.moments = slices.DeleteFunc(t.moments, func(m moment) bool { return m.at < t.floor })
	t.rewinds = slices.DeleteFunc(t.rewinds, func(op *record.Op) bool { return op.At <= t.floor })
	name := fmt.Sprint(t.Space.Prefix, "round-", t.round.Number)
	err := insist(ctx, "moving the pin", func(ctx context.Context) error {
		if _, err := t.admin().Pin(ctx, name, t.Space.spans(t.Space.pinned()), timestamp(last.End), 0); err != nil {
			return err
		}
		return t.releasePins(ctx, func(pin string) bool { return pin != name && !strings.HasPrefix(pin, t.Space.items()) })
	})
	if err != nil {
		return err
	}
	return t.revoke(ctx)
}

// releasePins releases some of the test's pins.
func (t *Traffic) releasePins(ctx context.Context, chosen func(name string) bool) error {
	policy, err := t.admin().Policy(ctx)
	for _, pin := range policy.Pins {
		if strings.HasPrefix(pin.Name, t.Space.Prefix) && chosen(pin.Name) {
			if err := t.admin().Unpin(ctx, pin.Name); err != nil && !errors.Is(err, client.ErrNotFound) {
				return err
			}
		}
	}
	return err
}
