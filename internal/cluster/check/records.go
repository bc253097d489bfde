package check

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/storage/query"
)

const (
	// BackedUp is the prefix of the declarations, each a pb.Check.
	BackedUp = "check/"
	// progressPrefix is that of what they have found. It changes every second, and means nothing in a restored cluster.
	progressPrefix = "check-progress/"

	// A cluster may have maxChecks, and a user who does not administer all of it maxPerOwner.
	maxChecks, maxPerOwner = 64, 16
	// Declaring a check waits so long for the existing rows to be judged.
	surveyWait = time.Second
)

// read returns a check's records. Its progress is empty if a restore has brought only the declaration.
func read(tx *meta.Tx, name string) (*pb.CheckStatus, error) {
	if err := tx.Prefetch(BackedUp+name, progressPrefix+name); err != nil {
		return nil, err
	}
	declared, err := tx.Get(BackedUp + name)
	if err != nil {
		return nil, err
	} else if declared.At == 0 {
		return nil, errNoCheck(name)
	}
	found, err := tx.Get(progressPrefix + name)
	check, undecodable := meta.Decode[pb.Check](declared)
	if err = cmp.Or(err, undecodable); err != nil {
		return nil, err
	}
	return statusOf(check, found)
}

func statusOf(c *pb.Check, found meta.Entry) (*pb.CheckStatus, error) {
	progress, err := meta.Decode[pb.CheckProgress](found)
	if progress.GetAdded() != c.Added {
		progress = &pb.CheckProgress{Added: c.Added}
	}
	return &pb.CheckStatus{Check: c, Progress: progress}, err
}

func errNoCheck(name string) error { return pb.Errorf(pb.Code_NOT_FOUND, "there is no check %q", name) }

func covers(set []*pb.Span, c *pb.Check) bool { return len(keys.Subtract(c.Spans, set)) == 0 }

// maySee reports whether a caller may know what a check has found.
func maySee(rights *pb.CheckRights, c *pb.Check) bool {
	return rights == nil || covers(rights.History, c)
}

// readToChange is read for a caller who must own the check, or have a right over all of some set of keys.
func readToChange(tx *meta.Tx, name string, rights *pb.CheckRights, sets ...[]*pb.Span) (*pb.CheckStatus, error) {
	status, err := read(tx, name)
	if err != nil || rights == nil || slices.ContainsFunc(sets, func(set []*pb.Span) bool { return covers(set, status.Check) }) {
		return status, err
	}
	user, err := tx.User(rights.User)
	if err == nil && (rights.User != status.Check.Owner || user.GetAdded() != status.Check.OwnerAdded) {
		err = pb.Errorf(pb.Code_DENIED, "the check %q belongs to another user", name)
	}
	return status, err
}

// ownerMay reports whether a check's owner still has a right over its keys. The commit depends on the answer.
func ownerMay(tx *meta.Tx, c *pb.Check, right pb.Grant_Right) (bool, error) {
	if c.Owner == "" || c.Owner == keys.RootUser {
		return true, nil
	}
	user, err := tx.User(c.Owner)
	if user == nil || user.Added != c.OwnerAdded {
		return false, err
	}
	var set []*pb.Span
	for _, grant := range user.Grants {
		if grant.Gives(right) {
			set = append(set, keys.Prefix(grant.Prefix))
		}
	}
	return covers(keys.Normalize(set), c), err
}

func (s *Service) add(ctx context.Context, call *pb.Call, owner string, add *pb.AddCheck) (*pb.CheckList, error) {
	wanted := add.Check.CloneVT()
	// An earlier release may have accepted a rule that this one would not, and a service may declare that each time it starts.
	ifNew := query.CompileCheck(wanted.Rule)
	if ifNew == nil && query.CheckNeedsGate(wanted.Rule) {
		ifNew = s.Meta.Require(ctx, pb.GateExpressions, "a new check that reads times")
	}
	var err error
	if wanted.FreezeAfter > 0 {
		err = freeze.CheckTTL(wanted.FreezeFor)
	}
	if err == nil {
		err = s.Meta.Require(ctx, pb.GateChecks, "a check")
	}
	if err != nil {
		return nil, err
	}
	// The check is to judge every write that begins after this call has returned, and to survey those acknowledged before it began.
	if _, _, err := s.Freezes().Order.Round(ctx); err != nil {
		return nil, err
	}
	from := s.Clock.Now()
	wanted.Owner = owner
	if err := s.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error { return s.declare(tx, wanted, add.Rights, from, ifNew) }); err != nil {
		return nil, err
	}
	s.keepRunning(wanted.Name, true)
	for began := s.Runtime.Mono(); ; {
		list, err := s.list(ctx, &pb.ListChecks{Name: wanted.Name})
		if err != nil {
			return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the check %q was declared, but could not be read again: %v", wanted.Name, err)
		}
		waited := s.Runtime.Mono() - began
		if list.Checks[0].Progress.Surveyed != 0 || waited > min(surveyWait, s.Runtime.Remaining(ctx)/2) || !sched.Sleep(ctx, s.Runtime, hurriedInterval+waited/4) {
			return list, nil
		}
	}
}

// declare records a new check, which starts at a timestamp, or else gives an old one new settings and a new owner.
// ifNew, if not nil, refuses any rule but the old one.
func (s *Service) declare(tx *meta.Tx, c *pb.Check, rights *pb.CheckRights, from int64, ifNew error) error {
	old, err := readToChange(tx, c.Name, rights, rights.GetAdministers())
	switch {
	case ifNew != nil && !proto.Equal(c.Rule, old.GetCheck().GetRule()):
		return ifNew
	case pb.Is(err, pb.Code_NOT_FOUND):
		old, err = &pb.CheckStatus{Check: &pb.Check{Added: from}, Progress: &pb.CheckProgress{Added: from, Checked: from}}, checkRoom(tx, c.Owner, rights)
	case err == nil && !proto.Equal(&pb.Check{Spans: c.Spans, Rule: c.Rule}, &pb.Check{Spans: old.Check.Spans, Rule: old.Check.Rule}):
		err = pb.Errorf(pb.Code_CONFLICT, "there is a check %q with other keys or another rule; use another name, or remove that one first", c.Name)
	}
	if err != nil {
		return err
	}
	user, err := tx.User(c.Owner)
	if c.OwnerAdded, c.Added, c.Declared = user.GetAdded(), old.Check.Added, old.Check.Declared; proto.Equal(c, old.Check) && !old.Withheld() {
		return err // so a service can declare its checks each time it starts
	}
	c.Declared = tx.Now()
	progress := old.Progress
	progress.Node, progress.Suspended, progress.Surveyed, progress.Existing = s.Node, false, 0, 0
	for _, w := range progress.Writers {
		w.Strikes = 0
	}
	tx.PutMessage(BackedUp+c.Name, c)
	tx.PutMessage(progressPrefix+c.Name, progress)
	return err
}

func checkRoom(tx *meta.Tx, owner string, rights *pb.CheckRights) error {
	entries, err := tx.List(BackedUp)
	all, undecodable := meta.DecodeAll[pb.Check](entries)
	switch {
	case err != nil || undecodable != nil:
		return cmp.Or(err, undecodable)
	case len(all) >= maxChecks:
		return pb.Errorf(pb.Code_LIMIT, "the cluster has its limit of %d checks; remove one, or join several with &&", maxChecks)
	case rights == nil || keys.Covers(rights.Administers, keys.All()):
		return nil
	case len(slices.DeleteFunc(all, func(c *pb.Check) bool { return c.Owner != owner })) >= maxPerOwner:
		return pb.Errorf(pb.Code_LIMIT, "a user may have at most %d checks; remove one, or join several with &&", maxPerOwner)
	}
	return nil
}

// remove leaves the check's freezes as they are.
func (s *Service) remove(ctx context.Context, call *pb.Call, remove *pb.RemoveCheck) error {
	return s.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error {
		_, err := readToChange(tx, remove.Name, remove.Rights, remove.Rights.GetAdministers())
		tx.Delete(BackedUp + remove.Name)
		tx.Delete(progressPrefix + remove.Name)
		return err
	})
}

func (s *Service) clear(ctx context.Context, call *pb.Call, c *pb.ClearCheck) error {
	return s.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error {
		status, err := readToChange(tx, c.Name, c.Rights, c.Rights.GetAdministers(), c.Rights.GetRewinds())
		if err != nil {
			return err
		}
		p := status.Progress
		if i := slices.IndexFunc(p.Writers, isFreezing); i >= 0 && !p.Suspended {
			return pb.Errorf(pb.Code_UNAVAILABLE, "the check is still adding the freeze %q", p.Writers[i].Freeze)
		}
		if c.Until != 0 && foundAfter(p, c.Until) {
			return pb.Errorf(pb.Code_CONFLICT, "the check %q has found more since you looked, so nothing was cleared; look at it again", c.Name)
		}
		p.Total, p.Writers, p.SkippedAfter, p.SkippedUntil = nil, nil, 0, 0
		tx.PutMessage(progressPrefix+c.Name, p)
		return nil
	})
}

// foundAfter reports whether a check may have counted a break, or skipped a time, after a timestamp. A repair's mends do not count.
func foundAfter(p *pb.CheckProgress, seen int64) bool {
	var shown uint64
	for _, w := range p.Writers {
		if w.Tally.Last <= seen {
			shown += w.Tally.Breaks
		}
	}
	return p.SkippedUntil > seen || p.Total.GetLast() > seen && shown < p.Total.GetBreaks()
}

// list returns the checks that the caller may see.
func (s *Service) list(ctx context.Context, q *pb.ListChecks) (*pb.CheckList, error) {
	list := new(pb.CheckList)
	err := s.Meta.View(ctx, func(tx *meta.Tx) (err error) {
		if q.GetName() == "" {
			list.Checks, err = readAll(tx)
		} else {
			list.Checks = make([]*pb.CheckStatus, 1)
			list.Checks[0], err = read(tx, q.Name)
		}
		list.At = tx.Now()
		return err
	})
	if err != nil {
		return nil, err
	}
	list.Checks = slices.DeleteFunc(list.Checks, func(c *pb.CheckStatus) bool { return !maySee(q.GetRights(), c.Check) })
	if q.GetName() != "" && len(list.Checks) == 0 {
		return nil, pb.Errorf(pb.Code_DENIED, "user %q does not have the history right over all the keys of the check %q", q.Rights.User, q.Name)
	}
	return list, nil
}

func readAll(tx *meta.Tx) (all []*pb.CheckStatus, _ error) {
	entries, err := tx.List(BackedUp)
	if len(entries) == 0 {
		return nil, err
	}
	checks, undecodable := meta.DecodeAll[pb.Check](entries)
	found, err := tx.List(progressPrefix)
	for _, c := range checks {
		var progress meta.Entry
		if i := slices.IndexFunc(found, func(e meta.Entry) bool { return e.Key == progressPrefix+c.Name }); i >= 0 {
			progress = found[i]
		}
		status, unreadable := statusOf(c, progress)
		all, err = append(all, status), cmp.Or(err, unreadable)
	}
	return all, cmp.Or(undecodable, err)
}
