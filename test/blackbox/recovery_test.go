//go:build integration

package main

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// sent is a transaction that made a new key on each of two shelves. at is 0 unless it was acknowledged.
type sent struct {
	tag  string
	keys [][]byte
	at   client.Timestamp
}

// writePairs keeps making such transactions, on every pair of shelves. It returns once it has done so for a while.
func (s *site) writePairs(shelves int) (stop func() []sent) {
	const writers = 8
	ctx, cancel := context.WithCancel(s.ctx)
	var running, warm sync.WaitGroup
	var all [writers][]sent
	warm.Add(writers)
	for w := range writers {
		running.Go(func() {
			done := sync.OnceFunc(warm.Done)
			defer done()
			for n := w; ctx.Err() == nil; n += writers {
				txn := sent{tag: fmt.Sprint("t", n), keys: [][]byte{shelfKey(n%shelves, n), shelfKey((n+1+n/shelves%(shelves-1))%shelves, n)}}
				result, err := s.Admin.Txn(ctx, client.Txn{Tag: txn.tag, Then: []client.Write{client.Put(txn.keys[0], nil), client.Put(txn.keys[1], nil)}})
				if err == nil {
					txn.at = result.At
				}
				if all[w] = append(all[w], txn); n > 20*shelves*shelves {
					done()
				}
			}
		})
	}
	warm.Wait()
	return func() []sent {
		cancel()
		running.Wait()
		return slices.Concat(all[:]...)
	}
}

func inGap(r client.Recovery, key []byte, at client.Timestamp) bool {
	return slices.ContainsFunc(r.Ranges, func(r client.RecoveredRange) bool { return r.Span.Contains(key) && r.Exact < at && at <= r.Until })
}

// Three nodes of five die under load. They have all the replicas of one range, and most of the meta range's and of some others'.
func TestRecoveryReportsAllThatIsLost(t *testing.T) {
	const shelves = 10
	s := newSite(t, shelves)
	began, stop := s.now(), s.writePairs(shelves)
	past, scans := s.now(), make([][]client.Row, shelves)
	scan := func(shelf int) ([]client.Row, error) {
		return s.Admin.Scan(s.ctx, []client.Span{{Start: shelfKey(shelf, 0), End: shelfKey(shelf+1, 0)}}, client.ScanOptions{At: past}).Collect()
	}
	for shelf := range scans {
		var err error
		scans[shelf], err = scan(shelf)
		s.must(err)
	}
	for shelf := range shelves { // so that ranges are moving, and the recovery joins some that the nodes know apart
		s.must(s.Admin.Split(s.ctx, shelfKey(shelf, 500)))
	}
	lost := s.ranges()[shelves].Voters[:3]
	s.Crash(int(lost[0]-1), int(lost[1]-1), int(lost[2]-1))
	all := stop()

	s.await(func(ctx context.Context) error {
		_, err := s.Admin.Recover(ctx, client.RecoverOptions{Lost: lost, AllowEmpty: true})
		return err
	})
	recoveries, err := s.Admin.Recoveries(s.ctx)
	if err != nil || len(recoveries) != 1 {
		t.Fatalf("the recoveries are %+v, %v", recoveries, err)
	}
	s.wantLossesReported(recoveries[0], began, all)
	for shelf, was := range scans {
		rows, err := scan(shelf)
		hasGap := inGap(recoveries[0], shelfKey(shelf, 0), past) || inGap(recoveries[0], shelfKey(shelf, 500), past)
		if refused := errors.Is(err, client.ErrTooOld) && hasGap; !refused && (err != nil || !reflect.DeepEqual(rows, was)) {
			t.Errorf("the past has changed: as of %d, shelf %d had %d rows, and now has %d, %v", past, shelf, len(was), len(rows), err)
		}
	}
	s.wantWholeAfterwards(shelves)
	s.must(s.Admin.ConfirmBackups(s.ctx))
	s.must(s.Admin.ConfirmChecks(s.ctx))
	s.await(s.tidy)
}

// wantWholeAfterwards writes both halves of every shelf in one transaction, takes that back in each way, and undoes it.
func (s *site) wantWholeAfterwards(shelves int) {
	var written [][]byte
	for shelf := range shelves {
		written = append(written, append(shelfKey(shelf, 0), 'x'), shelfKey(shelf, 99999))
	}
	write := func(value string) client.Timestamp {
		txn := client.Txn{Tag: value, Reads: []client.Span{client.Key(written[0])}} // the read keeps it out of a group
		for _, key := range written {
			txn.Then = append(txn.Then, client.Put(key, []byte(value)))
		}
		done, err := s.Admin.Txn(s.ctx, txn)
		s.must(err)
		return done.At
	}
	want := func(value string) {
		s.t.Helper()
		for _, key := range written {
			if v, err := s.Admin.Get(s.ctx, key); err != nil || string(v.Value) != value {
				s.t.Fatalf("%s holds %q, %v, and should hold %q", key, v.Value, err, value)
			}
		}
	}
	good := write("good")
	want("good")
	write("bad")
	for _, filter := range []client.Filter{{}, {Tags: []string{"bad"}}} {
		job, err := s.Admin.Rewind(s.ctx, client.RewindPlan{Spans: allKeys, To: good, Filter: filter})
		s.must(err)
		want("good")
		_, err = s.Admin.Rewind(s.ctx, client.RewindPlan{Undo: job.ID})
		s.must(err)
		want("bad")
	}
}

func (s *site) wantLossesReported(recovery client.Recovery, since client.Timestamp, all []sent) {
	present, listed := map[string]bool{}, map[string]bool{}
	for row, err := range s.Admin.Scan(s.ctx, allKeys, client.ScanOptions{}).All() {
		s.must(err)
		present[string(row.Key)] = true
	}
	for cut, err := range s.Admin.CutTransactions(s.ctx, recovery, client.CutOptions{From: since}) {
		s.must(err)
		listed[cut.Tag] = true
	}
	for _, txn := range all {
		missing := slices.DeleteFunc(slices.Clone(txn.keys), func(key []byte) bool { return present[string(key)] })
		outsideGaps := txn.at != 0 && slices.ContainsFunc(missing, func(key []byte) bool { return !inGap(recovery, key, txn.at) })
		if !listed[txn.tag] && (len(missing) == 1 || outsideGaps) {
			s.t.Fatalf("unreported loss: %s wrote %q at %d, and lacks %q after %+v", txn.tag, txn.keys, txn.at, missing, recovery)
		}
	}
	s.t.Logf("of %d transactions, %d are listed and %d keys are left; %d ranges were rebuilt", len(all), len(listed), len(present), len(recovery.Ranges))
}
