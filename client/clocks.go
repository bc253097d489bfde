package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// ErrClocksDisagree says that most of the nodes' wall clocks are more than five seconds from cluster time, or did not bear it
// out at the time asked for, or are out of reach, so that a date or a time of day may name the wrong moment. It is also ErrConflict.
// Where nothing shows a clock to be wrong, and the nodes in reach only cannot tell, the error is ErrUnavailable too.
var ErrClocksDisagree = fmt.Errorf("%w: the clocks disagree", ErrConflict)

// Clocks compares the nodes' wall clocks with cluster time, which is what timestamps count.
type Clocks struct {
	// Now is cluster time.
	Now Timestamp
	// Nodes has those that answered, out of Asked.
	Nodes []WallClock
	Asked int
	// Doubts are in order.
	Doubts []Doubt
	// unsure says that the timekeepers have not just agreed with the time, or most wall clocks have not since the node started.
	unsure bool
}

// Doubt is a span in which cluster time was, or may have been, over a second from most wall clocks. To is 0 while it lasts.
type Doubt struct{ From, To Timestamp }

func doubtOf(d *pb.Doubt) Doubt { return Doubt{Timestamp(d.From), Timestamp(d.To)} }

// Has reports whether a timestamp is in the span.
func (d Doubt) Has(at Timestamp) bool { return at > d.From && (d.To == 0 || at < d.To) }

// String names the span.
func (d Doubt) String() string {
	switch {
	case d.To != 0:
		return fmt.Sprintf("from %s to %s", hlc.Format(int64(d.From)), hlc.Format(int64(d.To)))
	case d.From != 0:
		return "since " + hlc.Format(int64(d.From))
	}
	return "at present"
}

// Err returns the ErrClocksDisagree for a date in the span.
func (d Doubt) Err() error {
	return errorf(ErrClocksDisagree, "the wall clocks of a majority of the nodes do not bear out cluster time %v", d)
}

// WallClock is one node's.
type WallClock struct {
	Node uint32
	// Ahead is negative if the clock is behind cluster time.
	Ahead time.Duration
}

func (c Clocks) walls() hlc.Walls {
	return hlc.Walls{Ahead: each(c.Nodes, func(w WallClock) time.Duration { return w.Ahead }), Asked: c.Asked}
}

// Ahead returns how far the middle one of the wall clocks is ahead of cluster time.
func (c Clocks) Ahead() time.Duration { return c.walls().Median() }

// Check returns ErrClocksDisagree, naming both times and the remedy, or nil.
func (c Clocks) Check() error {
	if !c.walls().Disagree() {
		return nil
	}
	const layout = "2006-01-02 15:04:05 UTC"
	now, ahead := c.Now.Time().UTC(), c.Ahead()
	remedy := "If the wall clocks are right, `ebb clock step` moves cluster time to them"
	if ahead < 0 {
		remedy = fmt.Sprintf("If the wall clocks are right, cluster time runs slow until they catch up, in about %v", (-ahead * hlc.SlewShare).Round(time.Second))
	}
	return errorf(ErrClocksDisagree, "cluster time is %s, but the wall clocks of most nodes disagree with it, and the middle one says %s. %s",
		now.Format(layout), now.Add(ahead).Format(layout), remedy)
}

// Clocks reads every node's wall clock. It works while ranges are down.
func (c *Client) Clocks(ctx context.Context) (Clocks, error) {
	return c.clocks(ctx, &pb.Request{Op: &pb.Request_GetClocks{GetClocks: &pb.GetClocks{}}})
}

// CheckClocks is Clocks and Check, but does not wait long for nodes that cannot change the result. It speaks only of the present.
func (c *Client) CheckClocks(ctx context.Context) error { return c.CheckDate(ctx, 0) }

// CheckDate is CheckClocks, and also fails if cluster time may have been wrong at a timestamp. Call it on one that you have made from a date.
func (c *Client) CheckDate(ctx context.Context, at Timestamp) error {
	_, err := c.sharedClocks(ctx, func(clocks Clocks) error {
		if i := slices.IndexFunc(clocks.Doubts, func(d Doubt) bool { return d.Has(at) }); i >= 0 {
			return clocks.refusal(clocks.Doubts[i])
		}
		return clocks.Check()
	})
	return err
}

// Ago returns the timestamp of an age before the call. It fails if cluster time may have been wrong then or may be wrong now,
// and while most nodes are out of reach, since they may have corrected it.
func (c *Client) Ago(ctx context.Context, age time.Duration) (Timestamp, error) {
	began := c.rt.Mono()
	then := func(clocks Clocks) Timestamp { return clocks.Now.Add(began - c.rt.Mono() - age) }
	clocks, err := c.sharedClocks(ctx, func(clocks Clocks) error {
		if 2*len(clocks.Nodes) < clocks.Asked {
			return clocks.outOfReach()
		}
		if i := slices.IndexFunc(clocks.Doubts, func(d Doubt) bool { return age > 0 && clocks.upsets(d, then(clocks)) }); i >= 0 {
			return clocks.refusal(clocks.Doubts[i])
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	return then(clocks), nil
}

// upsets reports whether a doubt may have made cluster time a wrong measure of how long ago a timestamp was.
// No node can tell stepped wall clocks from a pause of every machine, so one that lasts upsets every age while the time is disputed.
func (c Clocks) upsets(d Doubt, at Timestamp) bool {
	if d.To != 0 || c.walls().Confirm() { // a doubt is ended some time after the correction
		return d.Has(at)
	}
	return d.Has(at) || c.disputed() || c.unsure
}

func (c Clocks) disputed() bool {
	return slices.ContainsFunc(c.Nodes, func(w WallClock) bool { return w.Ahead.Abs() > hlc.DateError })
}

const (
	// secondOpinions is how many nodes are asked when the first hears only a minority, and opinionWait how long they have.
	secondOpinions = 8
	opinionWait    = 3 * time.Second
)

// sharedClocks has judge look at the clocks as a node sees them that hears most of the others, and can tell.
// It makes do with any other node only if the rest do no better.
func (c *Client) sharedClocks(ctx context.Context, judge func(Clocks) error) (Clocks, error) {
	question := func() *pb.Request {
		return &pb.Request{Op: &pb.Request_GetClocks{GetClocks: &pb.GetClocks{UntilAgreed: true}}}
	}
	hear := func(clocks Clocks) opinion {
		o := opinion{Clocks: clocks, answered: c.rt.Mono()}
		if clocks.ofMost() {
			if o.worth = canTell; errors.Is(judge(clocks), ErrUnavailable) {
				o.worth = hearsMost
			}
		}
		return o
	}
	clocks, err := c.clocks(ctx, question())
	if err != nil {
		return Clocks{}, err
	}
	first := hear(clocks)
	if first.worth == canTell {
		return clocks, judge(clocks)
	}
	survey, _, err := c.router.Survey(ctx)
	if err != nil {
		return Clocks{}, failure(ctx, err)
	}
	others := slices.DeleteFunc(slices.Clone(survey.GetNodes()), func(n *pb.Node) bool { // a minority's own nodes know no better
		return n.Gone() || !first.ofMost() && slices.ContainsFunc(first.Nodes, func(w WallClock) bool { return w.Node == n.Id })
	})
	asking, cancel := c.rt.WithTimeout(ctx, min(opinionWait, c.rt.Remaining(ctx)/2))
	defer cancel()
	opinions := make([]opinion, min(len(others), secondOpinions))
	sched.Parallel(c.rt, len(opinions), len(opinions), func(i int) {
		resp, _ := c.router.Node(asking, others[i*len(others)/len(opinions)].Id, question()) // most are down, as a rule
		if opinions[i] = hear(clocksOf(resp.GetClocks())); opinions[i].worth == canTell {
			cancel()
		}
	})
	if ctx.Err() != nil {
		return Clocks{}, failure(ctx, ctx.Err())
	}
	best := slices.MaxFunc(append([]opinion{first}, opinions...), func(a, b opinion) int { return cmp.Compare(a.worth, b.worth) })
	best.Now = best.Now.Add(c.rt.Mono() - best.answered)
	return best.Clocks, judge(best.Clocks)
}

// opinion is a node's answer, with its monotonic time of arrival.
type opinion struct {
	Clocks
	answered time.Duration
	worth    int
}

// The worth of an opinion, which is 0 if its node hears only a few.
const hearsMost, canTell = 1, 2

// errCannotTell is for a node that finds no fault with the time, and cannot rule one out. Another may.
var errCannotTell = fmt.Errorf("%w, or the nodes in reach cannot tell: %w", ErrClocksDisagree, ErrUnavailable)

func (c Clocks) outOfReach() error {
	return errorf(errCannotTell, "only %d of %d nodes answer, and the others may have corrected cluster time", len(c.Nodes), c.Asked)
}

// refusal blames the clocks for a doubt only if it is on record, or most nodes are heard and some clock is wrong.
func (c Clocks) refusal(d Doubt) error {
	switch disagreement := c.Check(); {
	case disagreement != nil:
		return disagreement
	case d.To == 0 && !c.ofMost():
		return c.outOfReach()
	case d.To == 0 && c.unsure && !c.disputed():
		return errorf(errCannotTell, "the node has yet to hear from the meta range and the timekeepers whether cluster time has been right %v; see `ebb status`", d)
	}
	return d.Err()
}

func (c Clocks) ofMost() bool { return 2*len(c.Nodes) > c.Asked }

// StepClock moves cluster time forward to the time that most wall clocks have reached, which cannot be
// undone. by is the step expected, from Clocks.Ahead; one that is seconds longer is refused with ErrConflict.
func (c *Client) StepClock(ctx context.Context, by time.Duration) (Clocks, error) {
	return c.clocks(ctx, &pb.Request{Op: &pb.Request_StepClock{StepClock: &pb.StepClock{By: by.Microseconds()}}})
}

// AttestDates has dates in a span accepted again, on the caller's word that cluster time was right throughout it. If it was not, those
// dates name the wrong writes. It fails with ErrConflict while the doubt lasts, and with ErrNotFound if none overlaps the span.
func (c *Client) AttestDates(ctx context.Context, span Doubt) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_AttestDates{AttestDates: &pb.Doubt{From: int64(span.From), To: int64(span.To)}}})
	return err
}

func (c *Client) clocks(ctx context.Context, req *pb.Request) (Clocks, error) {
	resp, err := c.ask(ctx, req)
	if err != nil {
		return Clocks{}, err
	}
	return clocksOf(resp.GetClocks()), nil
}

func clocksOf(clocks *pb.Clocks) Clocks {
	return Clocks{
		Now: Timestamp(clocks.GetNow()), Asked: int(clocks.GetAsked()), Doubts: each(clocks.GetDoubts(), doubtOf),
		Nodes:  each(clocks.GetNodes(), func(n *pb.Clocks_Node) WallClock { return WallClock{n.Id, micros(n.Ahead)} }),
		unsure: clocks.GetSteady() != 0,
	}
}
