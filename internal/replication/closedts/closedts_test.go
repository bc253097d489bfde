package closedts

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A leader stamps entries and publishes; the network loses, repeats and reorders; the follower lags.
// It must never believe a time closed while an entry at or below it is unapplied, or still to come.
func TestFollowerNeverClosesPastAnEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			sender, set, tracker = NewSender(0), &Set{}, &Tracker{}
			now                  int64
			stamps               []int64
			applied, published   uint64
			idle                 *pb.ClosedRange
			sent                 []*pb.ClosedSet
		)
		publish := func(busy bool) {
			now++
			if last := uint64(len(stamps)); busy || idle == nil || last != published {
				news := &pb.ClosedRange{Index: last, Term: 1, Idle: !busy, At: now}
				sender.Change(news)
				if idle, published = news, last; busy {
					idle = nil
				}
			}
			sent = append(sent, sender.Next(now, func() []*pb.ClosedRange {
				if idle == nil {
					return nil
				}
				return []*pb.ClosedRange{idle}
			}))
		}
		deliver := func(m *pb.ClosedSet) {
			if set.Receive(m, func(c *pb.ClosedRange) { tracker.Update(set, c, applied) }); !set.Synced() {
				sender.Resend()
			}
		}
		for range 200 {
			switch rapid.IntRange(0, 4).Draw(t, "step") {
			case 0:
				now++
				stamps = append(stamps, now)
			case 1:
				publish(rapid.Bool().Draw(t, "busy"))
			case 2:
				applied = min(applied+1, uint64(len(stamps)))
			default:
				if n := len(sent); n > 0 {
					deliver(sent[n-1-rapid.IntRange(0, min(n-1, 2)).Draw(t, "late")])
				}
			}
			if at := tracker.At(applied); at > now || applied < uint64(len(stamps)) && at >= stamps[applied] {
				t.Fatalf("closed %d with %d of %v applied, at %d", at, applied, stamps, now)
			}
		}

		applied = uint64(len(stamps))
		for range 3 {
			publish(false)
			deliver(sent[len(sent)-1])
		}
		if last := sent[len(sent)-1]; len(last.Changes) != 0 || tracker.At(applied) != now {
			t.Fatalf("an idle range must close %d at no cost; closed %d with %v", now, tracker.At(applied), last)
		}
	})
}
