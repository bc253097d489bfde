// Package freeze adds, lists and releases freezes.
//
// A freeze is recorded in the meta range and then logged by every range of its spans. The ranges enforce
// it; the record is what makes it visible and lets it be released. So the record comes first and goes
// last, and a call that is cut short is finished by running it again, on any node.
package freeze

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/stopwatch"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/timekeep"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	prefix = "freeze/"
	// maxPerOwner keeps one user's freezes from slowing every write, or from keeping out another's.
	maxPerOwner = 64
	// A check has places of its own for each user that it freezes, so that one user's many tags shield no other writer.
	// maxPerFrozenUser bounds those of all an owner's checks, which may come and go.
	maxPerCheck, maxPerFrozenUser = 256, 1024
	longest                       = 365 * 24 * time.Hour
)

// Service serves the requests about freezes.
type Service struct {
	Meta    *meta.DB
	Router  *route.Router
	Clock   *hlc.Clock
	Order   timekeep.Order
	Runtime sched.Runtime
	Logger  *slog.Logger
	// Abandoned is the keys that can never be written again, and so need no freeze.
	Abandoned []*pb.Span
}

// Handle serves AddFreeze, ReleaseFreeze and ListFreezes. The request has passed kinds.Check.
func (s Service) Handle(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	list := new(pb.FreezeList)
	var err error
	switch op := req.Op.(type) {
	case *pb.Request_AddFreeze:
		list.Freezes = make([]*pb.Freeze, 1)
		list.Freezes[0], err = s.add(ctx, req.Call, req.User, op.AddFreeze)
	case *pb.Request_ReleaseFreeze:
		err = s.release(ctx, req.Call, op.ReleaseFreeze)
	default:
		err = s.Meta.Update(ctx, func(tx *meta.Tx) (err error) {
			list.Freezes, _, err = read(tx)
			return err
		})
	}
	return &pb.Response{Result: &pb.Response_Freezes{Freezes: list}}, err
}

func (s Service) add(ctx context.Context, call *pb.Call, owner string, add *pb.AddFreeze) (*pb.Freeze, error) {
	if err := CheckTTL(add.Ttl); err != nil {
		return nil, err
	}
	steps := stopwatch.New(s.Runtime)
	ctx = steps.Watch(ctx)
	// The freeze's timestamp is to divide the writes that were acknowledged before it from those that begin after it.
	if _, _, err := s.Order.Round(ctx); err != nil {
		return nil, err
	}
	steps.Lap("timekeepers")
	f := new(pb.Freeze)
	err := s.Meta.For(call).Once(ctx, f, func(tx *meta.Tx) error {
		next, err := Record(tx, Adder{Owner: owner}, add)
		if err == nil {
			proto.Reset(f)
			proto.Merge(f, next)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if f, err = s.enforce(ctx, f); err == nil {
		s.Logger.Info("freeze in force", steps.LogArgs()...)
	}
	return f, err
}

// CheckTTL refuses a time, in microseconds, that no freeze may last.
func CheckTTL(ttl int64) error {
	if ttl <= 0 || ttl > longest.Microseconds() {
		return pb.Errorf(pb.Code_INVALID, "a freeze must last for more than no time, and at most a year")
	}
	return nil
}

// Adder is a user, or a check that acts in a user's name.
type Adder struct{ Owner, Check string }

// Record is the first half of adding a freeze, for a caller that has more to commit with it. Finish is the second.
func Record(tx *meta.Tx, by Adder, add *pb.AddFreeze) (*pb.Freeze, error) {
	live, expired, err := read(tx)
	if err != nil {
		return nil, err
	}
	for _, old := range expired {
		tx.Delete(prefix + old.Name)
	}
	skipped, err := tx.Skipped()
	if err != nil {
		return nil, err
	}
	f, err := added(live, by, add, tx.Now(), &skipped)
	if err == nil {
		tx.PutMessage(prefix+f.Name, f)
	}
	return f, err
}

// Finish puts a recorded freeze in force, and returns its Freeze.At. It may be repeated. It returns 0 if the freeze has been released or has expired.
func (s Service) Finish(ctx context.Context, name string, added int64) (int64, error) {
	var f *pb.Freeze
	err := s.Meta.View(ctx, func(tx *meta.Tx) error {
		live, _, err := read(tx)
		f = named(live, name)
		return err
	})
	if err != nil || f == nil || f.Added != added || f.Released {
		return 0, err
	}
	if f.At == 0 {
		if _, _, err = s.Order.Round(ctx); err == nil {
			f, err = s.enforce(ctx, f)
		}
	}
	return f.GetAt(), err
}

// enforce has the ranges log a recorded freeze, and notes from when it holds.
func (s Service) enforce(ctx context.Context, f *pb.Freeze) (*pb.Freeze, error) {
	steps := stopwatch.Of(ctx)
	steps.Lap("record")
	at, err := s.log(ctx, f)
	if steps.Lap("freeze"); err == nil {
		err = s.Order.AwaitQuorumAck(ctx, at)
	}
	if steps.Lap("timekeepers"); err == nil {
		defer steps.Lap("end")
		err = s.amend(ctx, f, func(tx *meta.Tx, stored *pb.Freeze) {
			if stored.Expires != f.Expires { // a later call has made it last longer, and has yet to say from when
				return
			}
			if stored.At == 0 {
				stored.At = at
				tx.PutMessage(prefix+f.Name, stored)
			}
			at = stored.At
		})
	}
	if err != nil {
		return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the freeze %q may hold in only some of its keys; add it again, or release it: %v", f.Name, err)
	}
	f.At = at
	return f, nil
}

// added returns the record that a request makes: a new freeze, or one of live that lasts longer.
func added(live []*pb.Freeze, by Adder, add *pb.AddFreeze, now int64, skipped *int64) (*pb.Freeze, error) {
	f := &pb.Freeze{Name: add.Name, Added: now, Spans: add.Spans, Filter: add.Filter, Expires: now + add.Ttl, Skipped: skipped, Owner: by.Owner, Check: by.Check}
	old := named(live, add.Name)
	if old == nil {
		return f, checkRoom(live, f)
	}
	switch {
	case old.Released:
		return nil, pb.Errorf(pb.Code_CONFLICT, "the release of the freeze %q has not finished; release it again, or use another name", old.Name)
	case !proto.Equal(&pb.AddFreeze{Spans: old.Spans, Filter: old.Filter}, &pb.AddFreeze{Spans: add.Spans, Filter: add.Filter}):
		return nil, pb.Errorf(pb.Code_CONFLICT, "there is a freeze %q with other keys or another filter; use another name, or release that one first", old.Name)
	}
	if old.Expires < f.Expires {
		// It may lapse in some range before that hears of the new time.
		old.At = 0
		old.Prolong(f)
	}
	return old, nil
}

// checkRoom refuses a new freeze if the places that it may take are full.
func checkRoom(live []*pb.Freeze, f *pb.Freeze) error {
	var alike, sameCheck int
	for _, other := range live {
		if other.Owner != f.Owner || (other.Check == "") != (f.Check == "") || f.Check != "" && !slices.Equal(other.Filter.GetUsers(), f.Filter.GetUsers()) {
			continue
		}
		if alike++; other.Check == f.Check {
			sameCheck++
		}
	}
	switch {
	case f.Check == "" && alike >= maxPerOwner:
		return pb.Errorf(pb.Code_LIMIT, "a user may have at most %d freezes; release one first", maxPerOwner)
	case sameCheck >= maxPerCheck || alike >= maxPerFrozenUser:
		return pb.Errorf(pb.Code_LIMIT, "a check freezes at most %d tags of one user, and an owner's checks %d; freeze them all with --tag-prefix or --only-user", maxPerCheck, maxPerFrozenUser)
	}
	return nil
}

func (s Service) release(ctx context.Context, call *pb.Call, release *pb.ReleaseFreeze) error {
	f := new(pb.Freeze)
	err := s.Meta.For(call).Once(ctx, f, func(tx *meta.Tx) error {
		live, _, err := read(tx)
		if err != nil {
			return err
		}
		old := named(live, release.Name)
		if old == nil || release.Added != 0 && release.Added != old.Added {
			return pb.Errorf(pb.Code_NOT_FOUND, "there is no freeze %q", release.Name)
		}
		old.Released = true
		proto.Reset(f)
		proto.Merge(f, old)
		tx.PutMessage(prefix+f.Name, f)
		return nil
	})
	if err != nil {
		return err
	}
	if _, err = s.log(ctx, f); err == nil {
		err = s.amend(ctx, f, func(tx *meta.Tx, _ *pb.Freeze) { tx.Delete(prefix + f.Name) })
	}
	if err != nil {
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the freeze %q may still hold in some of its keys; release it again: %v", f.Name, err)
	}
	return nil
}

// log has every range of a freeze's spans log it, and returns the highest timestamp that they answer with.
// One range without a majority does not keep the freeze from the others.
func (s Service) log(ctx context.Context, f *pb.Freeze) (int64, error) {
	served := keys.Subtract(f.Spans, s.Abandoned)
	if len(served) == 0 {
		return s.Clock.Stamp(), nil
	}
	d, err := s.Router.Divide(ctx, served)
	if err != nil {
		return 0, err
	}
	var tally route.Tally
	err = s.Router.Ask(ctx, d, route.Question{Take: tally.Take, Request: func(spans []*pb.Span) *pb.Request {
		return &pb.Request{Op: &pb.Request_Freeze{Freeze: f.Part(spans)}}
	}})
	s.Clock.Forward(tally.At)
	return tally.At, cmp.Or(err, tally.Err)
}

// amend changes the record of f, unless that has gone or is now a later freeze's.
func (s Service) amend(ctx context.Context, f *pb.Freeze, change func(tx *meta.Tx, stored *pb.Freeze)) error {
	return s.Meta.Update(ctx, func(tx *meta.Tx) error {
		e, err := tx.Get(prefix + f.Name)
		if err != nil {
			return err
		}
		stored, err := meta.Decode[pb.Freeze](e)
		if err == nil && stored.Added == f.Added {
			change(tx, stored)
		}
		return err
	})
}

// read returns the recorded freezes, by name, with their expiries as they now stand.
func read(tx *meta.Tx) (live, expired []*pb.Freeze, err error) {
	entries, err := tx.List(prefix)
	if len(entries) == 0 {
		return nil, nil, err
	}
	all, undecodable := meta.DecodeAll[pb.Freeze](entries)
	skipped, err := tx.Skipped()
	for _, f := range all {
		f.Prolong(&pb.Freeze{Expires: f.ExpiresAfter(skipped), Skipped: &skipped})
		if f.Expires > tx.Now() {
			live = append(live, f)
		} else {
			expired = append(expired, f)
		}
	}
	return live, expired, cmp.Or(undecodable, err)
}

func named(freezes []*pb.Freeze, name string) *pb.Freeze {
	if i := slices.IndexFunc(freezes, func(f *pb.Freeze) bool { return f.Name == name }); i >= 0 {
		return freezes[i]
	}
	return nil
}
