//go:build integration && long

package limits

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// pair is a request that is at two limits at once.
type pair struct {
	name string
	// ranges is how many the callers' keys are spread over, if not one.
	ranges int
	// past says that the two together pass a third limit, so that it must be refused.
	past bool
	try  func(c caller) error
}

// caller has keys of its own, in the ranges that all share.
type caller struct {
	*rig
	id, ranges int
}

// key returns the caller's ith key, of size bytes, which do not compress.
func (c caller) key(i, size int) []byte {
	name := fmt.Sprintf("%s%08d", c.prefix(i%c.ranges), i)
	return append([]byte(name), valueOf(name, 0, max(size-len(name), 8))...)
}

func (c caller) prefix(part int) string { return fmt.Sprintf("r%03d/%d/", part, c.id) }

// home is a key in a range that has none of the others.
func (c caller) home() []byte { return fmt.Appendf(nil, "home/%d", c.id) }

func (c caller) own() []client.Span {
	return many(c.ranges, func(i int) client.Span { return client.Prefix([]byte(c.prefix(i))) })
}

func (c caller) puts(count, keySize, valueSize int) []client.Write {
	return many(count, func(i int) client.Write { return client.Put(c.key(i, keySize), valueOf("", uint64(i), valueSize)) })
}

func (c caller) keys(count, size int) [][]byte {
	return many(count, func(i int) []byte { return c.key(i, size) })
}

// spans returns some that are not single keys.
func (c caller) spans(count, keySize int) []client.Span {
	return many(count, func(i int) client.Span { return client.Prefix(c.key(i, keySize)) })
}

func many[T any](count int, one func(i int) T) []T {
	all := make([]T, count)
	for i := range all {
		all[i] = one(i)
	}
	return all
}

func (c caller) txn(t client.Txn) error {
	t.Tag = strings.Repeat("t", keys.MaxTag)
	_, err := c.Txn(c.Context(), t)
	return err
}

// fill writes keys a few MiB at a time, and returns a timestamp from before.
func (c caller) fill(count, keySize, valueSize int) client.Timestamp {
	before, err := c.Put(c.Context(), c.home(), nil)
	for i := 0; i < count && err == nil; {
		var writes []client.Write
		for ; i < count && len(writes) < keys.MaxTxnOps && len(writes)*(keySize+valueSize) < mib; i++ {
			writes = append(writes, client.Put(c.key(i, keySize), valueOf("", uint64(i), valueSize)))
		}
		_, err = c.WithTag("bad").Txn(c.Context(), client.Txn{Then: writes})
	}
	if err != nil {
		c.Errorf("filling: %v", err)
	}
	return before
}

// left fails unless so many of the caller's keys exist.
func (c caller) left(want int, err error) error {
	if err != nil {
		return err
	}
	n, _, err := c.Count(c.Context(), c.own(), client.AsOfNow)
	if err == nil && n != uint64(want) {
		return fmt.Errorf("%d keys are left, not %d", n, want)
	}
	return err
}

func (c caller) repair(plan client.RewindPlan) error {
	p, err := c.Preview(c.Context(), plan)
	if err != nil {
		return err
	}
	defer p.Close()
	for _, err := range p.Changes(c.Context(), client.ChangeOptions{Discarded: true}).All() {
		if err != nil {
			return err
		}
	}
	_, err = c.Rewind(c.Context(), p.Plan)
	return c.left(0, err)
}

const (
	short = 24
	// longKeys of the longest fill a transaction, and so do its most operations with values of opBytes.
	longKeys = keys.MaxTxnBytes/keys.MaxKey - 1
	opBytes  = keys.MaxTxnBytes/keys.MaxTxnOps - short - 1
	spanKeys = 100_000
)

func putsOf(count, keySize, valueSize int) func(caller) error {
	return func(c caller) error {
		return c.left(count, c.txn(client.Txn{Then: append([]client.Write{client.Delete(c.home())}, c.puts(count, keySize, valueSize)...)}))
	}
}

var pairs = []pair{
	{name: "operations and bytes", try: func(c caller) error {
		return c.left(keys.MaxTxnOps, c.txn(client.Txn{Then: c.puts(keys.MaxTxnOps, short, opBytes)}))
	}},
	{name: "keys and bytes", try: func(c caller) error {
		return c.left(longKeys, c.txn(client.Txn{Then: c.puts(longKeys, keys.MaxKey-8, 8)}))
	}},
	{name: "keys and values", try: putsOf(3, keys.MaxKey, keys.MaxValue)},
	{name: "ranges and bytes", ranges: keys.MaxCurrentRanges, try: putsOf(keys.MaxTxnOps-1, short, opBytes)},
	{name: "operations and values", past: true, try: putsOf(5, short, keys.MaxValue)},
	{name: "conditions and keys", try: func(c caller) error {
		conditions := many(longKeys, func(i int) client.Condition { return client.Absent(c.key(i, keys.MaxKey)) })
		return c.txn(client.Txn{If: conditions, Then: []client.Write{client.Delete(c.home())}})
	}},
	{name: "conditions and operations", try: func(c caller) error {
		conditions := many(keys.MaxTxnOps, func(i int) client.Condition { return client.Absent(c.key(i, short)) })
		return c.left(keys.MaxTxnOps, c.txn(client.Txn{If: conditions, Then: c.puts(keys.MaxTxnOps, short, opBytes-short)}))
	}},
	{name: "conditions and values", try: func(c caller) error {
		c.fill(40, short, keys.MaxValue)
		return c.txn(client.Txn{If: many(40, func(i int) client.Condition { return client.Exists(c.key(i, short)) }), Then: []client.Write{client.Delete(c.key(0, short))}})
	}},
	{name: "deleted spans and keys", try: func(c caller) error {
		c.fill(longKeys/2, keys.MaxKey, 8)
		return c.left(0, c.txn(client.Txn{Then: many(longKeys/2, func(i int) client.Write { return client.DeleteSpan(client.Prefix(c.key(i, keys.MaxKey))) })}))
	}},
	{name: "keys in a deleted span and their bytes", try: func(c caller) error {
		if c.id > 0 { // one range can hold no more
			return nil
		}
		c.fill(spanKeys, keys.MaxKey, 8)
		return c.left(0, c.txn(client.Txn{Then: []client.Write{client.DeleteSpan(c.own()[0])}}))
	}},
	{name: "gets and keys", past: true, try: func(c caller) error {
		_, _, err := c.GetMany(c.Context(), c.keys(keys.MaxTxnOps, keys.MaxKey), client.Current)
		return err
	}},
	{name: "gets and bytes", try: func(c caller) error {
		c.fill(keys.MaxTxnOps, short, 4*kib)
		_, _, err := c.GetMany(c.Context(), c.keys(keys.MaxTxnOps, short), client.Current)
		return err
	}},
	{name: "gets of ranges and values", ranges: 32, try: func(c caller) error {
		c.fill(32, short, keys.MaxValue)
		_, _, err := c.GetMany(c.Context(), c.keys(32, short), client.Current)
		return err
	}},
	{name: "rewinds and values", ranges: 32, try: func(c caller) error {
		return c.repair(client.RewindPlan{Spans: c.own(), To: c.fill(32, short, keys.MaxValue), NotCounters: []client.Span{client.All()}, OnlyTag: "bad"})
	}},
	{name: "rewinds of spans and ranges", ranges: keys.MaxCurrentRanges, try: func(c caller) error {
		return c.repair(client.RewindPlan{Spans: c.spans(keys.MaxRewindSpans, short), To: c.fill(1000, short, 8), NotCounters: []client.Span{client.All()}, OnlyTag: "bad"})
	}},
	{name: "rewinds of spans and bytes", try: func(c caller) error {
		return c.repair(client.RewindPlan{Spans: c.spans(1200, keys.MaxKey), To: c.fill(1200, keys.MaxKey, 8), NotCounters: []client.Span{client.All()}, OnlyTag: "bad"})
	}},
	{name: "rewinds of spans and keys", past: true, try: func(c caller) error {
		return c.repair(client.RewindPlan{Spans: c.spans(keys.MaxRewindSpans/10, keys.MaxKey), To: c.fill(1, short, 8), NotCounters: []client.Span{client.All()}, OnlyTag: "bad"})
	}},
	{name: "pins of spans and keys", past: true, try: func(c caller) error {
		_, err := c.Pin(c.Context(), c.prefix(0), c.spans(keys.MaxRewindSpans/10, keys.MaxKey), c.fill(1, short, 8), 0)
		return err
	}},
	{name: "freezes and their bytes", try: func(c caller) (err error) {
		for i := 0; i < 64/callers && err == nil; i++ {
			_, err = c.Freeze(c.Context(), fmt.Sprint("f", c.id, "-", i), c.spans(31, keys.MaxKey), client.Filter{}, time.Hour)
		}
		return err
	}},
}

const callers = 3

const leastMemory = 256 * mib

// Each limit is sound alone. This tries their products on the smallest nodes, from several callers at once.
func TestLimitsInPairs(t *testing.T) {
	for _, p := range pairs {
		t.Run(p.name, func(t *testing.T) {
			r := p.start(t)
			p.run(r, callers)
			r.checkMemory(leastMemory)
		})
	}
}

// The peak depends on when the collector runs, so this has several rounds.
func TestLongKeysAcrossRangesStayWithinTheMemoryLimit(t *testing.T) {
	p := pair{try: putsOf(longKeys, keys.MaxKey-8, 8)}
	r := p.start(t)
	for range 10 {
		p.run(r, 8)
	}
	r.checkMemory(leastMemory)
}

func (p pair) start(t *testing.T) *rig {
	options := devcluster.Options{NodeArgs: withMemory(leastMemory)}
	for i := range max(p.ranges, 1) {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "r%03d", i))
	}
	r := newRig(t, options)
	patient, err := client.Open(client.Options{Endpoints: r.Endpoints(), Timeout: 2 * time.Minute})
	r.must(errors.Join(err, r.Close()))
	r.Client = patient
	return r
}

// run tries the pair from some callers at once, and waits until the cluster is healthy.
func (p pair) run(r *rig, callers int) {
	var calling sync.WaitGroup
	for id := range callers {
		calling.Go(func() {
			if err := p.try(caller{r, id, max(p.ranges, 1)}); p.past && !errors.Is(err, client.ErrLimit) || !p.past && err != nil {
				r.Errorf("caller %d was answered with %v", id, err)
			}
		})
	}
	calling.Wait()
	r.eventually(time.Minute, r.healthy)
}
