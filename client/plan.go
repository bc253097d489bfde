package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// RewindPlan says what to rewind. Everything that a rewind changes becomes visible together, at one new
// timestamp, and history below that does not change.
//
// Without a filter, each key in Spans that was written after To gets a new version, holding what it held at To.
//
// With one, the rewind takes back the transactions that committed after To and that the filter chooses.
// Each key that they wrote gets a new version, holding the replay of its other writes, so good adds
// stay when a bad one beneath them goes. Transactions are kept whole: see Dependents.
type RewindPlan struct {
	// Spans may number MaxRewindSpans, or without a filter MaxRewindKeys if each is one key.
	Spans []Span
	// To may be 0 if Filter.NamesTags. It then means just before their first write in the retention window.
	To     Timestamp
	Filter Filter
	// OnlyTag, if it is not nil, is a string that is added to Filter.Tags. Its type lets an empty tag, as from
	// an unset variable, be ErrInvalid instead of choosing every write.
	OnlyTag any
	// Leave holds keys that the rewind never changes, such as an outbox. Writes there build on
	// nothing, and a transaction may be taken back though it also wrote there.
	Leave []Span
	// A rewind also leaves Policy.Counters and, unless IgnoreAlwaysLeave is set, Policy.AlwaysLeave.
	IgnoreAlwaysLeave bool
	// NotCounters answers for one rewind in a cluster that has not declared its counters: none of these keys is one, other than those left.
	// It must include all the keys that the rewind may change, or the error is ErrRefused. See Client.DeclareCounters.
	NotCounters []Span
	Dependents  Dependents
	// MaxDiscards, if set, refuses a rewind that would discard more transactions when it commits.
	MaxDiscards *uint64
	// Seen, if set, bounds a rewind without a filter by a preview of it. Preview.Confirmed sets it.
	Seen *Seen
	// Audit is set in the plan of a SavedPreview.
	Audit *Audit
	// Undo is the id of a rewind whose changes to put back. Of the fields above, it goes only with Dependents.
	Undo uint64
	// AcceptOldHistory lets a filtered rewind or an undo reach writes of releases before 0.3.0, and accepts that it may then bring
	// back a key that a span delete erased, or leave such a transaction half in force. Without it, the error is ErrRefused.
	AcceptOldHistory bool
	// MayEstimate lets the preview of a rewind without a filter be Estimated, if an exact one takes over two seconds.
	MayEstimate bool
	// Reason is kept in the rewind's record.
	Reason string
	// Token, if set, makes starting the plan again harmless: a user who has used the token before gets the
	// rewind that it started, or ErrConflict if the plans differ in more than Reason and NotCounters. It may have up to 64 bytes.
	Token string
}

// Seen refuses a rewind if, after At, its spans have had more than MostUnseen writes, or another rewind has changed them.
type Seen struct {
	At         Timestamp
	MostUnseen uint64
}

// filter returns Filter with OnlyTag.
func (p RewindPlan) filter() Filter {
	f := p.Filter
	// Anything but a string counts as an empty tag, which is refused.
	if tag, _ := p.OnlyTag.(string); p.OnlyTag != nil && !slices.Contains(f.Tags, tag) {
		f.Tags = append(slices.Clip(f.Tags), tag)
	}
	return f
}

// onlyTag returns a filter's tag if it tests nothing else.
func (f Filter) onlyTag() string {
	if rest := (Filter{TagPrefixes: f.TagPrefixes, Untagged: f.Untagged, Users: f.Users, Until: f.Until, List: f.List}); len(f.Tags) == 1 && rest.Empty() {
		return f.Tags[0]
	}
	return ""
}

// start checks a plan that has its To, and returns the request for it.
func (p RewindPlan) start() (*pb.StartRewind, error) {
	start := &pb.StartRewind{
		To: int64(p.To), Dependents: pb.Rule_Dependents(p.Dependents), MaxDiscards: p.MaxDiscards, Undoes: p.Undo, Reason: p.Reason, Token: []byte(p.Token),
		AcceptOldHistory: p.AcceptOldHistory, Audit: p.Audit.message(), IgnoreAlwaysLeave: p.IgnoreAlwaysLeave,
	}
	if f := p.filter(); !f.Empty() {
		start.Filter = f.message()
	}
	if list := p.Filter.List; list != nil {
		start.Narrowing = list.narrowing
	}
	if p.Seen != nil {
		start.Seen = &pb.Seen{At: int64(p.Seen.At), MostUnseen: p.Seen.MostUnseen}
	}
	err := p.filter().check()
	if err == nil {
		start.Spans, err = wireSpans(p.Spans)
	}
	if err == nil {
		start.Leave, err = wireSpans(p.Leave)
	}
	if err == nil {
		start.NotCounters, err = wireSpans(p.NotCounters)
	}
	if err == nil {
		err = kinds.Check(&pb.Request{Op: &pb.Request_StartRewind{StartRewind: start}})
	}
	return start, err
}

// NamesTags reports whether a filter chooses only tags that it names, so that their first write can stand for a plan's To.
func (f Filter) NamesTags() bool { return len(f.Tags)+len(f.TagPrefixes) > 0 && !f.Untagged }

// pinner takes a pin. A preview goes on without one if the meta range is slow. A start needs that range anyway, and waits.
type pinner func(ctx context.Context, kind string, spans []*pb.Span, at int64) (*route.Pin, error)

// complete checks a plan, and gives it its To if it has none. That may be at the very edge of the window, so the
// pin then holds it until the caller has a hold of its own. The caller releases the pin, which may be nil.
func (c planner) complete(ctx context.Context, plan RewindPlan, pinHistory pinner) (_ RewindPlan, _ *pb.StartRewind, pin *route.Pin, err error) {
	if plan.To == 0 && plan.Filter.List != nil {
		plan.To = Timestamp(plan.Filter.List.message().First - 1)
	}
	find := plan.To == 0 && plan.Undo == 0 && plan.filter().NamesTags()
	if find {
		plan.To = 1
	}
	start, err := plan.start()
	if err == nil && plan.Undo == 0 {
		start.Leave, err = c.leftBy(ctx, plan, start.Spans)
	}
	if err == nil {
		err = c.sendList(ctx, plan.Filter.List, start.Spans)
	}
	if err != nil || !find {
		return plan, start, nil, failure(ctx, err)
	}
	var first, searched Timestamp
	switched := keys.Subtract(start.Spans, start.Leave)
	err = c.fromEarliest(ctx, switched, len(start.Leave) > 0, func(from Timestamp, pinned bool) (err error) {
		pin.Release()
		searched = from
		// History that others have pinned is searched even if the keys to leave have none. Without a pin for any other reason, the ranges decide too.
		pin, err = holdRepair(ctx, pinHistory, plan, start.Spans, start.Leave, int64(from))
		spans := plan.Spans
		if pinned && !pin.Held() {
			spans = spansOf(switched)
		}
		if pinned && len(start.Leave) > 0 && pb.Is(err, pb.Code_TOO_OLD) {
			pin.Release()
			pin, err = pinHistory(ctx, "preview", switched, int64(from))
		}
		if pb.Is(err, pb.Code_TOO_OLD) { // a pin that has gone may still be in the policy, and its history in the ranges
			return failure(ctx, err)
		}
		upTo, err := c.instant(ctx, spans, AsOfNow, from)
		if err == nil {
			_, first, err = c.chosen(ctx, query{spans: spans, at: upTo, opts: route.ReadOptions{Pinned: pin.Held()}}, from, start.Filter)
		}
		return err
	})
	if err == nil && first == 0 {
		err = errorf(ErrNotFound, "the spans have had no write %s within the retention window%s", keys.FormatFilter(start.Filter), c.olderDamage(ctx, plan, start, searched, pin))
	}
	// A window of one timestamp would be taken for the name of one transaction.
	if plan.To = first - 1; first == plan.Filter.Until && plan.To > searched && plan.Dependents == UndoDependents {
		plan.To--
	}
	start.To, start.FoundTo = int64(plan.To), true
	return plan, start, pin, err
}

// windowMargin is how far inside the retention window a search starts, since the window moves while it is on its way.
// It doubles until it is enough, so a search misses only writes that would have expired during it.
const windowMargin = time.Millisecond

// fromTheEdge is for a search that only gives advice, and starts where fromEarliest says. The window has passed that time when the search
// arrives, and each refusal would wait a second for word of new pins. So it has the ranges answer unless they have collected that history.
var fromTheEdge = route.ReadOptions{Pinned: true}

// fromEarliest calls search with the earliest time at which spans can be read, and again if that turns out too old.
// pinned says that the time is before the window. With namedOnly it goes only by people's own pins, as a rewind that leaves keys must.
func (c planner) fromEarliest(ctx context.Context, spans []*pb.Span, namedOnly bool, search func(from Timestamp, pinned bool) error) error {
	policy, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	return c.fromEarliestUnder(policy, spans, namedOnly, search)
}

// fromEarliestUnder is fromEarliest for a caller that has just read the policy.
func (c planner) fromEarliestUnder(policy Policy, spans []*pb.Span, namedOnly bool, search func(from Timestamp, pinned bool) error) error {
	from := policy.Earliest(Timestamp(c.router.Seen()))
	if from > policy.Began {
		from = from.Add(windowMargin)
	}
	var lasting []*pb.Pin // someone's scan, preview or rewind may let go at any moment
	for _, pin := range policy.Pins {
		if kind := keys.PinKind(pin.Name); kind == keys.RewindPin || namedOnly && kind != keys.NamedPin {
			continue
		}
		if pinned, _ := wireSpans(pin.Spans); pin.Expires == 0 || pin.Expires > Timestamp(c.router.Seen()).Add(time.Minute) {
			lasting = append(lasting, &pb.Pin{Spans: pinned, At: int64(pin.At)})
		}
	}
	edge := from
	from = Timestamp(keys.IndexPins(lasting).From(spans, int64(edge)))
	for margin := windowMargin; ; margin *= 2 {
		err := search(max(from, 1), from < edge)
		tooOld, _ := errors.AsType[*Error](err)
		if !errors.Is(err, ErrTooOld) || margin > time.Minute {
			return err
		}
		from = max(from, tooOld.Earliest).Add(margin)
	}
}

// chosen counts the writes after from that a filter chooses, and finds the first. With a limit it stops at any.
func (c planner) chosen(ctx context.Context, q query, from Timestamp, filter *pb.Filter) (n uint64, first Timestamp, err error) {
	return c.countChosen(ctx, q, &pb.ChosenQuery{From: int64(from), Filter: filter})
}

func (c planner) countChosen(ctx context.Context, q query, chosen *pb.ChosenQuery) (n uint64, first Timestamp, err error) {
	if Timestamp(chosen.From) >= q.at {
		return 0, 0, nil
	}
	q.kind = &pb.Page{Query: &pb.Page_Chosen{Chosen: chosen}}
	for page, err := range c.pages(ctx, q) {
		if err != nil {
			return 0, 0, err
		}
		if n, first = n+page.Count, Timestamp(rows.Earlier(int64(first), page.FirstWrite)); first != 0 && q.limit > 0 {
			break
		}
	}
	return n, first, nil
}

// rewinding is what a plan or a job does, in the terms of the nodes.
type rewinding struct {
	// Job has all its spans.
	*pb.Job
	// switched are the spans without those left.
	switched []*pb.Span
	// list is set for a plan whose spans only outline its keys.
	list *keyList
}

func rewindingOf(job *pb.Job) rewinding {
	return rewinding{Job: job, switched: keys.Subtract(job.Spans, job.Leave)}
}

// selective reports whether a node has to plan the rewind.
func (r rewinding) selective() bool { return r.Rule.Selective() }

// coversAll reports whether no key is outside the spans and those left.
func (r rewinding) coversAll() bool {
	return len(keys.Subtract([]*pb.Span{keys.All()}, keys.Normalize(slices.Concat(r.Spans, r.Leave)))) == 0
}

// meaning returns what a plan does. For an undo, that comes from the rewind that it undoes.
func (c planner) meaning(ctx context.Context, start *pb.StartRewind) (rewinding, error) {
	if start.Undoes == 0 {
		rule := &pb.Rule{Filter: start.Filter, Dependents: start.Dependents}
		return rewindingOf(&pb.Job{Spans: start.Spans, Leave: start.Leave, To: start.To, Rule: rule, MaxDiscards: start.MaxDiscards, NotCounters: start.NotCounters,
			Narrowing: start.Narrowing, IgnoreAlwaysLeave: start.IgnoreAlwaysLeave}), nil
	}
	undone, err := c.undoable(ctx, start.Undoes)
	if err = cmp.Or(err, undone.seenWhole()); err != nil {
		return rewinding{}, err
	}
	undo := &pb.Job{Spans: undone.Spans, Leave: undone.Leave, To: undone.At - 1, Rule: undone.UndoRule(start.Dependents), Undoes: undone.Id}
	if err := leaveCountersInUndo(ctx, c.Client, undo); err != nil {
		return rewinding{}, err
	}
	return rewindingOf(undo), nil
}

// whole is committed for a use that needs all of the rewind's keys.
func (c planner) whole(ctx context.Context, id uint64) (rewinding, error) {
	r, err := c.committed(ctx, id)
	return r, cmp.Or(err, r.seenWhole())
}

func (r rewinding) seenWhole() error {
	if r.GetPartial() {
		return errorf(ErrDenied, "the user has rights over only some of the keys of rewind %d", r.Id)
	}
	return nil
}

// committed returns what a rewind did, provided that it has changed anything.
func (c planner) committed(ctx context.Context, id uint64) (rewinding, error) {
	r, err := c.undoable(ctx, id)
	if r.GetFix() != nil {
		return rewinding{}, errorf(ErrInvalid, "%d is a fix, which lists only its changes and its conflicts, and not as a rewind does", id)
	}
	return r, err
}

// undoable is committed, or returns a fix that has committed.
func (c planner) undoable(ctx context.Context, id uint64) (rewinding, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: id, AllSpans: true}}})
	switch job := resp.GetJob(); {
	case err != nil:
		return rewinding{}, err
	case job.GetFix() != nil && job.At == 0:
		return rewinding{}, errorf(ErrConflict, "fix %d has not committed: it is %v", id, Phase(job.GetPhase()))
	case job.GetAt() == 0:
		return rewinding{}, errorf(ErrConflict, "rewind %d has not committed: it is %v", id, Phase(job.GetPhase()))
	default:
		return rewindingOf(job), nil
	}
}

// planner has the steps of repairs that are no part of the API: checking a plan, previewing it, and reading its record.
type planner struct{ *Client }

func (c *Client) plans() planner { return planner{c} }
