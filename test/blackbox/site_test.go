//go:build integration

package main

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/test/blackbox/faults"
)

var allKeys = []client.Span{client.All()}

// site is five processes, of which process i is node i+1, with the keys of shelf n in range n.
type site struct {
	*faults.Cluster
	t   *testing.T
	ctx context.Context
}

func shelfKey(shelf, item int) []byte { return fmt.Appendf(nil, "%05d/%05d", shelf, item) }

func shelfStarts(shelves int) (keys [][]byte) {
	for shelf := 1; shelf < shelves; shelf++ {
		keys = append(keys, shelfKey(shelf, 0))
	}
	return keys
}

func newSite(t *testing.T, shelves int) *site {
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	t.Parallel()
	options := devcluster.Options{Nodes: 5, Wrap: faults.OnTwoCores, SplitKeys: shelfStarts(shelves)}
	s := &site{Cluster: &faults.Cluster{Cluster: devtest.Start(t, options)}, t: t, ctx: t.Context()}
	s.connect()
	return s
}

func (s *site) connect() {
	var err error
	s.Admin, err = client.Open(client.Options{Endpoints: s.Endpoints(), Timeout: time.Minute})
	s.must(err)
	s.t.Cleanup(func() { _ = s.Admin.Close() })
	s.await(s.Healed)
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) within(limit time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	s.t.Cleanup(cancel)
	return ctx
}

func (s *site) await(lacks func(context.Context) error) {
	s.t.Helper()
	s.must(faults.Await(s.within(3*time.Minute), lacks))
}

func (s *site) tidy(ctx context.Context) error { return s.Tidy(ctx, "none of the pins") }

func (s *site) now() client.Timestamp {
	s.t.Helper()
	now, err := s.Admin.Now(s.ctx)
	s.must(err)
	return now
}

func (s *site) ranges() (all []client.Range) {
	s.t.Helper()
	for r, err := range s.Admin.Ranges(s.ctx, client.All()) {
		s.must(err)
		all = append(all, r)
	}
	return all
}

// fill gives so many keys on each shelf one value.
func (s *site) fill(shelves, items int, value string) {
	s.t.Helper()
	var writers errgroup.Group
	writers.SetLimit(64)
	for shelf := range shelves {
		writers.Go(func() error {
			var txn client.Txn
			for item := range items {
				txn.Then = append(txn.Then, client.Put(shelfKey(shelf, item), []byte(value)))
			}
			_, err := s.Admin.Txn(s.ctx, txn)
			return err
		})
	}
	s.must(writers.Wait())
}

// wantAll wants each replica to hold so many keys as of a time, all with one value.
func (s *site) wantAll(at client.Timestamp, keys int, value string) {
	s.t.Helper()
	for replica := 1; replica <= 3; replica++ {
		rows, err := s.Admin.Scan(s.ctx, allKeys, client.ScanOptions{At: at, Replica: replica}).Collect()
		s.must(err)
		if i := slices.IndexFunc(rows, func(r client.Row) bool { return string(r.Value) != value }); i >= 0 {
			s.t.Fatalf("as of %d, replica %d has %s = %q, not %q", at, replica, rows[i].Key, rows[i].Value, value)
		}
		if len(rows) != keys {
			s.t.Fatalf("as of %d, replica %d has %d keys, not %d", at, replica, len(rows), keys)
		}
	}
}
