package lookups

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// ErrMismatch is for a wrong answer. Any other error is that of a call.
var ErrMismatch = errors.New("a lookup disagrees with a scan")

// Desk writes, damages and repairs some rows under an index, and compares lookups with scans.
// Only one call may be under way at a time, unless tasks take turns as in the simulator.
type Desk struct {
	// Name is the index's, and Prefix starts every key.
	Name, Prefix string
	Rand         *rand.Rand
	// Reason is given for every repair.
	Reason string
	// Compared counts the lookups that have agreed with a scan, and Followed those among them that found rows and scanned none.
	Compared, Followed int

	// times are those of some writes.
	times   []client.Timestamp
	repairs []uint64
}

// The rows are under these, which the simulator's first ranges divide.
var tenants = []string{"b/", "f/", "k/"}

const rowsOfTenant = 40

// Key draws one.
func (d *Desk) Key() []byte {
	return fmt.Appendf(nil, "%s%s%d", d.Prefix, pick(d.Rand, tenants...), d.Rand.IntN(rowsOfTenant))
}

// Spans returns all the desk's keys.
func (d *Desk) Spans() (spans []client.Span) {
	for _, tenant := range tenants {
		spans = append(spans, client.Prefix([]byte(d.Prefix+tenant)))
	}
	return spans
}

func (d *Desk) someSpans() []client.Span {
	return pick(d.Rand, d.Spans(), d.Spans()[:2], []client.Span{pick(d.Rand, d.Spans()...)}, []client.Span{client.Prefix(d.Key())})
}

// Declare adds the index.
func (d *Desk) Declare(ctx context.Context, c *client.Client) error {
	return client.IndexesOf(c).Add(ctx, client.IndexSettings{Name: d.Name, Spans: d.Spans(), On: On})
}

// Write makes one transaction.
func (d *Desk) Write(ctx context.Context, c *client.Client) error {
	t := client.Txn{Tag: pick(d.Rand, "good", "good", "bad")}
	for seen := map[string]bool{}; len(seen) < pick(d.Rand, 1, 3, 12); {
		key := d.Key()
		if seen[string(key)] {
			continue
		}
		put := client.Put(key, Document(d.Rand))
		seen[string(key)], t.Then = true, append(t.Then, pick(d.Rand, put, put, put, put, put, client.Delete(key)))
	}
	if d.Rand.IntN(60) == 0 {
		t.Then = []client.Write{client.DeleteSpan(client.Prefix(d.Key()))}
	}
	result, err := c.Txn(ctx, t)
	if err == nil {
		d.times = append(d.times, result.At)
	}
	return err
}

// past returns the time of a recent write.
func (d *Desk) past() client.Timestamp {
	return d.times[len(d.times)-1-d.Rand.IntN(min(len(d.times), pick(d.Rand, 5, 100)))]
}

func (d *Desk) rewind() client.RewindPlan {
	filter := pick(d.Rand, client.Filter{}, client.Filter{Tags: []string{"bad"}})
	return client.RewindPlan{Spans: d.someSpans(), To: d.past(), Filter: filter, Reason: d.Reason}
}

func (d *Desk) fix() client.FixPlan {
	if d.Rand.IntN(2) == 0 {
		return client.FixPlan{Spans: d.Spans(), To: d.past(), Filter: client.Filter{Tags: []string{"bad"}}, Revert: new(client.Revert), Reason: d.Reason}
	}
	set := &client.Set{Where: `type(value) == map ? value.?note.orValue(0) == 1 : false`, Assignments: []string{"status=" + scalar(d.Rand, 0)}}
	return client.FixPlan{Spans: d.someSpans(), Set: set, Reason: d.Reason}
}

// Operate does one of the things that an operator might. It does not wait for a repair to end.
func (d *Desk) Operate(ctx context.Context, c *client.Client) (err error) {
	var job client.Rewind
	switch n := d.Rand.IntN(16); {
	case n < 3 || len(d.times) == 0:
		return errors.Join(d.Declare(ctx, c), c.Split(ctx, d.Key()))
	case n < 4:
		return errors.Join(client.IndexesOf(c).Drop(ctx, d.Name), d.Declare(ctx, c))
	case n < 7 && len(d.repairs) > 0:
		job, err = c.StartRewind(ctx, client.RewindPlan{Undo: pick(d.Rand, d.repairs...), Reason: d.Reason})
	case n < 11:
		job, err = c.Fixes().Start(ctx, d.fix())
	default:
		job, err = c.StartRewind(ctx, d.rewind())
	}
	if err == nil {
		d.repairs = append(d.repairs, job.ID)
	}
	return err
}

// Compare makes one lookup, whole or in pages, and then the scan that must agree with it.
func (d *Desk) Compare(ctx context.Context, c *client.Client) (err error) {
	q := Draw(d.Rand)
	opts := optionsOf(q)
	opts.Spans, opts.Limit = d.someSpans(), pick(d.Rand, 0, 0, 3, 20)
	switch n := d.Rand.IntN(8); {
	case n < 3 || len(d.times) == 0:
	case n < 4:
		opts.At = client.AsOfNow
	case n < 7:
		opts.At = d.past()
	default:
		release, err := d.preview(ctx, c, &opts)
		if err != nil {
			return err
		}
		defer release()
	}
	var got, want []Row
	var found *client.Found
	var erased []client.Span
	for more := true; more; {
		found = client.IndexesOf(c).Lookup(ctx, d.Name, opts)
		page, err := found.Collect()
		if err != nil {
			return err
		}
		erased = append(erased, found.Erased()...)
		for _, row := range page {
			got, opts.After = append(got, rowOf(row.Row)), row.Cursor()
		}
		if opts.At, more = found.At(), len(page) > 0 && len(page) == opts.Limit; len(page) > opts.Limit && opts.Limit > 0 {
			return fmt.Errorf("%w: it has %d rows for a limit of %d", ErrMismatch, len(page), opts.Limit)
		}
	}
	scan := c.Scan(ctx, opts.Spans, client.ScanOptions{At: opts.At, AfterRewind: opts.AfterRewind, Where: Filter(q)})
	for row, err := range scan.All() {
		if err != nil {
			return err
		}
		want = append(want, rowOf(row))
	}
	// An erasure of one key may come between any two pages. Whichever read has left the key out must say so.
	erased = append(erased, scan.Erased()...)
	isErased := func(r Row) bool {
		return slices.ContainsFunc(erased, func(s client.Span) bool { return string(s.Start) == r.Key })
	}
	got, want = slices.DeleteFunc(got, isErased), slices.DeleteFunc(want, isErased)
	apart := max(found.Unjudged().Count, scan.Unjudged().Count) - min(found.Unjudged().Count, scan.Unjudged().Count)
	if Sort(want, q.Reverse); !slices.Equal(got, want) || opts.Limit == 0 && apart > uint64(min(len(erased), 1)) {
		return fmt.Errorf("%w: %.300s over %q as of %d (previewed: %v, limit %d) gives\n%v with %d unjudged, and the scan\n%v with %d",
			ErrMismatch, Filter(q), opts.Spans, opts.At, opts.AfterRewind != nil, opts.Limit, got, found.Unjudged().Count, want, scan.Unjudged().Count)
	}
	if d.Compared++; len(got) > 0 && found.Scanned() == 0 {
		d.Followed++
	}
	return nil
}

// preview has a lookup read what a rewind or a fix would leave.
func (d *Desk) preview(ctx context.Context, c *client.Client, opts *client.LookupOptions) (release func(), err error) {
	var p interface {
		View(context.Context) (*client.View, error)
		Close()
	}
	if d.Rand.IntN(3) == 0 {
		p, err = c.Fixes().Preview(ctx, d.fix())
	} else {
		p, err = c.Preview(ctx, d.rewind())
	}
	if err != nil {
		return nil, err
	}
	if opts.AfterRewind, err = p.View(ctx); err != nil {
		p.Close()
	}
	return p.Close, err
}

func optionsOf(q *pb.RowsQuery) client.LookupOptions {
	l, opts := q.Lookup, client.LookupOptions{Where: q.Where, Reverse: q.Reverse}
	for _, v := range l.Equal {
		opts.Equal = append(opts.Equal, json.RawMessage(v))
	}
	set := func(v string, excluded bool, including, excluding *any) {
		if v != "" && excluded {
			*excluding = json.RawMessage(v)
		} else if v != "" {
			*including = json.RawMessage(v)
		}
	}
	set(l.Low, l.LowExcluded, &opts.AtLeast, &opts.Above)
	set(l.High, l.HighExcluded, &opts.AtMost, &opts.Below)
	return opts
}

func rowOf(r client.Row) Row { return Row{string(r.Key), string(r.Value), r.Tag, int64(r.At)} }
