package drill

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/drill/dataset"
	"github.com/ebbkv/ebb/internal/drill/record"
	"github.com/ebbkv/ebb/internal/drill/team"
	"github.com/ebbkv/ebb/internal/drill/traffic"
	"github.com/ebbkv/ebb/internal/text"
)

// decide makes the record definite up to a timestamp that the store has already answered at or
// committed. It waits for the writes in flight, then learns which of unknown outcome happened.
func (d *drill) decide(ctx context.Context, upTo int64) error {
	for ended := d.record.Pending(); !ended(); {
		if err := traffic.Sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkWidth)
	for _, doubt := range d.record.Doubts(upTo) {
		group.Go(func() error {
			var shown []record.Version
			history := d.Client.History(ctx, d.data.Bytes(doubt.Key), client.HistoryOptions{})
			for v, err := range history.All() {
				if err != nil {
					return fmt.Errorf("learning an unknown outcome: %w", err)
				}
				if int64(v.At) <= doubt.Since {
					break
				}
				shown = append(shown, d.observe(doubt.Key, v))
			}
			d.record.Settle(doubt, int64(history.At()), shown)
			return nil
		})
	}
	return group.Wait()
}

func (d *drill) observe(k dataset.Key, v client.Version) record.Version {
	return d.record.Observe(k, v.Exists, v.Value, int64(v.At), v.Tag)
}

// audit judges a long answer about a timestamp, of which each worker has received a part, and returns its digest.
func (d *drill) audit(ctx context.Context, name string, at int64, answer *record.Answer, received func(dataset.Key) bool, want record.Expected) (record.Digest, error) {
	parts, err := team.Exchange(ctx, d.team, answer.Digests)
	if err == nil {
		err = d.decide(ctx, at)
	}
	if err != nil {
		return record.Digest{}, err
	}
	var mine, whole record.Digest
	for _, part := range parts {
		mine.Add(part[d.Worker])
		for _, digest := range part {
			whole.Add(digest)
		}
	}
	d.record.Audit(name, want, answer, received, mine)
	return whole, nil
}

// auditRows has each worker read its own part of some keys, and judges all the rows.
func (d *drill) auditRows(ctx context.Context, name string, part []dataset.Interval, in func(dataset.Key) bool, options client.ScanOptions) (record.Digest, error) {
	var spans []client.Span
	for _, i := range part {
		spans = append(spans, d.span(i))
	}
	answer := d.record.NewAnswer()
	if len(part) > 0 {
		if _, err := d.store.scan(ctx, spans, options, func(row traffic.Row) { d.checked.Take(answer, row) }); err != nil {
			return record.Digest{}, fmt.Errorf("%s: %w", name, err)
		}
	}
	received := func(k dataset.Key) bool { return dataset.Among(part, k) }
	return d.audit(ctx, name, int64(options.At), answer, received, d.record.Rows(in, int64(options.At)))
}

// verify checks that a rewind was atomic and exact: every row just before it and at it, and its own
// account of what it changed, left alone and discarded.
func (d *drill) verify(ctx context.Context, done rewound) (record.Effect, error) {
	defer d.Progress(func() string { return fmt.Sprintf("verifying rewind %d", done.ID) })()
	part := dataset.Share(d.data.Damage(), d.Worker, d.Workers)
	var rows record.Digest
	var err error
	for _, at := range []int64{done.At - 1, done.At} {
		name := fmt.Sprintf("the scan as of %d, for rewind %d at %d", at, done.ID, done.At)
		if rows, err = d.auditRows(ctx, name, part, d.data.Damaged, client.ScanOptions{At: client.Timestamp(at)}); err != nil {
			return record.Effect{}, err
		}
	}
	answer := d.record.NewAnswer()
	if d.team.Leads() {
		if err := d.listChanges(ctx, done.ID, answer); err != nil {
			return record.Effect{}, fmt.Errorf("listing the changes of rewind %d: %w", done.ID, err)
		}
	}
	received := func(dataset.Key) bool { return d.team.Leads() }
	if _, err := d.audit(ctx, fmt.Sprintf("the changes of rewind %d", done.ID), done.At, answer, received, d.record.Changes(done.Rewind)); err != nil {
		return record.Effect{}, err
	}
	effect, err := d.effect(ctx, done.Rewind)
	d.tell("Compared %s with the record, and Ebb's list of %s, %s and %s.", text.Count(rows.Count, "row"),
		text.Count(effect.Changed, "change"), text.Count(effect.Conflicts, "conflict"), text.Count(effect.GoodDiscarded, "discarded good write"))
	return effect, err
}

func (d *drill) listChanges(ctx context.Context, id uint64, answer *record.Answer) error {
	for c, err := range d.Client.RewindChanges(ctx, id, client.ChangeOptions{Discarded: true}).All() {
		if err != nil {
			return err
		}
		k, ok := d.data.Parse(c.Key)
		if !ok {
			d.record.Check(false, "rewind %d lists %q, which was never written", id, c.Key)
			continue
		}
		kind := record.Replaced
		if c.Conflict {
			kind = record.Conflict
		}
		answer.Add(record.Fact{Key: k, Kind: kind, Version: d.observe(k, c.Before)})
		answer.Add(record.Fact{Key: k, Kind: record.Restored, Version: record.Version{Write: d.observe(k, c.After).Write}})
		for _, v := range c.Discarded {
			answer.Add(record.Fact{Key: k, Kind: record.Discarded, Version: d.observe(k, v)})
		}
	}
	return nil
}

// effect returns what a rewind does, by the records of all workers.
func (d *drill) effect(ctx context.Context, w record.Rewind) (record.Effect, error) {
	effects, err := team.Exchange(ctx, d.team, d.record.Effect(w))
	var sum record.Effect
	for _, e := range effects {
		sum.Add(e)
	}
	return sum, err
}
