package drill

import (
	"context"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// decide makes the record of some keys definite up to a timestamp that the store has already
// answered at or committed. It waits for the writes in flight, then learns which of unknown outcome happened.
func (d *drill) decide(ctx context.Context, in func(dataset.Key) bool, upTo int64) error {
	for ended := d.record.Pending(in); !ended(); {
		if err := traffic.Sleep(ctx, 5*time.Millisecond); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(bulkWidth)
	for _, ambiguous := range d.record.AmbiguousKeys(in, upTo) {
		group.Go(func() error {
			var shown []record.Version
			history := d.Client.History(ctx, d.data.Bytes(ambiguous.Key), client.HistoryOptions{})
			for v, err := range history.All() {
				if err != nil {
					return fmt.Errorf("learning an unknown outcome: %w", err)
				}
				if int64(v.At) <= ambiguous.Since {
					break
				}
				shown = append(shown, d.observe(ambiguous.Key, v))
			}
			d.record.Settle(ambiguous, int64(history.At()), shown)
			return nil
		})
	}
	return group.Wait()
}

func (d *drill) observe(k dataset.Key, v client.Version) record.Version {
	return d.record.Observe(k, v.Exists, v.Value, int64(v.At), v.Tag)
}

// question is a request with a long answer, of which each worker may receive a part.
type question struct {
	name         string
	at           int64                  // the answer depends on history up to here
	in, received func(dataset.Key) bool // the keys that it is about, and those that this worker receives
	want         record.Expected
	ask          func(context.Context, *record.Answer) error // for this worker's part
}

// ledHere is question.received for an answer that only the leader receives.
func (d *drill) ledHere(dataset.Key) bool { return d.team.Leads() }

// rows asks for the rows of some keys, of which this worker reads one part.
func (d *drill) rows(name string, in func(dataset.Key) bool, part []dataset.Interval, options client.ScanOptions) question {
	return question{
		name: fmt.Sprintf("%s as of %v", name, options.At), at: int64(options.At),
		in: in, received: func(k dataset.Key) bool { return dataset.Among(part, k) }, want: d.record.Rows(in, int64(options.At)),
		ask: func(ctx context.Context, answer *record.Answer) (err error) {
			if len(part) > 0 {
				_, err = d.store.scan(ctx, d.spans(part), options, func(row traffic.Row) { d.checked.Take(answer, row) })
			}
			if d.Hard && err == nil {
				d.finished("reading " + name)
			}
			return err
		},
	}
}

// changes asks for a rewind's own account of what it changed, left alone and discarded.
func (d *drill) changes(done rewound) question {
	return question{
		name: fmt.Sprintf("the changes of rewind %d", done.ID), at: done.At,
		in: d.data.Damaged, received: d.ledHere, want: d.record.Changes(done.Rewind),
		ask: func(ctx context.Context, answer *record.Answer) error {
			if !d.team.Leads() {
				return nil
			}
			return d.listChanges(ctx, done.ID, done.Only == record.Untagged, answer)
		},
	}
}

// examine asks some questions at once, judges the answers, and returns the digest of the last.
func (d *drill) examine(ctx context.Context, questions ...question) (record.Digest, error) {
	return d.ask(ctx, questions...)()
}

// ask is examine, which goes on in the background until judge is called.
func (d *drill) ask(ctx context.Context, questions ...question) (judge func() (record.Digest, error)) {
	var answers []*record.Answer
	group, asking := errgroup.WithContext(ctx)
	for _, q := range questions {
		answer := d.record.NewAnswer()
		answers = append(answers, answer)
		group.Go(func() error {
			if err := q.ask(asking, answer); err != nil {
				return fmt.Errorf("reading %s: %w", q.name, err)
			}
			return nil
		})
	}
	return func() (digest record.Digest, err error) {
		err = group.Wait()
		for i := 0; i < len(questions) && err == nil; i++ {
			digest, err = d.audit(ctx, questions[i], answers[i])
		}
		return digest, err
	}
}

// audit judges the answer to a question, and returns the digest of all its parts.
func (d *drill) audit(ctx context.Context, q question, answer *record.Answer) (record.Digest, error) {
	parts, err := team.Exchange(ctx, d.team, answer.Digests)
	if err == nil {
		err = d.decide(ctx, q.in, q.at)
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
	d.record.Audit(q.name, q.want, answer, q.received, mine)
	return whole, nil
}

// verify checks that a rewind was atomic and exact: its list of changes, and every row just before it and at it.
func (d *drill) verify(ctx context.Context, done rewound) (record.Effect, error) {
	start := time.Now()
	defer d.Progress(func() string { return fmt.Sprintf("verifying rewind %d: %.0f s", done.ID, time.Since(start).Seconds()) })()
	part := dataset.Share(d.data.Damage(), d.Worker, d.Workers)
	rows, err := d.examine(ctx, d.changes(done),
		d.rows(fmt.Sprintf("the spans before rewind %d", done.ID), d.data.Damaged, part, client.ScanOptions{At: client.Timestamp(done.At - 1)}),
		d.rows(fmt.Sprintf("the spans after rewind %d", done.ID), d.data.Damaged, part, client.ScanOptions{At: client.Timestamp(done.At)}))
	if err != nil {
		return record.Effect{}, err
	}
	effect, err := d.effect(ctx, done.Rewind)
	d.tell("Checked %s, and Ebb's list of %s, %s and %s.", text.Count(rows.Count, "row"),
		text.Count(effect.Changed, "change"), text.Count(effect.Conflicts, "conflict"), text.Count(effect.GoodDiscarded, "discarded good write"))
	return effect, err
}

func (d *drill) listChanges(ctx context.Context, id uint64, plain bool, answer *record.Answer) error {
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
		rest, err := d.omitted(ctx, c, plain)
		if err != nil {
			return err
		}
		for _, v := range append(c.Discarded, rest...) {
			answer.Add(record.Fact{Key: k, Kind: record.Discarded, Version: d.observe(k, v)})
		}
	}
	return nil
}

// omitted fetches the discarded versions that a change only counts, as it does past 4 MiB of one key.
func (d *drill) omitted(ctx context.Context, c client.Change, plain bool) ([]client.Version, error) {
	if c.Omitted == 0 {
		return nil, nil
	}
	from := c.Before.At
	if len(c.Discarded) > 0 {
		from = c.Discarded[len(c.Discarded)-1].At - 1
	}
	var rest []client.Version
	for v, err := range d.Client.History(ctx, c.Key, client.HistoryOptions{At: from}).All() {
		if err != nil {
			return nil, err
		}
		if !plain || !strings.HasPrefix(v.Tag, pb.RewindTagPrefix) { // a plain rewind lists only writes
			rest = append(rest, v)
		}
		if uint64(len(rest)) == c.Omitted {
			break
		}
	}
	return rest, nil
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
