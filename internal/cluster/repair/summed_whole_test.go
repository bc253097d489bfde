package repair

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// summedWhole returns a plan of 2,000 invoices that their checksum has counted.
func summedWhole(t *testing.T) (*store, *Plan) {
	s, to := invoices(t, 2000)
	p := s.sliced(to, counters)
	if s.round(p, 1); !p.census.sliceAt(to + 1).round.summedWhole {
		t.Fatal("the checksum was not enough")
	}
	return s, p
}

func TestHoldingSlicesAfterAChecksumCountsNothingAgain(t *testing.T) {
	t.Parallel()
	s, p := summedWhole(t)
	s.must(p.holdAll(t.Context()))
	if s.round(p, 1); p.Account().Undone != 1980 || p.Account().Kept != 20 {
		t.Errorf("the account is %v", p.Account())
	}
}

func TestAListingAfterAChecksumHasTheLeftKeys(t *testing.T) {
	t.Parallel()
	s, p := summedWhole(t)
	page, _, err := p.Transactions(t.Context(), &pb.TransactionsQuery{})
	if s.must(err); len(page) != 20 {
		t.Fatalf("%d transactions are listed", len(page))
	}
	for _, txn := range page {
		if len(txn.Writes) != 4 {
			t.Fatalf("a transaction is listed as %v", txn)
		}
	}
}

// Only an undo may take it from a checksum that all its transactions are short.
func TestARewindOfTransactionsThatAllWroteOutsideIsRefused(t *testing.T) {
	t.Parallel()
	s, to := invoices(t, 2000)
	p := s.plan(to, pb.Rule_KEEP, counters)
	p.Leave = nil // so each has one of its four writes outside
	p.env.SliceWrites, p.env.CensusWrites = 1000, 10
	if s.round(p, 1); p.Account().Outside != 1980 || p.Refusal(nil) == nil {
		t.Errorf("the account is %v, and the refusal %v", p.Account(), p.Refusal(nil))
	}
}
