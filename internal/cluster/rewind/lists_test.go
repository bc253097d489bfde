package rewind

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// sendPiece stores, as a user, a piece whose one key is key(k).
func (c *cluster) sendPiece(user string, list *pb.KeyList, index uint32, k int) error {
	piece := &pb.ListPiece{Index: index, Keys: keys.PackList(1, func(int) []byte { return key(k) })}
	_, err := c.call(0, &pb.Request{User: user, Op: &pb.Request_StartRewind{StartRewind: &pb.StartRewind{Spans: span(0, 3), To: c.epoch, List: list, Piece: piece}}})
	return err
}

func (c *cluster) startListed(list *pb.KeyList) (*pb.Job, error) {
	return c.try(1, &pb.StartRewind{Spans: span(0, 3), To: c.epoch, List: list})
}

func TestListBelongsToOneUserAndOneRewind(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		refused := func(what string, err error) { c.check(pb.Is(err, pb.Code_INVALID), "%s: %v", what, err) }
		mine, theirs := &pb.KeyList{Id: 1, Pieces: 1, Keys: 1}, &pb.KeyList{Id: 2, Pieces: 1, Keys: 1}
		c.check(c.sendPiece("ann", mine, 0, 1) == nil && c.sendPiece("bob", theirs, 0, 2) == nil, "a piece was refused")
		refused("a piece of another user's list", c.sendPiece("bob", mine, 0, 2))
		_, err := c.startListed(theirs)
		refused("a start with another user's list", err)
		refused("a piece of it after that", c.sendPiece("ann", theirs, 0, 1))

		c.ranges[0].refusal = errDown
		job, err := c.startListed(mine)
		c.check(err == nil, "starting: %v", err)
		refused("a piece after the start", c.sendPiece("ann", mine, 0, 2))
		_, err = c.startListed(mine)
		refused("a second start", err)
		c.ranges[0].refusal = nil
		c.wantEnd(job.Id, pb.Job_DONE)
	})
}

func TestListThatIsNotWholeFailsItsRewind(t *testing.T) {
	for name, sent := range map[string]struct {
		list *pb.KeyList
		keys []int
	}{
		"a piece is missing":          {&pb.KeyList{Id: 1, Pieces: 2, Keys: 2}, []int{1}},
		"a key is missing":            {&pb.KeyList{Id: 1, Pieces: 2, Keys: 3}, []int{1, 2}},
		"the pieces are out of order": {&pb.KeyList{Id: 1, Pieces: 2, Keys: 2}, []int{2, 1}},
	} {
		simulate(t, 1, 3, func(c *cluster) {
			for i, k := range sent.keys {
				c.check(c.sendPiece("ann", sent.list, uint32(i), k) == nil, "%s: a piece was refused", name)
			}
			job, err := c.startListed(sent.list)
			c.check(err == nil, "%s: starting: %v", name, err)
			job = c.wantEnd(job.Id, pb.Job_FAILED)
			c.check(job.Failure == pb.Code_INVALID && c.ranges[1].fences == 0, "%s: got %v", name, job)
		})
	}
}

func TestListsUnderWayAreLimited(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		list := func(id uint64) *pb.KeyList { return &pb.KeyList{Id: id, Pieces: 1, Keys: 1} }
		for id := range uint64(maxUploads) {
			c.check(c.sendPiece("ann", list(id+1), 0, 1) == nil, "list %d was refused", id+1)
		}
		err := c.sendPiece("ann", list(99), 0, 1)
		c.check(pb.Is(err, pb.Code_OVERLOADED), "one list too many: %v", err)
		job, err := c.startListed(list(1))
		c.check(err == nil, "starting: %v", err)
		c.wantEnd(job.Id, pb.Job_DONE)
		c.check(c.sendPiece("ann", list(99), 0, 1) == nil, "a rewind that has ended keeps its list's place")
	})
}

func TestIdleListGivesUpItsPlace(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		list := func(id uint64) *pb.KeyList { return &pb.KeyList{Id: id, Pieces: 2, Keys: 2} }
		send := func(id uint64, index uint32) error { return c.sendPiece("ann", list(id), index, int(index)+1) }
		for id := range uint64(maxUploads) {
			c.check(send(id+1, 0) == nil, "list %d was refused", id+1)
		}
		// The first has a rewind, the second is still being sent, and the others are abandoned.
		c.check(send(1, 1) == nil, "a piece was refused")
		c.ranges[0].refusal = errDown
		running, err := c.startListed(list(1))
		c.check(err == nil, "starting: %v", err)
		c.main.Sleep(9 * time.Second)
		c.check(send(2, 1) == nil, "a piece was refused")
		c.main.Sleep(2 * time.Second)
		c.check(send(5, 0) == nil && send(6, 0) == nil, "the abandoned lists have kept their places")
		c.check(pb.Is(send(7, 0), pb.Code_OVERLOADED), "a list in use has lost its place")

		c.ranges[0].refusal = nil
		c.wantEnd(running.Id, pb.Job_DONE)
		c.check(send(3, 1) == nil, "a piece was refused")
		for i, want := range []pb.Job_Phase{pb.Job_DONE, pb.Job_FAILED} {
			job, err := c.startListed(list(uint64(i + 2)))
			c.check(err == nil, "starting: %v", err)
			c.wantEnd(job.Id, want)
		}
	})
}
