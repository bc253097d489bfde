package fix

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Staging is a fix's plan, whose versions the ranges have. It is for one task at a time.
//
// After Begin, and after each Advance that succeeds, they have just what the fix would write as of that call's timestamp.
// One that fails keeps the rounds that it has finished. The round that failed may leave some keys as of then, and the next call
// puts that right. It lists at least the same changes, and its pieces have a later round, so the ranges ignore any late ones.
type Staging struct {
	// Plan names it to the ranges, which keep it until Expires.
	Plan    uint64
	Expires int64
	// At is a timestamp up to which it has followed all its keys. Watched has every key that it writes or depends on.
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
	erasures   erasures
	source     *source
	follower   follower
	// parts divide the watched keys by how far they have been followed, the oldest first.
	parts []part
}

// part is some keys that have been followed up to a timestamp.
type part struct {
	at    int64
	spans []*pb.Span
}

// follower is what a coordinator must remember of a plan in order to keep it up to date.
type follower interface {
	// begin plans and stages everything, and returns the keys to watch.
	begin(context.Context, *pass) ([]*pb.Span, error)
	// A round calls beginRound, then note with each change of some keys since their last round that succeeded, and then follow.
	// note returns the bytes that it holds until then.
	beginRound()
	note(*pass, *pb.KeyChange) (held int)
	follow(context.Context, *pass) error
	// withdraw takes some erased keys out of the plan. They have been followed up to the pass's timestamp.
	withdraw(ctx context.Context, p *pass, erased []*pb.Span) error
	account() *pb.FixAccount
	close()
}

// IsVoid reports whether an error means that a plan must be dropped, and another begun.
// That is so once it or one of its pieces has been refused, or, before pb.GateFixErasures, once it has lost a key to an erasure.
func IsVoid(err error) bool {
	return pb.Is(err, pb.Code_ERASED) || pb.Is(err, pb.Code_INVALID) || pb.Is(err, pb.Code_REFUSED)
}

// NewStaging returns one that has yet to begin. It must be closed.
func (e *Env) NewStaging(s Spec, user string, expires int64, t *Tally, countRound func(context.Context) (uint64, error)) *Staging {
	staging := &Staging{Expires: expires, env: e, spec: s, user: user, tally: t, countRound: countRound, erasures: e.newErasures(s), source: e.newSource(s), follower: &ledger{Env: e}}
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
	p := s.newPass(0, at, false)
	if err := p.nextRound(ctx); err != nil {
		return err
	}
	watched, err := s.follower.begin(ctx, p)
	s.At, s.Watched = at, keys.Common(keys.Normalize(watched), s.spec.named())
	if s.parts = []part{{at, s.Watched}}; err != nil {
		return err
	}
	return s.checkWriters()
}

// Advance brings the plan up to a timestamp, by which only some of the watched keys may have changed.
// If they are fenced, the timestamp must be before the commit. Only the commit proves that the others' fences stood until then.
// So the others do not count as followed, and a further call, which means that there was none, reads them from where they were.
func (s *Staging) Advance(ctx context.Context, at int64, written []*pb.Span, fenced bool) error {
	if !fenced || at-s.At > unheededErasure.Microseconds() {
		s.erasures.meet(keys.Common(s.env.Erased(), s.Watched))
	}
	for spans := keys.Union(written, s.erasures.pending(s.Watched)); len(spans) > 0; spans = s.erasures.pending(s.Watched) {
		for {
			i := slices.IndexFunc(s.parts, func(p part) bool { return p.at < at && keys.Meet(p.spans, spans) })
			if i < 0 {
				break
			} else if err := s.follow(ctx, s.newPass(s.parts[i].at, at, fenced), keys.Common(s.parts[i].spans, spans)); err != nil {
				return err
			}
		}
		if err := s.withdraw(ctx, s.newPass(at, at, fenced), s.erasures.pending(spans)); err != nil {
			return err
		}
	}
	return s.checkWriters()
}

func (s *Staging) newPass(since, at int64, fenced bool) *pass {
	return &pass{Env: s.env, Spec: s.spec, at: at, tally: s.tally, source: s.source, staging: s, since: since, fenced: fenced}
}

// follow is one round. It takes what has happened to some of some spans between the pass's two timestamps.
func (s *Staging) follow(ctx context.Context, p *pass, spans []*pb.Span) error {
	var uncounted error
	counting := sched.NewGroup(p.Runtime) // beside the listing, so that it adds no round trip
	counting.Go(func() { uncounted = p.nextRound(ctx) })
	s.follower.beginRound()
	kind := &pb.ChangesQuery{Units: s.spec.Fix.GetDraft() != nil}
	erased, rest, err := p.listSomeChanges(ctx, p.withoutErased(spans), p.since, kind, func(c *pb.KeyChange) int { return s.follower.note(p, c) })
	counting.Wait()
	if err = cmp.Or(uncounted, err); err != nil {
		return err
	}
	p.noteErased(erased)
	if err := s.follower.follow(ctx, p); err != nil {
		return err
	}
	s.followed(keys.Subtract(spans, rest), p.at)
	return nil
}

// followed notes that some keys have been followed up to a timestamp, which is the latest.
func (s *Staging) followed(spans []*pb.Span, at int64) {
	if last := s.parts[len(s.parts)-1]; last.at == at {
		spans = keys.Union(spans, last.spans)
	}
	for i := range s.parts {
		s.parts[i].spans = keys.Subtract(s.parts[i].spans, spans)
	}
	s.parts = append(slices.DeleteFunc(s.parts, func(p part) bool { return len(p.spans) == 0 }), part{at, spans})
	s.At = s.parts[0].at
}
