package sim

import (
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func init() {
	repairing = append(repairing, work{4, "audit", (*actor).auditAndApply})
}

// auditAndApply reads the data as a preview would leave it, and often commits that preview a little later.
func (a *actor) auditAndApply() {
	of := a.anyRewind()
	preview, id := a.audit(of, pick(a.world, everything, a.spans()))
	if id == "" || a.world.OneIn(2) || of.undoes == nil && !of.Given() { // a plain one would be refused for the writes since
		return
	}
	a.process.Sleep(a.world.Spread(time.Microsecond, 200*time.Millisecond))
	of.Audit, of.preview = preview, id
	a.rewind(of)
}

// audit is preview with a view of some spans. It returns the preview's id if it has read that.
func (a *actor) audit(of *rewind, spans []check.Span) (r *check.Read, id string) {
	ctx, cancel := a.context()
	defer cancel()
	r, asked := a.planRead(of), *of
	r.Of = &asked.Rewind
	var err error
	if r.Report, r.At, id, err = a.asker().Audited(ctx, a.planOf(of), spans); id != "" {
		a.counts["view checked"]++
	}
	r.AsOf = r.At
	a.finishRewind(&r.Call, err)
	a.show(&r.Call, []any{r.At, id, r.Report.View != nil, err})
	return r, id
}

// doubt lists the good transactions whose conditions a recent repair has taken the ground from.
func (a *actor) doubt(of *rewind) {
	if of.undoes == nil && !of.Given() {
		return
	}
	ctx, cancel := a.context()
	defer cancel()
	doubts, err := a.client.RewindDoubts(ctx, of.id)
	if a.logf(a.address, "doubts of %s: %d, %v", of.Name, len(doubts.Transactions), err); err != nil || len(doubts.Searched) > 0 || doubts.Unchecked > 0 {
		return
	}
	of.Doubted, of.DoubtedSince, of.DoubtsUnseen = []int64{}, int64(doubts.Since), nil
	for _, id := range doubts.Overwrote {
		of.DoubtsUnseen = append(of.DoubtsUnseen, int64(id.At()))
	}
	for _, t := range doubts.Transactions {
		of.Doubted = append(of.Doubted, int64(t.At))
	}
	a.counts["doubts checked"]++
	a.counts["doubtful transactions"] += len(of.Doubted)
}
