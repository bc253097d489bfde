package drill

import (
	"cmp"
	"context"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
	"github.com/ebbkv/ebb/internal/harness/drill/team"
)

// digest stands for some transactions, by their commit timestamps. Those of workers add up.
type digest struct {
	Count    int
	Checksum uint64
}

func digestOf(times ...int64) (d digest) {
	for _, at := range times {
		d = d.plus(digest{1, dataset.Mix(uint64(at))})
	}
	return d
}

func (d digest) plus(other digest) digest {
	return digest{d.Count + other.Count, d.Checksum + other.Checksum}
}

// audited is what the journals of one worker, or of all, say of the incident.
type audited struct {
	Bad, Reissued, Unbalanced int
	FirstBad, LastBad         int64
	Effects                   []ledgerEffect // one for each rewind
}

type ledgerEffect struct {
	Undone          int
	Kept, Discarded digest
}

func (f *audited) add(other audited) {
	f.Bad, f.Reissued, f.Unbalanced = f.Bad+other.Bad, f.Reissued+other.Reissued, f.Unbalanced+other.Unbalanced
	f.FirstBad, f.LastBad = min(cmp.Or(f.FirstBad, other.FirstBad), cmp.Or(other.FirstBad, f.FirstBad)), max(f.LastBad, other.LastBad)
	for i, e := range other.Effects {
		sum := f.Effects[i]
		f.Effects[i] = ledgerEffect{sum.Undone + e.Undone, sum.Kept.plus(e.Kept), sum.Discarded.plus(e.Discarded)}
	}
}

// audit judges everything against the workers' journals, once traffic has stopped.
func (l *ledgerDrill) audit(ctx context.Context) error {
	l.tell("Auditing the books against the service's journal.")
	mine, err := l.auditOwn(ctx)
	if err != nil {
		return err
	}
	all, err := team.Exchange(ctx, l.team, mine)
	if err != nil {
		return err
	}
	found, out := all[0], l.report.Ledger
	for _, other := range all[1:] {
		found.add(other)
	}
	l.report.Corrupt, out.Reissued, out.Unbalanced = found.Bad, found.Reissued, found.Unbalanced
	if len(l.rewinds) == 0 {
		return nil
	}
	first := found.Effects[0]
	out.Undone, out.Kept, out.Discarded = first.Undone, first.Kept.Count, first.Discarded.Count
	if l.team.Leads() {
		l.judgeSupport(found)
	}
	return nil
}

func (l *ledgerDrill) auditOwn(ctx context.Context) (audited, error) {
	now, err := l.Client.Now(ctx)
	if err == nil {
		err = l.readBooks(ctx, now)
	}
	if err == nil {
		err = l.service.Resolve(ctx, l.Client)
	}
	if err != nil {
		return audited{}, err
	}
	var rewinds []ledger.Rewind
	for _, r := range l.rewinds {
		rewinds = append(rewinds, r.Rewind)
	}
	v := l.service.Replay(rewinds, l.books)
	found := audited{Bad: v.Bad, Reissued: v.Reissued, FirstBad: v.FirstBad, LastBad: v.LastBad}
	for _, b := range l.books {
		found.Unbalanced += b.Unbalanced
	}
	for _, e := range v.Effects {
		found.Effects = append(found.Effects, ledgerEffect{e.Undone, digestOf(e.Kept...), digestOf(e.Discarded...)})
	}
	return found, nil
}

// judgeSupport checks what the store told the leader during the incident.
func (l *ledgerDrill) judgeSupport(found audited) {
	if !l.Untagged {
		l.record.Check(found.LastBad <= int64(l.frozenAt), "a bad invoice committed at %d, after the freeze at %v", found.LastBad, l.frozenAt)
		l.record.Check(int64(l.activity.FirstWrite) == found.FirstBad && int64(l.activity.LastWrite) == found.LastBad,
			"the activity shows bad writes from %v to %v, want %d to %d", l.activity.FirstWrite, l.activity.LastWrite, found.FirstBad, found.LastBad)
	}
	for i, r := range l.rewinds {
		want, got := found.Effects[i], r.job.Account
		l.record.Check(got.Undone == uint64(want.Undone) && got.Kept == uint64(want.Kept.Count) && got.Discarded == uint64(want.Discarded.Count) && got.Cut == 0,
			"rewind %d reports %s; the journal gives %d undone, %d kept and %d discarded", r.job.ID, describeAccount(got), want.Undone, want.Kept.Count, want.Discarded.Count)
		for fate, times := range map[client.Fate]digest{client.Kept: want.Kept, client.Discarded: want.Discarded, client.Cut: {}} {
			l.record.Check(r.listed[fate] == times, "rewind %d lists %d transactions as %v, which are not the journal's %d", r.job.ID, r.listed[fate].Count, fate, times.Count)
		}
		l.report.Cut += got.Cut
	}
}
