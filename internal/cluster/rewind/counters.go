package rewind

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/lowered"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// A job leaves every declared counter, or is the undo of a rewind and has shown that it lowers none. A counter may be declared
// while the job runs, so the transaction that decides the job checks that against the settings, which are in the same range.

var errNewCounters = pb.Errorf(pb.Code_CONFLICT, "some of its keys have been declared counters")

// unheededCounters returns the counters that the job may change, and has not allowed for.
func (c *coordinator) unheededCounters() []*pb.Span {
	unheeded := keys.Subtract(keys.CountersOf(c.settings.Settings).Spans(), c.job.Leave)
	if len(unheeded) == 0 {
		return nil
	} else if unheeded = keys.Common(unheeded, c.asked); c.job.Rule.GetUndoes() != 0 {
		return keys.Subtract(unheeded, c.numbers.Watched)
	}
	return unheeded
}

// checkNoNewCounters is part of the transaction that decides the job.
func (c *coordinator) checkNoNewCounters(tx *meta.Tx) error {
	settings, err := tx.SettingsLike(c.settings)
	if err != nil {
		return err
	} else if c.settings = settings; len(c.unheededCounters()) > 0 {
		return errNewCounters
	}
	return nil
}

// heedNewCounters has an undo judge them from now on, and refuses any other job, whose record does not leave them.
func (c *coordinator) heedNewCounters() error {
	switch {
	case len(c.unheededCounters()) == 0:
	case c.job.Rule.GetUndoes() == 0:
		return pb.Errorf(pb.Code_REFUSED, "some of its keys were declared counters after it began, and it would not leave them: start it again")
	default:
		c.numbers = lowered.Of(c.job, c.asked, c.settings.Settings)
	}
	return nil
}
