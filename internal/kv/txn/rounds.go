package txn

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A transaction must be stamped after a round of the timekeepers that left after it arrived: see package timekeep. A lock's stamp
// only bounds that timestamp from below. So a busy node prepares while the round is out, and sends the commit, which carries its
// clock, once it has heard the round. test/models/commit searches the rule.

// Rounds is a node's rounds with the timekeepers. timekeep.Rounds implements it, and explains the methods.
type Rounds interface {
	Heard() (round uint64, err error)
	AwaitRound(ctx context.Context, round uint64) error
	Small() bool
	NoteQuorumAcked(at int64)
}

// errSmall sends a transaction back to its anchor, where it will wait for its range's quorum too.
var errSmall = pb.Errorf(pb.Code_UNAVAILABLE, "the timekeepers changed while the transaction waited for them")

// afterRound calls then, perhaps inline, once a round has been heard, or with an error by a deadline in monotonic time. Round 0 has been.
func (c *Coordinator) afterRound(round uint64, deadline time.Duration, then func(error)) {
	if round == 0 {
		then(nil)
	} else if heard, _ := c.cfg.Rounds.Heard(); heard >= round {
		then(c.checkNotSmall())
	} else if !c.spawn(func() { then(c.hearRound(round, deadline)) }) {
		then(errStopping)
	}
}

func (c *Coordinator) hearRound(round uint64, deadline time.Duration) error {
	ctx, cancel := c.until(deadline)
	defer cancel()
	if err := c.cfg.Rounds.AwaitRound(ctx, round); err != nil {
		return err
	}
	return c.checkNotSmall()
}

func (c *Coordinator) checkNotSmall() error {
	if c.cfg.Rounds.Small() {
		return errSmall
	}
	return nil
}

// afterOwnRound has a member go on once its round has been heard, or refuses it.
func (c *Coordinator) afterOwnRound(m *member, goOn func()) {
	c.afterRound(m.round, m.deadline, func(err error) {
		if err != nil {
			m.answer(pb.Failure(err))
		} else {
			goOn()
		}
	})
}
