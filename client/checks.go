package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// DefaultCheckFreeze is how long a check's freeze lasts.
const DefaultCheckFreeze = time.Hour

// Checks declares what must hold of the data, and lists what has broken it.
type Checks struct{ c *Client }

// ChecksOf returns the checks of a client's cluster.
func ChecksOf(c *Client) Checks { return Checks{c} }

// CheckSettings describes a check. It has Require and Spans, or else Terms. Its expressions are over key and value, as in ScanOptions.Where.
type CheckSettings struct {
	Name string
	// Every row in Spans must pass Require. A write breaks the check if it makes a row fail that passed or was absent.
	Spans   []Span
	Require string
	// In each group, the amounts of all Terms must add up to zero. A transaction breaks the check if it moves a sum away from zero, or across it.
	Terms []CheckTerm

	// FreezeAfter, if set, has the cluster freeze a writer in the check's keys after so many breaks. A writer is a tag and a user.
	FreezeAfter uint64
	// FreezeFor replaces DefaultCheckFreeze.
	FreezeFor time.Duration
	// FreezeUntagged lets it freeze the writes that have no tag, which good writers may share.
	FreezeUntagged bool
	// AcceptExisting lets it freeze even if the data breaks it already, which otherwise suggests a mistake in the check.
	AcceptExisting bool
}

// CheckTerm gives each row under a prefix an amount and a group. If no term has a Group, all rows are in one.
type CheckTerm struct {
	Prefix        []byte
	Amount, Group string
}

// Check is a declared check, and what it has found since it was last cleared.
type Check struct {
	CheckSettings
	Owner string
	Added Timestamp
	// It has judged the changes up to Checked. Lag is how long ago that was, and is about a second while it keeps up.
	Checked Timestamp
	Lag     time.Duration
	// Suspended says that it waits, since its owner has lost the history right over its keys.
	Suspended bool
	// Existing is how many rows and groups broke it as of Surveyed, when it was declared. Both are 0 until it has read them all.
	Surveyed Timestamp
	Existing uint64
	// Withheld says that it does not freeze, since Existing is not 0 and AcceptExisting is not set.
	Withheld bool
	// Some changes after SkippedAfter and up to SkippedUntil were never judged, since their history had gone.
	SkippedAfter, SkippedUntil Timestamp
	// Breaks counts those of all writers. Writers has up to 1,000 of those, by their first break.
	Breaks  uint64
	Writers []CheckWriter
}

// CheckWriter is what one tag and user have done to a check.
type CheckWriter struct {
	Tag, User string
	// Breaks counts rows, or for sums each transaction's groups. Mends counts the groups that it moved towards zero.
	Breaks, Mends uint64
	// First and Last are when the first and the last of either committed. FirstTransaction is not given for a rewind, or a batch of unrelated writes.
	First, Last      Timestamp
	FirstTransaction TransactionID
	// Freeze names the check's latest freeze of this writer, which held from FrozenAt and may have ended since.
	Freeze   string
	FrozenAt Timestamp
	// FreezeError says why it could not be frozen.
	FreezeError string
}

// Choice returns the plan that chooses all that the writer has written since its first break, in any key.
func (w CheckWriter) Choice() RewindPlan {
	plan := RewindPlan{Spans: []Span{All()}, To: w.First - 1, Filter: Filter{Untagged: w.Tag == ""}}
	if w.Tag != "" {
		plan.Filter.Tags = []string{w.Tag}
	}
	if w.User != "" {
		plan.Filter.Users = []string{w.User}
	}
	return plan
}

func checksOf(list *pb.CheckList) []Check {
	return each(list.GetChecks(), func(s *pb.CheckStatus) Check {
		c, p := s.GetCheck(), s.GetProgress()
		terms := each(c.GetRule().GetTerms(), func(t *pb.CheckRule_Term) CheckTerm { return CheckTerm{t.Prefix, t.Amount, t.Group} })
		checked := max(p.GetChecked(), c.GetAdded())
		return Check{
			CheckSettings: CheckSettings{c.Name, spansOf(c.Spans), c.Rule.GetRequire(), terms, c.FreezeAfter, micros(c.FreezeFor), c.FreezeUntagged, c.AcceptExisting},
			Owner:         c.Owner, Added: Timestamp(c.Added), Checked: Timestamp(checked), Lag: micros(max(list.At-checked, 0)), Suspended: p.GetSuspended(),
			Surveyed: Timestamp(p.GetSurveyed()), Existing: p.GetExisting(), Withheld: s.Withheld(),
			SkippedAfter: Timestamp(p.GetSkippedAfter()), SkippedUntil: Timestamp(p.GetSkippedUntil()),
			Breaks: p.GetTotal().GetBreaks(), Writers: each(p.GetWriters(), checkWriterOf),
		}
	})
}

func checkWriterOf(w *pb.CheckProgress_Writer) CheckWriter {
	t := w.GetTally()
	return CheckWriter{
		Tag: t.Tag, User: t.User, Breaks: t.Breaks, Mends: t.Mends, First: Timestamp(t.First), Last: Timestamp(t.Last),
		FirstTransaction: transactionID(t.First, t.FirstTransaction), Freeze: w.Freeze, FrozenAt: Timestamp(w.FrozenAt), FreezeError: w.FreezeError,
	}
}

func onlyCheck(resp *pb.Response, err error) (Check, error) {
	if checks := checksOf(resp.GetChecks()); len(checks) == 1 {
		return checks[0], nil
	}
	return Check{}, cmp.Or[error](err, errorf(nil, "the answer about a check does not describe it"))
}

// Add declares a check, which judges every write that begins after it has returned. It waits a second for the existing rows to be judged.
//
// Declaring the same check again changes nothing, so a service may do that each time it starts. With other settings for
// freezing it changes those, and passes the check to the caller. With other keys or another rule, the name gives ErrConflict.
func (cs Checks) Add(ctx context.Context, s CheckSettings) (Check, error) {
	c, err := s.message()
	if err == nil {
		err = cs.checkVersion(ctx, c)
	}
	if err != nil {
		return Check{}, err
	}
	return onlyCheck(cs.c.ask(ctx, &pb.Request{Op: &pb.Request_AddCheck{AddCheck: &pb.AddCheck{Check: c}}}))
}

// Validate returns the error that Add would give for the settings' shape. It does not compile their expressions.
func (cs Checks) Validate(ctx context.Context, s CheckSettings) error {
	c, err := s.message()
	if err != nil {
		return err
	}
	return failure(ctx, keys.CheckDeclaration(c))
}

func (s CheckSettings) message() (_ *pb.Check, err error) {
	c := &pb.Check{
		Name: s.Name, Rule: &pb.CheckRule{Require: s.Require}, FreezeAfter: s.FreezeAfter, FreezeFor: wireDuration(s.FreezeFor),
		FreezeUntagged: s.FreezeUntagged, AcceptExisting: s.AcceptExisting,
	}
	if s.FreezeAfter > 0 && s.FreezeFor == 0 {
		c.FreezeFor = wireDuration(DefaultCheckFreeze)
	}
	for _, t := range s.Terms {
		if len(t.Prefix) == 0 {
			return nil, errorf(ErrInvalid, "the term `%.200s` has no prefix", t.Amount)
		}
		c.Rule.Terms = append(c.Rule.Terms, &pb.CheckRule_Term{Prefix: t.Prefix, Amount: t.Amount, Group: t.Group})
	}
	if c.Spans = keys.SpansOfTerms(c.Rule.Terms); len(s.Spans) > 0 {
		c.Spans, err = wireSpans(s.Spans)
	}
	return c, err
}

// Get returns one check.
func (cs Checks) Get(ctx context.Context, name string) (Check, error) {
	if err := keys.CheckCheckName(name); err != nil {
		return Check{}, failure(ctx, err)
	}
	return onlyCheck(cs.c.ask(ctx, &pb.Request{Op: &pb.Request_ListChecks{ListChecks: &pb.ListChecks{Name: name}}}))
}

// List returns, by name, the checks over all of whose keys the user has the history right.
func (cs Checks) List(ctx context.Context) ([]Check, error) {
	resp, err := cs.c.ask(ctx, &pb.Request{Op: &pb.Request_ListChecks{ListChecks: new(pb.ListChecks)}})
	return checksOf(resp.GetChecks()), err
}

// Clear forgets all of a check's breaks, seen or not, which ends its alert. Its freezes stay until they are released or expire.
func (cs Checks) Clear(ctx context.Context, name string) error {
	_, err := cs.c.ask(ctx, &pb.Request{Op: &pb.Request_ClearCheck{ClearCheck: &pb.ClearCheck{Name: name}}})
	return err
}

// ClearUntil is Clear for someone who has seen the check as of its Checked. If it has found a later break, the error is ErrConflict.
func (cs Checks) ClearUntil(ctx context.Context, name string, checked Timestamp) error {
	if checked <= 0 {
		return errorf(ErrInvalid, "say up to which time the check's breaks have been seen")
	} else if open, err := cs.c.reached(ctx, pb.GateClearSeen); err != nil {
		return err
	} else if !open { // an older node cannot compare, so the breaks of the last few milliseconds may go unseen
		c, err := cs.Get(ctx, name)
		if err == nil && slices.ContainsFunc(c.Writers, func(w CheckWriter) bool { return w.Breaks > 0 && w.Last > checked }) {
			err = errorf(ErrConflict, "the check %q has found more since you looked, so nothing was cleared; look at it again", name)
		}
		if checked = 0; err != nil {
			return err
		}
	}
	_, err := cs.c.ask(ctx, &pb.Request{Op: &pb.Request_ClearCheck{ClearCheck: &pb.ClearCheck{Name: name, Until: int64(checked)}}})
	return err
}

// Remove ends a check. Its freezes stay until they are released or expire.
func (cs Checks) Remove(ctx context.Context, name string) error {
	_, err := cs.c.ask(ctx, &pb.Request{Op: &pb.Request_RemoveCheck{RemoveCheck: &pb.RemoveCheck{Name: name}}})
	return err
}
