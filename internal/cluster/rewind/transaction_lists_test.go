package rewind

import (
	"context"
	"crypto/sha256"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// listOf returns a list of two transactions.
func listOf(n uint64) (*pb.TransactionList, keys.TransactionSet) {
	ids := keys.TransactionSet{}.Append(4*n, 1).Append(4*n+2, 1)
	digest := sha256.Sum256(ids)
	return &pb.TransactionList{Digest: digest[:], Count: 2}, ids
}

func (c *cluster) putIDs(list *pb.TransactionList, offset uint64, ids []byte) (uint64, error) {
	stored, err := c.nodes[0].jobs.PutTransactionList(context.Background(), &pb.PutTransactionList{List: list, Offset: offset, Ids: ids})
	return stored.GetIds(), err
}

func (c *cluster) useList(list *pb.TransactionList) error {
	return c.nodes[0].jobs.cfg.Meta.Update(context.Background(), func(tx *meta.Tx) error {
		return useTransactionList(tx, &pb.Job{To: c.epoch, Rule: &pb.Rule{Filter: &pb.Filter{List: list}}})
	})
}

func TestOnlyAWholeListOfTransactionsIsUsed(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		list, ids := listOf(1)
		for range 2 {
			n, err := c.putIDs(list, 0, ids.Slice(0, 1))
			c.check(n == 1 && err == nil, "%d are stored: %v", n, err)
		}
		_, err := c.nodes[1].jobs.LoadList(context.Background(), list)
		c.check(pb.Is(err, pb.Code_TOO_OLD) && c.useList(list) != nil, "half of a list was used: %v", err)
		_, _ = c.putIDs(list, 1, ids.Slice(1, 2))
		loaded, err := c.nodes[1].jobs.LoadList(context.Background(), list)
		c.check(string(loaded) == string(ids), "loaded %x: %v", loaded, err)

		other, _ := listOf(2)
		_, _ = c.putIDs(other, 0, ids)
		_, err = c.nodes[1].jobs.LoadList(context.Background(), other)
		c.check(pb.Is(err, pb.Code_INVALID), "ids under another list's digest: %v", err)
	})
}

func TestUnusedListsOfTransactionsGiveWayAndExpire(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		put := func(n uint64) error {
			list, ids := listOf(n)
			_, err := c.putIDs(list, 0, ids)
			return err
		}
		jobs := c.nodes[0].jobs
		wantKept := func(want int) {
			c.check(jobs.dropExpiredLists(context.Background()) == nil, "the sweep failed")
			pieces, err := jobs.cfg.Meta.List(context.Background(), listPiecePrefix)
			c.check(len(pieces) == want, "%d are kept, want %d: %v", len(pieces), want, err)
		}
		used, _ := listOf(1)
		c.check(put(1) == nil && c.useList(used) == nil, "the first was refused")
		for n := range uint64(maxUnusedLists) {
			c.check(put(n+2) == nil, "list %d was refused", n+2)
		}
		c.check(pb.Is(put(999), pb.Code_OVERLOADED), "a list that was just sent lost its place")
		c.main.Sleep(idleAfter)
		c.check(put(999) == nil, "idle lists kept their places")
		wantKept(1 + maxUnusedLists)

		jobs.cfg.Clock.Forward(c.now() + 2*listLife.Microseconds())
		policy := &pb.Policy{Horizon: c.now(), Pins: []*pb.Pin{{At: c.epoch}}}
		jobs.cfg.Policy = func() *pb.Policy { return policy }
		c.main.Sleep(listSweepEvery)
		wantKept(1)
		policy.Pins = nil
		c.main.Sleep(listSweepEvery)
		wantKept(0)
	})
}

func TestASavedPreviewsListGivesWayOnlyToItsOwnUsers(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		jobs := c.nodes[0].jobs
		save := func(user string, list *pb.TransactionList) string {
			question := &pb.PreviewRewind{Rule: &pb.Rule{Filter: &pb.Filter{List: list}}}
			saved, err := jobs.SavePreview(context.Background(), user, &pb.SavePreview{Plan: &pb.StartRewind{}, Question: question})
			c.check(err == nil, "saving failed: %v", err)
			return saved.GetId()
		}
		kept, ids := listOf(1)
		_, _ = c.putIDs(kept, 0, ids)
		save("support", kept)
		for n := range uint64(maxUnusedLists) {
			list, ids := listOf(n + 2)
			c.main.Sleep(idleAfter / 100)
			_, _ = c.putIDs(list, 0, ids)
		}
		c.check(c.useList(kept) == nil, "another user's list is gone")
		var large []string
		for n := range byte(3) {
			large = append(large, save("analyst", &pb.TransactionList{Digest: []byte{n}, Count: keys.MaxListedTransactions}))
		}
		_, err := jobs.GetPreview(context.Background(), large[0])
		c.check(pb.Is(err, pb.Code_NOT_FOUND), "one user's previews hold any number of ids: %v", err)
	})
}
