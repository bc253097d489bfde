package keys

import (
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// RecoveryJump is how far a recovery raises a generation, a term or a counter above the highest that it finds.
// Clients may have heard of later ones from the nodes that were lost. Generations and terms must fit in 32 bits.
const RecoveryJump = 1 << 18

// Replaces reports whether one range was rebuilt in place of another, which therefore never serves again.
// Without a recovery, no range has the first key of an older one. The old one may be a little ahead of any that the recovery found.
func Replaces(next, old *pb.Range) bool {
	return next.GetGeneration() >= old.Generation+RecoveryJump/2 && next.Id != old.Id &&
		next.Id != pb.MetaRange && old.Id != pb.MetaRange && Contains(next.Span, old.Span.GetStart())
}

// InGap returns the refusal of a read that would depend on the writes in a gap.
func InGap(gap *pb.Gap) *pb.Error {
	when := "before " + hlc.Format(gap.Until)
	if gap.After != 0 {
		when = "between " + hlc.Format(gap.After) + " and " + hlc.Format(gap.Until)
	}
	err := pb.Errorf(pb.Code_TOO_OLD, "the keys %s were recovered after a loss of nodes, and may lack writes from %s", Format(gap.Span), when)
	err.Earliest, err.InGap = gap.Until, true
	return err
}
