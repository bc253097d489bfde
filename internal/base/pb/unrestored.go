package pb

import "github.com/ebbkv/ebb/internal/base/hlc"

// CheckRestored refuses a timestamp that only the cluster before a restore can have given out.
// Its holder may have seen writes that this cluster lacks.
func (p *Policy) CheckRestored(at int64) error {
	for _, u := range p.GetUnrestored() {
		if u.After < at && at < u.Before {
			err := Errorf(Code_TOO_OLD, "the cluster has no history at %s: it was restored to %s, and its own history begins at %s",
				hlc.Format(at), hlc.Format(u.After), hlc.Format(u.Before))
			err.RestoredTo, err.Earliest = u.After, u.Before
			return err
		}
	}
	return nil
}

// Restoring reports whether the policy is the one that a restored cluster's founder starts with. Its Unrestored has no end yet.
func (p *Policy) Restoring() bool { return len(p.GetUnrestored()) > 0 && !p.IsRead() }

// CheckRestoredIn is CheckRestored for a transaction's conditions that nothing has changed since a timestamp.
func (p *Policy) CheckRestoredIn(req *Request) error {
	for _, c := range req.GetTxn().GetConditions() {
		if err := p.CheckRestored(c.GetAt()); err != nil && c.Target == Condition_UNCHANGED_SINCE && !req.Meta {
			return err
		}
	}
	return nil
}
