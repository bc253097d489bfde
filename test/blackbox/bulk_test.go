//go:build integration

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// The rounds' ranges hold a few small keys. These hold several full pages, so that a scan is cut into
// pieces, passes over blocks that are too new, and goes through memory that is used again.
const bulkKeys, bulkBatch = 16_000, 2000

// bulkValue names its key and its edition, so that bytes from any other row are noticed.
func bulkValue(key []byte, edition int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%s@%d ", key, edition), 40)
}

// publish writes an edition of every key, and returns a time at which they all hold it.
func (s *site) publish(edition int) client.Timestamp {
	for first := 0; first < bulkKeys; first += bulkBatch {
		var txn client.Txn
		for item := range bulkBatch {
			key := shelfKey(0, first+item)
			txn.Then = append(txn.Then, client.Put(key, bulkValue(key, edition)))
		}
		_, err := s.Admin.Txn(s.ctx, txn)
		s.must(err)
	}
	return s.now()
}

// readEdition scans every key in one of the ways there are, and wants each once.
func (s *site) readEdition(at client.Timestamp, edition int) error {
	options := client.ScanOptions{At: at, Reverse: rand.IntN(4) == 0}
	options.Unordered = !options.Reverse && rand.IntN(3) == 0
	scan, borrowed := s.Admin.Scan(s.ctx, allKeys, options), rand.IntN(2) == 0
	rows := scan.All()
	if borrowed {
		rows = scan.Borrow()
	}
	var kept []client.Row
	for row, err := range rows {
		if err != nil {
			return err
		}
		if borrowed {
			row.Key, row.Value = bytes.Clone(row.Key), bytes.Clone(row.Value)
		}
		kept = append(kept, row)
	}
	seen := map[string]bool{}
	for i, row := range kept {
		if options.Reverse {
			i = len(kept) - 1 - i
		}
		inPlace := options.Unordered || bytes.Equal(row.Key, shelfKey(0, i))
		if seen[string(row.Key)] = true; !inPlace || !bytes.Equal(row.Value, bulkValue(row.Key, edition)) {
			return fmt.Errorf("%+v: row %d of edition %d is %.30q = %.30q", options, i, edition, row.Key, row.Value)
		}
	}
	if len(kept) != bulkKeys || len(seen) != len(kept) {
		return fmt.Errorf("%+v: %d rows, of %d keys", options, len(kept), len(seen))
	}
	return nil
}

func TestLargeScansUnderFaults(t *testing.T) {
	s := newSite(t, 1)
	editions := []client.Timestamp{s.publish(0), s.publish(1), s.publish(2)}
	times := map[client.Timestamp]int{editions[0]: 0, editions[1]: 1, editions[2]: 2}
	for _, edition := range []int{0, 1} {
		job, err := s.Admin.Rewind(s.ctx, client.RewindPlan{Spans: allKeys, To: editions[edition]})
		s.must(err)
		times[job.At] = edition
	}

	ctx, stop := context.WithCancel(s.ctx)
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stop()
	var scans atomic.Int64
	for at, edition := range times {
		readers.Go(func() {
			for ctx.Err() == nil && !t.Failed() {
				if err := s.readEdition(at, edition); err == nil {
					scans.Add(1)
				} else if !errors.Is(err, client.ErrUnavailable) {
					t.Error(err)
				}
			}
		})
	}
	moreScans := func() {
		wanted := scans.Load() + 15
		s.await(func(context.Context) error {
			if scans.Load() < wanted && !t.Failed() {
				return errors.New("scans do not finish")
			}
			return nil
		})
	}
	for i := range 2 {
		moreScans()
		s.must(s.Admin.Split(s.ctx, shelfKey(0, rand.IntN(bulkKeys))))
		if node := int(s.ranges()[i].Leader) - 1; node >= 0 {
			s.Terminate(node) // which writes its tables
			s.must(s.Revive(node))
			s.Crash(node)
			s.must(s.Revive(node))
		}
		s.await(s.Healed)
	}
	moreScans()
}
