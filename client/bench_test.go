//go:build integration

package client_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// BenchmarkHotKey has 32 callers update a key of their own together with one that they all share,
// in another range. It compares Update with the loop that a user would write without it.
func BenchmarkHotKey(b *testing.B) {
	const callers = 32
	s := newSpace(b, c, callers/2, callers/2+1)
	hot := s.key(callers / 2)
	plain := func(keys ...[]byte) error {
		for {
			versions, _, err := s.GetMany(ctx, keys, client.Current)
			if err != nil {
				return err
			}
			var txn client.Txn
			for i, v := range versions {
				txn.If, txn.Then = append(txn.If, client.WrittenAt(keys[i], v.At)), append(txn.Then, client.Put(keys[i], nil))
			}
			if _, err := s.Txn(ctx, txn); !errors.Is(err, client.ErrConditionFailed) {
				return err
			}
		}
	}
	measure := func(name string, update func(...[]byte) error) {
		b.Run(name, func(b *testing.B) {
			timeCallers(b, callers, func(caller int) error { return update(hot, s.key(caller+caller/(callers/2))) })
		})
	}
	measure("update", s.increment)
	measure("plain", plain)
}

// BenchmarkScan delivers 200,000 rows of 256 bytes from 20 ranges.
func BenchmarkScan(b *testing.B) {
	const ranges, each = 20, client.MaxTxnOps
	s := newSpace(b, c)
	key := func(r, i int) []byte { return fmt.Appendf(s.key(r), "/%05d", i) }
	var at client.Timestamp
	for r := range ranges {
		s.ok(s.Split(ctx, s.key(r)))
		var txn client.Txn
		for i := range each {
			value := make([]byte, 256)
			_, _ = rand.Read(value) // it never fails
			txn.Then = append(txn.Then, client.Put(key(r, i), value))
		}
		result, err := s.Txn(ctx, txn)
		s.ok(err)
		at = result.At
	}
	for b.Loop() {
		n := 0
		for _, err := range s.Scan(ctx, s.all(), client.ScanOptions{At: at}).All() {
			if n++; err != nil {
				b.Fatal(err)
			}
		}
		s.same(n, ranges*each)
	}
	b.ReportMetric(float64(b.N*ranges*each)/b.Elapsed().Seconds(), "rows/s")
}
