// Package meta keeps the cluster's own records in the meta range: the node registry, settings,
// the retention horizon, pins and users. It also lends its transactions to other packages' records.
//
// The meta range is an ordinary range in a key space of its own, so any node may change a record
// with an ordinary conditional transaction. Nothing here depends on who leads it.
package meta

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Bounds on the pause before a transaction that lost a race is run again.
const (
	firstPause   = time.Millisecond
	longestPause = 100 * time.Millisecond
)

// Router carries a request to the meta range's leader. *route.Router is one.
type Router interface {
	Meta(ctx context.Context, req *pb.Request) (*pb.Response, error)
}

// DB reads and changes the meta range. It is safe for concurrent use.
type DB struct {
	rt     sched.Runtime
	router Router
	call   *pb.Call // see For
}

// New returns a DB over router.
func New(rt sched.Runtime, router Router) *DB { return &DB{rt: rt, router: router} }

// Entry is one record.
type Entry struct {
	Key   string
	Value []byte
	At    int64 // when it was written; 0 if it is absent
}

// Get returns the current record under key.
func (db *DB) Get(ctx context.Context, key string) (Entry, error) {
	return db.begin(ctx).Peek(key)
}

// List returns the records whose keys start with prefix, in key order, as of one current timestamp.
func (db *DB) List(ctx context.Context, prefix string, opts ...Option) ([]Entry, error) {
	return db.begin(ctx).scan(newListing(prefix, opts))
}

// Update runs f in a transaction and commits its writes if nothing that it read has changed.
// Otherwise it runs f again, so only the last run of f may count. An error from f commits nothing.
func (db *DB) Update(ctx context.Context, f func(tx *Tx) error) error {
	for pause := firstPause; ; pause = min(2*pause, longestPause) {
		tx := db.begin(ctx)
		if err := f(tx); err != nil {
			return err
		}
		if committed, err := tx.commit(); committed || err != nil {
			return err
		}
		if !sched.Sleep(ctx, db.rt, sched.Jitter(db.rt, pause)) {
			return pb.Errorf(pb.Code_UNAVAILABLE, "the cluster's records kept changing; nothing was written")
		}
	}
}

// View runs f on one snapshot, and discards its writes.
func (db *DB) View(ctx context.Context, f func(tx *Tx) error) error { return f(db.begin(ctx)) }

// Increment adds one to a record that holds a decimal number, and returns the sum. It loses no race.
func (db *DB) Increment(ctx context.Context, key string) (uint64, error) {
	txn := &pb.Txn{Then: []*pb.Write{{Kind: pb.Write_ADD, Key: []byte(key), Amount: 1}}}
	resp, err := db.send(ctx, &pb.Request{Op: &pb.Request_Txn{Txn: txn}})
	if sums := resp.GetTxn().GetSums(); len(sums) == 1 {
		return uint64(sums[0]), nil
	}
	return 0, cmp.Or(err, error(pb.Errorf(pb.Code_INTERNAL, "an add to the record %q gave no sum", key)))
}

// Option narrows a listing.
type Option func(*listing)

// Limit lists at most n records.
func Limit(n int) Option { return func(l *listing) { l.limit = n } }

// Reverse lists from the highest key down.
func Reverse() Option { return func(l *listing) { l.reverse = true } }

// Below lists only the keys that come before key.
func Below(key string) Option {
	return func(l *listing) {
		if keys.Below([]byte(key), l.span.End) {
			l.span.End = []byte(key)
		}
	}
}

type listing struct {
	span     *pb.Span
	limit    int // 0 for none
	reverse  bool
	keysOnly bool
}

func newListing(prefix string, opts []Option) listing {
	l := listing{span: keys.Prefix([]byte(prefix))}
	for _, opt := range opts {
		opt(&l)
	}
	return l
}

// Peek reads a record from the snapshot without making the commit depend on it.
func (tx *Tx) Peek(key string) (Entry, error) {
	entries, err := tx.peekAll(key)
	if err != nil {
		return Entry{}, err
	}
	return entries[0], nil
}

// Prefetch reads in one round trip some records that the transaction may want, and those that PutPin needs.
// The commit depends on one only if it is then read with Get.
func (tx *Tx) Prefetch(names ...string) (err error) {
	tx.fetched, err = tx.peekAll(slices.Concat(names, windowKeys)...)
	return err
}

// peekAll is Peek for several records. It returns them in key order.
func (tx *Tx) peekAll(names ...string) ([]Entry, error) {
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	entries, get := make([]Entry, 0, len(names)), &pb.Get{At: tx.at}
	for _, key := range names {
		if i := slices.IndexFunc(tx.fetched, func(e Entry) bool { return e.Key == key }); i >= 0 {
			entries = append(entries, tx.fetched[i])
		}
		get.Keys = append(get.Keys, []byte(key))
	}
	if len(entries) == len(names) {
		return entries, nil
	}
	resp, err := tx.db.send(tx.ctx, &pb.Request{Op: &pb.Request_Get{Get: get}})
	if err != nil {
		return nil, err
	}
	tx.at, entries = resp.GetGet().At, entries[:len(names)]
	for i, v := range resp.GetGet().Versions {
		if entries[i] = (Entry{Key: names[i]}); v.Exists {
			entries[i].Value, entries[i].At = v.Value, v.At
		}
	}
	return entries, nil
}

// scan lists records from the snapshot without making the commit depend on them.
func (tx *Tx) scan(l listing) ([]Entry, error) {
	var entries []Entry
	for span := l.span; keys.Below(span.Start, span.End); {
		page := &pb.Page{Spans: []*pb.Span{span}, At: tx.at, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Reverse: l.reverse, KeysOnly: l.keysOnly}}}
		if l.limit > 0 {
			page.Limit = uint64(l.limit - len(entries))
		}
		resp, err := tx.db.send(tx.ctx, &pb.Request{Op: &pb.Request_Page{Page: page}})
		if err != nil {
			return nil, err
		}
		result := resp.GetPage()
		tx.at = result.At
		for row, err := range rows.All(result.Rows) {
			if err != nil {
				return nil, err
			}
			entries = append(entries, Entry{Key: string(row.Key), Value: row.Value, At: row.At})
		}
		switch {
		case !result.More || l.limit > 0 && len(entries) == l.limit:
			return entries, nil
		case l.reverse:
			span = &pb.Span{Start: span.Start, End: result.Resume}
		default:
			span = &pb.Span{Start: result.Resume, End: span.End}
		}
	}
	return entries, nil
}
