package fix

import (
	"context"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A revert that passed over a misnamed field would mend the rest of each row, and report success. So each name is looked for first.

var errFieldFound = errors.New("a chosen write has changed the field")

// checkFields returns NOT_FOUND if a revert is limited to some fields, and the chosen writes have changed others but not one of those.
// Without that limit, an additive name only describes the data, and what it fails to describe is listed as a conflict.
func (p *pass) checkFields(ctx context.Context) error {
	revert, committed := p.Fix.GetRevert(), p.Fix.Job != 0 && p.staging == nil
	if len(revert.GetFields()) == 0 || committed {
		return nil
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(revert.Fields, revert.Additive)))) {
		if found, err := p.changed(ctx, name); err != nil {
			return err
		} else if found {
			continue
		}
		if others, err := p.changed(ctx); !others {
			return err
		}
		return pb.Errorf(pb.Code_NOT_FOUND, "no chosen write that is in force has changed a field named %.200q, so nothing is reverted; "+
			"name a top-level field just as the JSON spells it", name)
	}
	return nil
}

// changed previews, key by key, the revert of some fields or else of all. It stops as soon as that concerns a write.
func (p *pass) changed(ctx context.Context, fields ...string) (bool, error) {
	alone := &pass{Env: p.Env, Spec: p.Spec, at: p.at, tally: new(Tally)}
	alone.Fix, alone.Rule = p.Fix.CloneVT(), p.Rule.CloneVT()
	alone.Fix.Source, alone.Rule.Dependents = &pb.Fix_Revert{Revert: &pb.FixRevert{Fields: fields}}, pb.Rule_CUT
	tasks, err := alone.divide(ctx, p.Spans, alone.query())
	if err != nil {
		return false, err
	}
	err = alone.deal(ctx, pb.Progress_COUNTING, tasks, func(_ *pb.FixWork, result *pb.FixResult) error {
		// A value that is not JSON is listed whatever the name.
		if a := result.Account; a.GetFixed() > 0 || slices.ContainsFunc(a.GetReasons(), func(r *pb.ReasonCount) bool { return r.Reason != pb.FixReason_NOT_JSON }) {
			return errFieldFound
		}
		return nil
	})
	if errors.Is(err, errFieldFound) {
		return true, nil
	}
	return false, err
}
