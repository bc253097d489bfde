package sim

import (
	"context"
	"errors"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func (a *actor) beginRead(r *check.Read) {
	a.begin(&r.Call)
	a.record.Reads = append(a.record.Reads, r)
}

func (a *actor) finishRead(r *check.Read, err error) {
	a.finish(&r.Call, err)
	a.show(&r.Call, *r)
}

// read runs a query other than a Plan. A Scan goes to each range's nth replica, or any if replica is 0.
func (a *actor) read(r *check.Read, replica int) *check.Read {
	ctx, cancel := a.context()
	defer cancel()
	a.beginRead(r)
	a.finishRead(r, a.query(ctx, r, client.Timestamp(r.AsOf), replica))
	return r
}

// get reads keys, which must be in order, as of a timestamp or, if that is 0, now.
func (a *actor) get(at int64, keys ...string) *check.Read {
	return a.read(&check.Read{Query: check.Get, Spans: points(keys...), AsOf: at}, 0)
}

// scan reads every key.
func (a *actor) scan(at int64, replica int) *check.Read {
	return a.read(&check.Read{Query: check.Scan, Spans: everything, AsOf: at}, replica)
}

// readAsOfNow is a read at a timestamp that the store picks, and two entries in the record: the picking and the reading.
func (a *actor) readAsOfNow(r *check.Read) {
	ctx, cancel := a.context()
	defer cancel()
	a.beginRead(r)
	err := a.query(ctx, r, client.AsOfNow, 0)
	if a.finishRead(r, err); err == nil {
		r.AsOf = r.At
		a.record.Instants = append(a.record.Instants, &check.Instant{Call: r.Call, Spans: r.Spans, At: r.At})
	}
}

// now returns a timestamp at or above every acknowledged write, or 0.
func (a *actor) now() int64 {
	ctx, cancel := a.context()
	defer cancel()
	instant := &check.Instant{Spans: everything}
	a.begin(&instant.Call)
	at, err := a.client.Now(ctx)
	instant.At = int64(at)
	a.finish(&instant.Call, err)
	a.record.Instants, a.nows = append(a.record.Instants, instant), append(a.nows, instant)
	return instant.At
}

func (a *actor) query(ctx context.Context, r *check.Read, at client.Timestamp, replica int) error {
	switch r.Query {
	case check.Get:
		var keys []string
		for _, s := range r.Spans {
			keys = append(keys, s.Start)
		}
		versions, readAt, err := a.client.GetMany(ctx, toBytes(keys), at)
		for i, v := range versions {
			r.Rows = append(r.Rows, check.Row{Key: keys[i], Version: ask.Version(v)})
		}
		r.At = int64(readAt)
		return err
	case check.Count:
		n, readAt, err := a.client.Count(ctx, spansOf(r.Spans), at)
		r.Count, r.At = int(n), int64(readAt)
		return err
	case check.History:
		key := r.Spans[0].Start
		listing := a.client.History(ctx, []byte(key), client.HistoryOptions{At: at})
		var err error
		for v, failure := range listing.All() {
			if err = failure; err == nil {
				r.Rows = append(r.Rows, check.Row{Key: key, Version: ask.Version(v)})
			}
		}
		// A listing that could not be pinned says when versions expire under it. It must still have all those in the window.
		if r.At = int64(listing.At()); errors.Is(err, client.ErrTooOld) && len(r.Rows) > 0 {
			return nil
		}
		return err
	case check.Activity:
		activity, err := a.client.Activity(ctx, spansOf(r.Spans), client.ActivityOptions{From: client.Timestamp(r.Since), To: at})
		r.At, r.Writes = int64(activity.To), map[string]int{}
		for _, line := range activity.Tags {
			r.Writes[line.Tag] = int(line.Total)
		}
		return err
	case check.Diff:
		return collectChanges(r, a.client.Diff(ctx, spansOf(r.Spans), client.DiffOptions{From: client.Timestamp(r.Since), To: at}))
	default:
		return collectRows(r, a.client.Scan(ctx, spansOf(r.Spans), client.ScanOptions{At: at, Limit: r.Limit, Reverse: r.Reverse, Replica: replica}))
	}
}

func collectRows(r *check.Read, listing *client.Listing[client.Row]) error {
	rows, err := listing.Collect()
	for _, row := range rows {
		v := check.Version{At: int64(row.At), Exists: true, Value: string(row.Value), Tag: row.Tag}
		r.Rows = append(r.Rows, check.Row{Key: string(row.Key), Version: v})
	}
	r.At = int64(listing.At())
	return err
}

func collectChanges(r *check.Read, listing *client.Listing[client.Change]) error {
	changes, err := listing.Collect()
	for _, c := range changes {
		r.Changes = append(r.Changes, check.Change{Key: string(c.Key), Before: ask.Version(c.Before), After: ask.Version(c.After)})
	}
	r.At = int64(listing.At())
	return err
}

// probe asks one machine for one key, as a client does whose routes are out of date and who has
// seen no timestamp. The machine may well refuse, but if it answers it must be right.
func (a *actor) probe(m *machine, key string, at int64) *check.Read {
	r := &check.Read{Query: check.Get, Spans: points(key), AsOf: at}
	a.beginRead(r)
	resp := a.ask(m, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte(key)}, At: at}}})
	var err error
	switch {
	case resp.Error == nil:
		v := resp.GetGet().Versions[0]
		r.At = resp.GetGet().At
		r.Rows = []check.Row{{Key: key, Version: check.Version{At: v.At, Exists: v.Exists, Value: string(v.Value), Tag: v.Tag, User: v.User, Added: v.Added, Amount: v.Amount}}}
	case resp.Error.Code == pb.Code_TOO_OLD:
		err = client.ErrTooOld
	case resp.Error.Code == pb.Code_INTERNAL || resp.Error.Code == pb.Code_INVALID:
		err = resp.Error
	default:
		a.finish(&r.Call, client.ErrUnavailable)
		return r
	}
	r.Name += "@" + m.address
	a.finishRead(r, err)
	return r
}
