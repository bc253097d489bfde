package replica

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Lane is a kind of read. A read waits only behind others of its kind.
type Lane int

// The lanes. A rewind's plan and its preview keep dozens of full pages waiting, and an application's scan of ten rows must not stand behind them.
const (
	Gets Lane = iota
	Scans
	Plans
)

// smallPage is the largest limit with which a page is read alongside gets, not behind scans.
const smallPage = 256

func getsUnless(bulk bool) Lane {
	if bulk {
		return Scans
	}
	return Gets
}

func laneOf(p *pb.Page) Lane {
	bulk := p.Limit == 0 || p.Limit > smallPage || rows.Evaluates(p) // a filter may read a whole page for one row
	if p.GetChosen() != nil || p.GetActivity() != nil || bulk && (p.GetChains() != nil || p.GetPlan() != nil || p.GetFix() != nil) {
		return Plans
	}
	return getsUnless(bulk)
}
