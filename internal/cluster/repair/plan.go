// Package repair works out which transactions a selective rewind keeps or discards.
//
// A range can tell from a key's own chain what the rewind sets out to do with each write (package chain). It cannot
// tell whether the write's transaction is held by some other key, in some other range. Such a transaction is an
// exception, and being one spreads:
//
//	invoice/7   bad put (A) ── good put           the good put builds on A, so A is kept
//	index/7     bad put (B) ── bad put (A)        A builds on B, so B is kept too
//	acct/1      bad add (A) ── bad add (C)        adds build on nothing, so C is taken back
//
// Each range finds in its index the keys that the rewind concerns, and reads their chains. Nearly all are inert, like
// acct/1, and of those only a census is taken: enough to count the transactions, and to know where each wrote. A checksum
// usually gives the count, and otherwise many nodes share the work, in slices of time. A Plan turns the other chains into a graph with a node for each transaction and an edge for each "if this is an
// exception, so is that". The exceptions are what can be reached from the writes that stay whatever happens.
// Later writes only add to the graph, so a plan follows live traffic at the cost of that traffic, and the last
// step, inside the rewind's fence, is short however large the damage is.
//
// A plan lives on one node, and what grows with its exceptions goes to that node's disk. What would grow with the rewind is in many nodes' caches.
// It depends only on history, so any node can make it again.
package repair

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// Router reaches the ranges. *route.Router is one.
type Router interface {
	Do(ctx context.Context, req *pb.Request) (*pb.Response, error)
	Each(ctx context.Context, spans []*pb.Span, width int, f func(ctx context.Context, rg *pb.Range, part []*pb.Span) error) error
}

// wideRouter is a Router that can ask each node once for all its ranges. *route.Router is one too.
type wideRouter interface {
	Divide(ctx context.Context, spans []*pb.Span) (*route.Division, error)
	Ask(ctx context.Context, d *route.Division, q route.Question) error
}

// Env is what a node's plans share.
type Env struct {
	Runtime sched.Runtime
	Router  Router
	Node    uint32
	// Nodes, if set, returns about how many the cluster has.
	Nodes func() int
	// Policy, if set, returns the latest that the node has heard, or nil.
	Policy func() *pb.Policy
	// Erasures, if set, returns those that the node has heard of.
	Erasures func() keys.Erasures
	// HasSplit, if set, reports whether the cluster has ever split a range.
	HasSplit func(context.Context) (bool, error)
	// Missed, if set, returns the rewinds that recovered ranges may lack, and whose work the one that committed at a timestamp may have finished.
	Missed func(ctx context.Context, at int64) ([]*pb.Job, error)
	// Records, if set, has those of the rewinds and fixes.
	Records Records
	// LoadList returns the ids of a list that a filter names.
	LoadList func(context.Context, *pb.TransactionList) (keys.TransactionSet, error)
	// Memory bounds the plans together, in bytes. Reclaim, if set, is asked to close some before one fails for lack of it.
	Memory  int64
	Reclaim func()
	// Disk, if set, takes the tables and the caches that do not fit.
	Disk spill.Disk
	// Spawn, if set, starts a task that ends with the node.
	Spawn func(task func(context.Context))
	Limits

	used    atomic.Int64
	reading queue
	cache   cache
}

// Erased returns the set of erased keys. A plan reads them as any others, and must never name one.
func (e *Env) Erased() []*pb.Span { return e.erasures().Hidden }

func (e *Env) erasures() keys.Erasures {
	if e.Erasures == nil {
		return keys.Erasures{}
	}
	return e.Erasures()
}

// Limits say how much of a plan is passed on at once.
type Limits struct {
	// PieceBytes keeps a piece of exceptions from holding up a range's other writes. It is at least chain.ExceptionBytes.
	PieceBytes int
	// A page of transactions has at most ListingLength, and is halved until its writes fit in ListingBytes.
	ListingLength uint64
	ListingBytes  int
	// MaxUntold is how many transactions may change sides inside the fence. One late put can hold a chain of millions.
	MaxUntold uint64
	// FewRanges is the most that a pass asks one by one, sharing the work among all their replicas. Of more it asks each leader once.
	FewRanges int
	// CensusWrites is the most writes of a page that come with it, if a slice could read them instead.
	CensusWrites uint64
	// GivenBytes is the most of such censuses that a round keeps, however much memory there is.
	GivenBytes int64
	// SliceWrites is the size of the smallest slices. A round with no more writes is not cut.
	SliceWrites uint64
	// LookUps is the most transactions that are sought by their timestamps in one question.
	LookUps int
	// A plan grows outward if one write in SparseRatio or fewer is chosen, and until it has more Suspects.
	SparseRatio uint64
	Suspects    int
	// An undo has the slices cached of a round whose reading took SlowReading or more.
	SlowReading time.Duration
	// CacheBytes bounds the node's cache, however much memory there is. CacheLife is how long that keeps a round that nobody asks about.
	CacheBytes int64
	CacheLife  time.Duration
	// TableBytes bounds a plan's tables in memory and BatchLength its batches, however much memory there is: see tables.go.
	TableBytes, BatchLength int64
	Geometry                spill.Geometry
}

// NodeLimits are a real node's. With SmallLimits, the little data of a simulation or a test reaches them all.
var (
	NodeLimits = Limits{
		PieceBytes: 256 << 10, ListingLength: 8192, ListingBytes: 12 << 20, MaxUntold: 10_000, FewRanges: 512,
		CensusWrites: 1024, GivenBytes: 1 << 30, SliceWrites: 64 << 10, LookUps: 16 << 10, SparseRatio: 32, Suspects: 64 << 10,
		SlowReading: 3 * time.Second, CacheBytes: math.MaxInt64, CacheLife: 10 * time.Minute,
		TableBytes: math.MaxInt64, BatchLength: math.MaxInt64, Geometry: spill.Usual,
	}
	SmallLimits = Limits{
		PieceBytes: 32, ListingLength: 16, ListingBytes: 1 << 10, MaxUntold: 4, FewRanges: 3,
		CensusWrites: 2, GivenBytes: 240, SliceWrites: 4, LookUps: 2, SparseRatio: 1, Suspects: 12,
		CacheBytes: 8 << 10, CacheLife: 3 * time.Second, TableBytes: 1 << 10, BatchLength: 12, Geometry: spill.Tiny,
	}
)

// Thinned returns the limits with which a little damage is cut into slices, and told to the ranges in rounds, as a lot is.
func (l Limits) Thinned() Limits {
	small := SmallLimits
	l.FewRanges, l.LookUps, l.SparseRatio = small.FewRanges, small.LookUps, small.SparseRatio
	l.CensusWrites, l.GivenBytes, l.SliceWrites = small.CensusWrites, small.GivenBytes, small.SliceWrites
	l.SlowReading, l.CacheLife = small.SlowReading, small.CacheLife
	l.TableBytes = small.TableBytes
	return l
}

// Spec is a rewind, as far as its plan goes.
type Spec struct {
	// Spans are the keys that it may switch. Leave are others, where its transactions may also have written.
	Spans, Leave []*pb.Span
	To           int64
	Rule         *pb.Rule
	// Fix is set in the spec of a fix, which another package plans.
	Fix *pb.Fix
	// Lists says that the plan is for a listing, which may be of a rewind that has committed.
	Lists bool
	// Later, if set, returns the rewinds that committed in (after, upTo] or still may, with all their spans.
	Later func(ctx context.Context, after, upTo int64) ([]*pb.Job, error)
}

// Reading is some spans as of a timestamp.
type Reading struct {
	Spans []*pb.Span
	At    int64
}

// Plan is what is known of one rewind. Its methods are for one task at a time, except that those which only
// describe it may run together. After an error, see Spoiled and Resume. It must be closed.
type Plan struct {
	Spec
	// Job is the id of its rewind, once that has started.
	Job uint64
	// SummaryFollows says that Summary will be called after the next Solve, which may then make it beside its own last round.
	SummaryFollows bool
	env            *Env
	// abridged says that every node can abridge its chains.
	abridged bool
	worth    worth
	steps
	knowledge
}

// knowledge is what a plan has read, worked out and told.
type knowledge struct {
	outward outward
	// read tiles Spans with how far they have been read. unfinished is the keys that are as the last Advance left them.
	read       []Reading
	unfinished Reading
	later
	rulings rulings
	left
	// unchecked is as in the account, whatever the cluster's version.
	unchecked uint64

	// holder lets one task at a time hold slices.
	holder sched.Mutex

	mu sync.Mutex
	// tables has the lists of all that follows. prints is the one that the parts share.
	tables *spill.Store
	prints spill.List[uint32]
	// round is set while one is being read.
	round  *round
	census census
	// noted has the nodes whose transactions the census has been asked for.
	noted bitset
	graph
	ledgers
	// summary, if it is wanted, is what the rewind would change if the only exceptions were those that each key shows by itself.
	summary *rows.Sum
	// parts are those of Spans, and leftParts those of Leave.
	parts, leftParts []*part
	// held is the bytes counted in Env.used, and located those of the parts and the summary.
	held, located int64
	falls
	outside
	format1
	mislaid

	// exceptions, account and fates are as of the last Solve. If the rewind cuts, fates has the transactions that stay, whole or in part.
	exceptions bitset
	account    *pb.Account
	fates      fates
	cutting    cutting
	described
	staging
	audited audited
}

// New returns a plan that has read nothing.
func New(env *Env, spec Spec) *Plan { return newPlan(env, spec, false) }

// NewPreview returns one that can also give a Summary, if the rewind is selective.
func NewPreview(env *Env, spec Spec) *Plan { return newPlan(env, spec, spec.Rule.Selective()) }

func newPlan(env *Env, spec Spec, summarizes bool) *Plan {
	p := &Plan{Spec: spec, env: env, abridged: env.Policy != nil && env.Policy().Allows(pb.GateAbridged)}
	begin(p, summarizes)
	return p
}

// begin readies a plan that has only its spec.
func begin(p *Plan, summarizes bool) {
	p.read, p.holder = []Reading{{Spans: p.Spans}}, sched.NewMutex(p.env.Runtime)
	p.tables = p.env.newTables()
	p.prints = spill.Make[uint32](p.tables, 0)
	p.census.init(p.tables)
	if p.init(p.tables, p.Rule.ByKey()); summarizes {
		p.summary = new(rows.Sum)
	}
}

// Close gives the plan's memory and its file back.
func (p *Plan) Close() {
	p.abandon()
	release(p)
}

func release(p *Plan) {
	p.tables.Close()
	p.env.used.Add(-p.held)
	p.held = 0
}

// At returns the latest timestamp that the plan has read at.
func (p *Plan) At() (at int64) {
	for _, r := range p.read {
		at = max(at, r.At)
	}
	return max(at, p.leftRead)
}

// Advance reads what has been written up to a timestamp, which is at least At.
func (p *Plan) Advance(ctx context.Context, at int64) error {
	return inStep(ctx, p, func(ctx context.Context) error { return advance(ctx, p, at) })
}

func advance(ctx context.Context, p *Plan, at int64) error {
	began := p.env.Runtime.Mono()
	if p.firstRead == 0 && !p.outward.tried {
		p.worth.began = began
		defer p.env.reading.join(p)()
		if p.abridged && p.discards() && p.Rule.Undoes == 0 {
			return growOutward(ctx, p, at)
		}
	}
	if err := repeatable(ctx, func(ctx context.Context) error { return p.rulings.advance(ctx, p, at) }); err != nil {
		return err
	}
	meterOf(ctx).begin(pb.Progress_READING, 0)
	old, round := p.read, p.beginRound(at)
	p.read, p.round, p.firstRead = []Reading{{p.Spans, at}}, round, cmp.Or(p.firstRead, at)
	p.unfinished = p.read[0]
	err := p.parallel(route.Evenly(ctx), len(old)+1, p.env.readers(), func(ctx context.Context, i int) error {
		if i == len(old) {
			return p.readLeft(ctx, at)
		}
		return p.readChains(ctx, Reading{old[i].Spans, at}, &pb.ChainsQuery{Since: old[i].At, Summary: p.summary != nil && old[i].At == 0})
	})
	Lap(ctx, "read")
	if p.round = nil; err == nil && round != nil {
		round.caches = worthCaching(p, p.env.Runtime.Mono()-began)
		err = p.endRound(ctx, round)
		Lap(ctx, "count")
	}
	if err != nil {
		return err
	}
	err = repeatable(route.Evenly(ctx), func(ctx context.Context) error { return p.readSwitched(ctx, p.read, at, false) })
	if err == nil {
		p.switchedRead = max(at, p.Rule.GetUndoes())
	}
	Lap(ctx, "later-rewinds")
	return err
}

// Concerned returns a set that holds every key in which the rewind could switch a write that the plan has read.
func (p *Plan) Concerned() []*pb.Span {
	spans := make([]*pb.Span, len(p.parts))
	for i, part := range p.parts {
		spans[i] = part.span
	}
	return keys.Normalize(spans)
}

// Finish follows Advance, and reads the last writes before a fence, in the ranges that may have had any that matter.
// Each part has the timestamp of its own range's fence, since a read at a later one would wait for the rewind.
// It may be called again, for some keys that are Unfinished.
func (p *Plan) Finish(ctx context.Context, fenced []Reading) error {
	return inStep(ctx, p, func(ctx context.Context) error { return finish(ctx, p, fenced) })
}

func finish(ctx context.Context, p *Plan, fenced []Reading) error {
	var spans []*pb.Span
	for _, r := range fenced {
		spans = append(spans, r.Spans...)
	}
	since := p.unfinished.At
	p.read = slices.Concat(p.read[:len(p.read)-1], fenced) // the last was the unfinished one
	if p.unfinished.Spans = keys.Subtract(p.unfinished.Spans, keys.Normalize(spans)); len(p.unfinished.Spans) > 0 {
		p.read = append(p.read, p.unfinished)
	}
	return p.parallel(ctx, len(fenced), len(fenced), func(ctx context.Context, i int) error {
		return p.readChains(ctx, fenced[i], &pb.ChainsQuery{Since: since})
	})
}

// Unfinished returns the parts of some readings that Finish has not been given since the last Advance.
func Unfinished(p *Plan, fenced []Reading) (rest []Reading) {
	for _, r := range fenced {
		if r.Spans = keys.Common(r.Spans, p.unfinished.Spans); len(r.Spans) > 0 {
			rest = append(rest, r)
		}
	}
	return rest
}

// Confirm is for inside the fence too. It fails with ErrStale if a rewind that commits at a timestamp would tear apart
// what another has switched since the last Advance, perhaps in keys that are not fenced, or would go against a new ruling.
func (p *Plan) Confirm(ctx context.Context, fenced []Reading, commit int64) error {
	if err := p.Resume(ctx); err != nil {
		return err
	}
	return p.judge(repeatable(ctx, func(ctx context.Context) error { return confirm(ctx, p, fenced, commit) }))
}

func confirm(ctx context.Context, p *Plan, fenced []Reading, commit int64) error {
	if !p.rulings.apply(p) {
		return p.readSwitched(ctx, fenced, commit-1, true)
	}
	return p.parallel(ctx, 2, 2, func(ctx context.Context, i int) error {
		if i == 0 {
			return p.readSwitched(ctx, fenced, commit-1, true)
		}
		return p.rulings.confirm(ctx, p, commit-1)
	})
}

func (p *Plan) parallel(ctx context.Context, n, width int, f func(ctx context.Context, i int) error) error {
	return p.env.parallel(ctx, n, width, f)
}

// parallel calls f for 0 to n-1, and returns the first error. That ends the others.
func (e *Env) parallel(ctx context.Context, n, width int, f func(ctx context.Context, i int) error) error {
	return sched.FirstError(route.FanOut(ctx, n), e.Runtime, n, width, f)
}
