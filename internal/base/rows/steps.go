package rows

import (
	"slices"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Steps adds up a check's amounts by commit and group.
type Steps struct {
	byID map[stepID]*step
	// Bytes is about how much memory they take.
	Bytes int
}

type stepID struct {
	pb.CommitKey
	group string
}

type step struct {
	*pb.Break
	amount apd.Decimal
}

// Add adds an amount to the step that b names. It may keep b.
func (s *Steps) Add(b *pb.Break, amount *apd.Decimal) {
	const stepBytes = 320
	id := stepID{b.Commit(), b.Group}
	sum := s.byID[id]
	if sum == nil {
		if s.byID == nil {
			s.byID = map[stepID]*step{}
		}
		sum = &step{Break: b}
		s.byID[id], s.Bytes = sum, s.Bytes+stepBytes+len(b.Group)
	}
	decimal.Add(&sum.amount, amount)
}

// Left returns, in order, the steps that have not cancelled.
func (s *Steps) Left() (left []*pb.Break) {
	for _, sum := range s.byID {
		if !sum.amount.IsZero() {
			sum.Amount, left = decimal.Format(&sum.amount), append(left, sum.Break)
		}
	}
	slices.SortFunc(left, (*pb.Break).Compare)
	return left
}
