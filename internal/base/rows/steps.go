package rows

import (
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Steps adds up a check's amounts by commit and group.
type Steps struct {
	byID    map[stepID]*step
	excused map[stepID]bool
	// Bytes is about how much memory they take.
	Bytes int
}

const stepBytes = 320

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

// Excuse notes that a commit gave a group the amount of a row that had none. Without a group, it covers all of the commit's.
func (s *Steps) Excuse(b *pb.Break) {
	if s.excused == nil {
		s.excused = map[stepID]bool{}
	}
	if id := (stepID{b.Commit(), strings.Clone(b.Group)}); !s.excused[id] {
		s.excused[id], s.Bytes = true, s.Bytes+stepBytes/4+len(b.Group)
	}
}

// Left returns, in order, the steps that have not cancelled. Those that are excused have a Reason.
func (s *Steps) Left() (left []*pb.Break) {
	for id, sum := range s.byID {
		if s.excused[id] || s.excused[stepID{CommitKey: id.CommitKey}] {
			sum.Reason = "the transaction replaced a row that could not be judged"
		}
		if !sum.amount.IsZero() {
			sum.Amount, left = decimal.Format(&sum.amount), append(left, sum.Break)
		}
	}
	slices.SortFunc(left, (*pb.Break).Compare)
	return left
}
