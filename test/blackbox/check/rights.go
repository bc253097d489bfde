package check

import "github.com/ebbkv/ebb/test/blackbox/record"

// checkRights wants no allowed call denied, and no forbidden one to get past the door. A fault may
// keep either from being answered at all.
func (t *trial) checkRights() {
	for _, op := range t.round.Ops {
		switch denied := op.Outcome == record.Denied; {
		case op.Forbidden && denied:
			t.Tally["rights: forbidden calls denied"]++
		case op.Forbidden && (op.Outcome == record.OK || op.Outcome == record.TooOld):
			t.violate(Trespass, op, firstKey(op), "user %q has no right to it, and it ended %s", op.User, op.Outcome)
		case denied:
			t.violate(WrongDenial, op, firstKey(op), "%s", op.Error)
		case op.User != "" && op.Outcome == record.OK:
			t.Tally["rights: allowed calls served"]++
		}
	}
	for _, c := range t.commits {
		if c.op.Forbidden && c.op.Outcome != record.OK {
			t.violate(Trespass, c.op, firstKey(c.op), "user %q has no right to it, and it was applied at %d", c.op.User, c.at)
		}
	}
}
