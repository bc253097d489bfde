//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func init() {
	scenarios = append(scenarios, scenario{name: "deleted", about: "a queue's ends after 10 million deletes, and after a restart", run: (*trial).deleted, ebbOnly: true})
}

// queue has the items from head up to tail. With reverse, their keys descend, and it is read backwards.
type queue struct {
	*client.Client
	prefix     string
	reverse    bool
	salt       uint32
	head, tail int
}

const (
	queuePage  = 100
	queueBatch = 10_000
)

func (q *queue) key(item int) []byte {
	if q.reverse {
		item = 999_999_999 - item
	}
	return fmt.Appendf(nil, "%s%09d", q.prefix, item)
}

func (q *queue) value(item int) []byte { return fmt.Appendf(nil, "job %d of %d", item, q.salt) }

// each writes to some items, in transactions of many.
func (q *queue) each(ctx context.Context, from, to int, write func(item int) client.Write) error {
	var g errgroup.Group
	g.SetLimit(4)
	for ; from < to; from += queueBatch {
		var writes []client.Write
		for item := from; item < min(from+queueBatch, to); item++ {
			writes = append(writes, write(item))
		}
		g.Go(func() error { return q.commit(ctx, writes...) })
	}
	return g.Wait()
}

func (q *queue) commit(ctx context.Context, writes ...client.Write) error {
	_, err := q.Txn(ctx, client.Txn{Then: writes})
	return err
}

func (q *queue) push(ctx context.Context, items int) error {
	q.tail += items
	return q.each(ctx, q.tail-items, q.tail, func(item int) client.Write { return client.Put(q.key(item), q.value(item)) })
}

func (q *queue) pop(ctx context.Context, items int) error {
	q.head += items
	return q.each(ctx, q.head-items, q.head, func(item int) client.Write { return client.Delete(q.key(item)) })
}

// trim deletes everything from the queue's beginning, as an expiry job does.
func (q *queue) trim(ctx context.Context, items int) error {
	span := client.Prefix([]byte(q.prefix))
	if q.head += items; q.reverse {
		span.Start = q.key(q.head - 1)
	} else {
		span.End = q.key(q.head)
	}
	return q.commit(ctx, client.DeleteSpan(span))
}

// peek reads and checks the first items, and returns the milliseconds that it took.
func (q *queue) peek(ctx context.Context) (float64, error) {
	start := time.Now()
	rows, err := q.Scan(ctx, []client.Span{client.Prefix([]byte(q.prefix))}, client.ScanOptions{Limit: queuePage, Reverse: q.reverse}).Collect()
	took := time.Since(start)
	if err == nil && len(rows) != queuePage {
		err = fmt.Errorf("wrong answer: %d rows", len(rows))
	}
	for i, row := range rows {
		if item := q.head + i; string(row.Key) != string(q.key(item)) || string(row.Value) != string(q.value(item)) {
			return 0, fmt.Errorf("wrong answer: %s holds %q where item %d should be", row.Key, row.Value, item)
		}
	}
	return 1000 * took.Seconds(), err
}

// deleted compares the first items of a queue that has had millions with those of one that has had none deleted.
func (t *trial) deleted(ctx context.Context) error {
	ebb, err := t.startBare(ctx, t.ebbOptions(t.dataDir()))
	if err != nil {
		return err
	}
	newQueue := func(prefix string, reverse bool) *queue {
		return &queue{Client: ebb.client, prefix: prefix, reverse: reverse, salt: rand.Uint32()}
	}
	deletes := t.scaled(10_000_000)
	long, fresh := newQueue("a/", false), newQueue("b/", false)
	longBack, freshBack := newQueue("d/", true), newQueue("c/", true)
	err = errors.Join(fresh.push(ctx, queuePage), freshBack.push(ctx, queuePage), long.push(ctx, deletes+20*queueBatch), long.pop(ctx, deletes),
		longBack.push(ctx, deletes/10+queuePage), longBack.pop(ctx, deletes/10))
	if err != nil {
		return err
	}
	compare := func(when string) error {
		return errors.Join(t.quiet(ctx), t.compareQueues(ctx, when, long, fresh), t.compareQueues(ctx, when+", a tenth as many in reverse", longBack, freshBack))
	}
	if err := compare("after the deletes"); err != nil {
		return err
	}
	for node := range nodes {
		ebb.Kill(node)
	}
	for node := range nodes {
		err = errors.Join(err, ebb.Restart(node))
	}
	if err := errors.Join(err, await(ctx, ebb.healthy), compare("after a crash of all nodes")); err != nil {
		return err
	}
	var trims []float64
	for range 9 {
		start := time.Now()
		if err := long.trim(ctx, queueBatch); err != nil {
			return fmt.Errorf("deleting a span: %w", err)
		}
		trims = append(trims, 1000*time.Since(start).Seconds())
	}
	t.report("Queue: a span delete of 10,000 items behind the deleted ones, ms", median(trims))
	_, err = long.peek(ctx)
	return err
}

func (t *trial) compareQueues(ctx context.Context, when string, long, fresh *queue) error {
	// Ranges never merge, so a reader crosses those that the queue has emptied. The fresh one gets as many.
	empty := 0
	for r, err := range long.Ranges(ctx, client.Prefix([]byte(long.prefix))) {
		if err == nil && !long.reverse && !r.Span.Contains(long.key(long.head)) && string(r.Span.Start) < string(long.key(long.head)) {
			empty++
			err = fresh.Split(ctx, fmt.Appendf(nil, "%s!%d", fresh.prefix, empty))
		}
		if err != nil {
			return err
		}
	}
	log.Printf("    %d empty ranges come first", empty)
	var withDeletes, without []float64
	for begin := time.Now(); len(without) < 3 || time.Since(begin) < t.step/3; {
		b, freshErr := fresh.peek(ctx)
		a, err := long.peek(ctx)
		if err := errors.Join(freshErr, err); err != nil {
			return err
		}
		withDeletes, without = append(withDeletes, a), append(without, b)
	}
	what := "Queue's first 100 items " + when + ": "
	t.report(what+"the first read, ms", withDeletes[0])
	t.report(what+"the first read with no deletes, ms", without[0])
	t.report(what+"median, ms", median(withDeletes))
	t.report(what+"÷ one with no deletes, behind as many empty ranges", median(withDeletes)/median(without))
	return nil
}

// startBare starts Ebb with no data, for a scenario that checks its own.
func (t *trial) startBare(ctx context.Context, options devcluster.Options) (c *ebbCluster, err error) {
	c = &ebbCluster{}
	if c.Cluster, err = devcluster.Start(ctx, options); err != nil {
		return nil, err
	}
	t.cluster = c
	c.client, err = client.Open(client.Options{Endpoints: c.Endpoints()})
	return c, err
}
