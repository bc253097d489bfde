package fix

import (
	"bytes"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Staging is a fix's plan, whose versions the ranges have. It is for one task at a time.
//
// After Begin, and after each Advance that succeeds, they have just what the fix would write as of that call's timestamp.
// One that fails may leave some keys as of then, and the next puts that right. It lists at least the same changes, and
// its pieces have a later round, so the ranges ignore any late ones.
type Staging struct {
	// Plan names it to the ranges, which keep it until Expires.
	Plan    uint64
	Expires int64
	// At is the timestamp that it is of. Watched has every key that it writes or depends on.
	At      int64
	Watched []*pb.Span
	// Saved, if the caller sets it, says that the fix carries out a saved preview.
	Saved bool

	env   *Env
	spec  Spec
	user  string
	tally *Tally
	// countRound returns a number above any that the job has had.
	countRound func(context.Context) (uint64, error)
	// erased has the keys that it has planned without.
	erased   []*pb.Span
	source   *source
	follower follower
	// unread has the watched keys that the last round took on trust, and readAt is when they were last read.
	unread []*pb.Span
	readAt int64
}

// follower is what a coordinator must remember of a plan in order to keep it up to date.
type follower interface {
	// begin plans and stages everything, and returns the keys to watch.
	begin(context.Context, *pass) ([]*pb.Span, error)
	// follow takes the changes since the last call that succeeded, in the order of keys.
	follow(context.Context, *pass, []*pb.KeyChange) error
	account() *pb.FixAccount
	close()
}

// IsVoid reports whether an error means that a plan must be dropped, and another begun.
// That is so once it has lost a key to an erasure, or it or one of its pieces has been refused.
func IsVoid(err error) bool {
	return pb.Is(err, pb.Code_ERASED) || pb.Is(err, pb.Code_INVALID) || pb.Is(err, pb.Code_REFUSED)
}

// NewStaging returns one that has yet to begin. It must be closed.
func (e *Env) NewStaging(s Spec, user string, expires int64, t *Tally, countRound func(context.Context) (uint64, error)) *Staging {
	staging := &Staging{Expires: expires, env: e, spec: s, user: user, tally: t, countRound: countRound, erased: e.Erased(), source: e.newSource(s), follower: &ledger{Env: e}}
	if s.Fix.GetDraft() != nil {
		staging.follower = new(draftPlan)
	}
	return staging
}

// Close gives back its memory. The ranges keep its versions.
func (s *Staging) Close() { s.follower.close() }

// Account counts what it would do.
func (s *Staging) Account() *pb.FixAccount {
	a := s.follower.account()
	a.Conflicts = nil // so it names no key, and no erasure concerns it
	all := a.LaterWriters
	a.LaterWriters = nil
	for _, w := range all {
		if w.First > s.spec.Fix.At { // Each round has counted its writes again, and release 0.6.0 could not read a record with First.
			a.LaterWriters = append(a.LaterWriters, &pb.LaterWriter{Tag: w.Tag, User: w.User})
		}
	}
	return a
}

// checkWriters refuses a saved preview once a writer that it did not name has put an additive amount. Only a person can tell
// whether that writer set the amount outright. It refuses any revert whose writers are too many to tell the new ones.
func (s *Staging) checkWriters() error {
	if len(s.spec.Fix.GetRevert().GetAdditive()) == 0 {
		return nil
	} else if err := s.follower.account().CheckLaterWriters(); err != nil || !s.Saved {
		return err
	} else if unnamed := s.Account().LaterWriters; len(unnamed) > 0 {
		return pb.Errorf(pb.Code_REFUSED, "since the preview, which did not name them, writes %s have put the additive amounts; "+
			"if they set an amount outright, the fix would subtract too much: preview it again, and check them", pb.FormatLaterWriters(unnamed))
	}
	return nil
}

// nextRound lets the pass stage keys that it has staged already.
func (p *pass) nextRound(ctx context.Context) error {
	s := p.staging
	round, err := s.countRound(ctx)
	if err != nil {
		return err
	} else if s.Plan == 0 {
		s.Plan = round
	}
	p.stage = &pb.Stage{Job: s.spec.Fix.Job, Expires: s.Expires, Fix: &pb.FixPiece{Plan: s.Plan, Round: round, Fenced: p.fenced}}
	return nil
}

// Begin plans and stages the whole fix as of a timestamp. After an error the plan is void.
func (s *Staging) Begin(ctx context.Context, at int64) error {
	p := &pass{Env: s.env, Spec: s.spec, at: at, tally: s.tally, source: s.source, staging: s}
	if err := p.nextRound(ctx); err != nil {
		return err
	}
	watched, err := s.follower.begin(ctx, p)
	s.At, s.Watched = at, keys.Common(keys.Normalize(watched), s.spec.named())
	if err != nil {
		return err
	}
	return s.checkWriters()
}

// Advance brings the plan up to a timestamp, by which only some of the watched keys may have changed.
// If they are fenced, the timestamp must be before the commit. Only the commit proves that the others' fences stood until then.
// So a further call, which means that there was none, first reads those.
func (s *Staging) Advance(ctx context.Context, at int64, written []*pb.Span, fenced bool) error {
	if len(written) == 0 {
		return nil
	}
	if len(s.unread) > 0 {
		if err := s.follow(ctx, s.readAt, s.At, s.unread, false); err != nil {
			return err
		}
		s.unread = nil
	}
	err := s.follow(ctx, s.At, at, written, fenced)
	if err == nil {
		s.unread, s.readAt, s.At = keys.Subtract(s.Watched, written), s.At, at
	}
	return err
}

// follow is one round, which takes what has happened to some spans between two timestamps.
func (s *Staging) follow(ctx context.Context, since, at int64, spans []*pb.Span, fenced bool) error {
	p := &pass{Env: s.env, Spec: s.spec, at: at, tally: s.tally, source: s.source, staging: s, since: since, fenced: fenced}
	var changes []*pb.KeyChange
	var uncounted error
	counting := sched.NewGroup(p.Runtime) // beside the listing, so that it adds no round trip
	counting.Go(func() { uncounted = p.nextRound(ctx) })
	erased, err := p.listChanges(ctx, spans, since, &pb.ChangesQuery{Units: s.spec.Fix.GetDraft() != nil}, func(c *pb.KeyChange) { changes = append(changes, c) })
	counting.Wait()
	switch {
	case uncounted != nil:
		return uncounted
	case err != nil:
		return err
	case len(keys.Subtract(erased, s.erased)) > 0: // it may have missed their last writes
		return errErased
	}
	slices.SortStableFunc(changes, func(a, b *pb.KeyChange) int { return bytes.Compare(a.Key, b.Key) })
	if err := s.follower.follow(ctx, p, changes); err != nil {
		return err
	}
	return s.checkWriters()
}
