package check

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A transaction whose amounts do not cancel may be the job that puts a balance right. So it is blamed only if it moves a group's
// sum away from zero, or across it. That takes the sums of the groups that are not zero. They are only ever in memory, and a
// survey finds them again after a takeover or an erasure.

// sums has the groups that are not zero.
type sums struct {
	byGroup map[string]*apd.Decimal
	bytes   int
}

func newSums() *sums { return &sums{byGroup: map[string]*apd.Decimal{}} }

func (s *sums) set(group string, sum *apd.Decimal) {
	const groupBytes = 96
	if s.byGroup[group] != nil {
		delete(s.byGroup, group)
		s.bytes -= groupBytes + len(group)
	}
	if !sum.IsZero() {
		s.byGroup[group], s.bytes = sum, s.bytes+groupBytes+len(group)
	}
}

func worsens(before, after *apd.Decimal) bool {
	return before.Sign()*after.Sign() < 0 || new(apd.Decimal).Abs(after).Cmp(new(apd.Decimal).Abs(before)) > 0
}

// ledger judges one interval's steps. It changes its sums only once the whole interval has been read.
type ledger struct {
	// before is nil if the sums are not known.
	before  *sums
	changed map[string]*apd.Decimal
	tallies *rows.Findings
}

func (l *ledger) judge(steps []*pb.Break) error {
	for _, b := range steps {
		t := &pb.CheckTally{Tag: b.Tag, User: b.User, First: b.At, Last: b.At, FirstTransaction: b.Transaction}
		worse, err := l.move(b)
		switch {
		case err != nil:
			return err
		case l.before != nil && !worse:
			t.Mends = 1
		case l.before == nil || b.Reason != "": // the other side of a mended row may have yet to be mended
			t.Breaks, t.Unsure = 1, 1
		default:
			t.Breaks = 1
		}
		l.tallies.AddTally(t)
	}
	return nil
}

// move adds a step to its group's sum, and reports whether that made it worse.
func (l *ledger) move(b *pb.Break) (bool, error) {
	after, err := amountOf(b)
	if err != nil || l.before == nil {
		return false, err
	}
	before := l.changed[b.Group]
	if before == nil {
		if before = l.before.byGroup[b.Group]; before == nil {
			before = new(apd.Decimal)
		}
	}
	decimal.Add(after, before)
	l.changed[b.Group] = after
	return worsens(before, after), nil
}

// survey judges the rows as of one moment, in a task of its own. Its sums stay true for as long as every transaction balances,
// so the check waits for it only once it has found one that does not.
type survey struct {
	at     int64
	cancel context.CancelFunc
	ended  atomic.Bool
	signal sched.Signal

	// broken counts rows and groups. sums is nil if too many groups are not zero, and broken then counts only some.
	broken uint64
	sums   *sums
	took   time.Duration
	err    error
}

var errTooManySums = errors.New("too many groups are not zero")

func (s *Service) startSurvey(ctx context.Context, tasks *sched.Group, c *pb.Check, at int64) *survey {
	v := &survey{at: at, signal: s.Runtime.NewSignal(), sums: newSums()}
	ctx, v.cancel = s.Runtime.WithCancel(ctx)
	tasks.Go(func() {
		defer v.cancel()
		began := s.Runtime.Mono()
		if v.err = v.run(ctx, &interval{Service: s, check: c, to: at}); errors.Is(v.err, errTooManySums) {
			v.sums, v.err = nil, nil
		}
		v.took = s.Runtime.Mono() - began
		v.ended.Store(true)
		v.signal.Notify()
	})
	return v
}

// run takes one scan if the books balance. Otherwise it takes more, for the sums in the buckets that do not.
func (v *survey) run(ctx context.Context, w *interval) error {
	found, _, err := w.total(ctx, keys.MaxBucketBits)
	if v.broken = found.GetBroken(); err != nil {
		return err
	}
	return w.imbalances(ctx, found.GetBuckets(), func(steps []*pb.Break) error {
		v.broken += uint64(len(steps))
		for _, b := range steps {
			sum, err := amountOf(b)
			if err != nil {
				return err
			}
			if v.sums.set(b.Group, sum); v.sums.bytes > w.limits.sums {
				return errTooManySums
			}
		}
		return nil
	})
}
