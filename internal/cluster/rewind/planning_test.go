package rewind

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// If one fence lapses before another arrives, a transaction can commit between them, and only one range shows it.
func TestLapsedFencesRefuseNothing(t *testing.T) {
	simulate(t, 1, 2, func(c *cluster) {
		shown := 0
		c.chains = func(r *fakeRange) []chain.Write {
			if inFence := r.fence != nil; shown == 0 && inFence || shown == 1 && !inFence {
				shown++
				return []chain.Write{{At: c.epoch + 1, Txn: 2, Count: 2, Role: chain.Leaves, Counted: true}}
			}
			return nil
		}
		job, err := c.try(1, &pb.StartRewind{Spans: span(0, 2), To: c.epoch, OnlyTag: "bad"})
		c.check(err == nil, "starting: %v", err)
		job = c.wantEnd(job.Id, pb.Job_DONE)
		c.check(job.Attempt == 2 && job.Account.Undone == 1 && job.Account.Outside == 0, "the job ended as %v", job)
	})
}

// A process cannot be run twice, so the future that the revert takes back is played by a twin. It sees a transaction
// that must be kept, tells a range so, and is gone. What the saved coordinator then sees has nothing to keep.
func TestRevertedCoordinatorCommitsNoPieceThatItHasForgotten(t *testing.T) {
	simulate(t, 1, 2, func(c *cluster) {
		current := func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: pb.SpanDeletesRecorded}} }
		saved, held, staged := c.nodes[1], true, uint64(0)
		saved.jobs.cfg.Policy = current
		c.chains = func(r *fakeRange) []chain.Write {
			if r != c.ranges[0] {
				return nil
			}
			writes := []chain.Write{{At: c.epoch + 1, Txn: 2, Count: 1, Kind: chain.Text, Role: chain.Leaves, Counted: true}}
			if held {
				writes = append(writes, chain.Write{At: c.epoch + 2, Kind: chain.Text, Role: chain.StaysOn})
			}
			return writes
		}
		c.when(isProbe, saved.Pause)
		job, err := c.try(1, &pb.StartRewind{Spans: span(0, 2), To: c.epoch, OnlyTag: "bad"})
		c.check(err == nil, "starting: %v", err)
		c.main.Sleep(50 * time.Millisecond)

		c.nodes[1] = nil
		c.restart(1)
		twin := c.nodes[1]
		twin.jobs.cfg.Policy = current
		c.before = func(req *pb.Request) {
			if req.GetStage() != nil && staged == 0 {
				staged = req.GetStage().Attempt
				twin.Kill()
			}
		}
		twin.Go(func() { twin.jobs.launch(&coordinator{job: job}) })
		c.main.Sleep(50 * time.Millisecond)
		c.check(staged != 0, "the twin has staged nothing")

		c.nodes[1], held = saved, false
		saved.Resume()
		job = c.wantEnd(job.Id, pb.Job_DONE)
		c.check(job.Attempt != staged, "attempt %d has committed with the twin's piece", staged)
	})
}

func TestSpansAreNotCopiedUnlessSomeAreLeft(t *testing.T) {
	spans := []*pb.Span{keys.Prefix([]byte("a/")), keys.Prefix([]byte("c/"))}
	for _, leave := range [][]*pb.Span{nil, {keys.Prefix([]byte("b/"))}} {
		if got := specOf(&pb.Job{Leave: leave}, spans).Spans; !slices.Equal(got, spans) {
			t.Errorf("leaving %v gives other spans, or copies: %v", leave, got)
		}
	}
	if got := specOf(&pb.Job{Leave: spans[:1]}, spans).Spans; len(got) != 1 || string(got[0].Start) != "c/" {
		t.Errorf("leaving the first span gives %v", got)
	}
}
