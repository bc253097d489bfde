package concurrency

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func between(start, end string) []*pb.Span {
	return []*pb.Span{{Start: []byte(start), End: []byte(end)}}
}

func TestLockHoldsUpOnlyLaterReadsOfKeysThatItMayWrite(t *testing.T) {
	var locks LockTable
	locks.Add(new(LockOf(&pb.Lock{Stamp: 10, Spans: between("a", "f"), Shared: between("d", "f")})))
	for _, c := range []struct {
		key   string
		at    int64
		waits bool
	}{{"b", 11, true}, {"b", 10, false}, {"e", 11, false}, {"g", 11, false}} {
		if waits := locks.Below(putOf(c.key), c.at) != nil; waits != c.waits {
			t.Errorf("%+v: got %t", c, waits)
		}
	}
}

func TestHoldCountsOnlyFromItsGrantUntilItExpires(t *testing.T) {
	var holds holdTable
	id, spans := &pb.LockID{Low: 1}, between("a", "f")
	holds.add(hold{id: IDOf(id), spans: spans, since: 10, expires: time.Second})
	holds.add(hold{owner: 7, age: 5, spans: spans, expires: time.Second})
	if holds.held(id, between("a", "g"), 10, 0) {
		t.Error("the reader's hold must count only for its own keys")
	}
	if !holds.held(id, spans, 10, 0) || holds.held(id, spans, 9, 0) || holds.held(id, spans, 10, time.Second) {
		t.Error("the reader's hold must count from timestamp 10, for a second")
	}
	if !holds.hasRival(spans, 8, 5, 0) || holds.hasRival(spans, 7, 5, 0) || holds.hasRival(spans, 8, 4, 0) || holds.hasRival(spans, 8, 5, time.Second) {
		t.Error("the claim must be a rival only to others who are no older, for a second")
	}
}
