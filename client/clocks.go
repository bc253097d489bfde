package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// ErrClocksDisagree says that most of the nodes' wall clocks are more than five seconds from cluster time, or did not bear it
// out at the time asked for, or are out of reach, so that a date or a time of day may name the wrong moment. It is also ErrConflict.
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
	clocks, err := c.sharedClocks(ctx)
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(clocks.Doubts, func(d Doubt) bool { return d.Has(at) }); i >= 0 && clocks.Check() == nil {
		return clocks.refusal(clocks.Doubts[i])
	}
	return clocks.Check()
}

// Ago returns the timestamp of an age before the call. It fails if cluster time may have been wrong then or may be wrong now,
// and while most nodes are out of reach, since they may have corrected it.
func (c *Client) Ago(ctx context.Context, age time.Duration) (Timestamp, error) {
	began := c.rt.Mono()
	clocks, err := c.sharedClocks(ctx)
	if err != nil {
		return 0, err
	}
	if 2*len(clocks.Nodes) < clocks.Asked {
		return 0, errorf(ErrClocksDisagree, "only %d of %d nodes answer, and the others may have corrected cluster time", len(clocks.Nodes), clocks.Asked)
	}
	at := clocks.Now.Add(began - c.rt.Mono() - age)
	if i := slices.IndexFunc(clocks.Doubts, func(d Doubt) bool { return age > 0 && clocks.upsets(d, at) }); i >= 0 {
		return 0, cmp.Or(clocks.Check(), clocks.refusal(clocks.Doubts[i]))
	}
	return at, nil
}

// upsets reports whether a doubt may have made cluster time a wrong measure of how long ago a timestamp was.
// No node can tell stepped wall clocks from a pause of every machine, so one that lasts upsets every age while the time is disputed.
func (c Clocks) upsets(d Doubt, at Timestamp) bool {
	if d.To != 0 || c.walls().Confirm() { // a doubt is ended some time after the correction
		return d.Has(at)
	}
	disputed := slices.ContainsFunc(c.Nodes, func(w WallClock) bool { return w.Ahead.Abs() > hlc.DateError })
	return d.Has(at) || disputed || c.unsure
}

const (
	// secondOpinions is how many nodes are asked when the first hears only a minority, and opinionWait how long they have.
	secondOpinions = 8
	opinionWait    = 3 * time.Second
)

// sharedClocks asks a node that hears most of the others. It makes do with one that hears a few only if those that it misses do no better.
func (c *Client) sharedClocks(ctx context.Context) (Clocks, error) {
	question := func() *pb.Request {
		return &pb.Request{Op: &pb.Request_GetClocks{GetClocks: &pb.GetClocks{UntilAgreed: true}}}
	}
	first, err := c.clocks(ctx, question())
	if err != nil || first.ofMost() {
		return first, err
	}
	answered := c.rt.Mono()
	survey, _, err := c.router.Survey(ctx)
	if err != nil {
		return Clocks{}, failure(ctx, err)
	}
	missed := slices.DeleteFunc(slices.Clone(survey.GetNodes()), func(n *pb.Node) bool {
		return n.Gone() || slices.ContainsFunc(first.Nodes, func(w WallClock) bool { return w.Node == n.Id })
	})
	asking, cancel := c.rt.WithTimeout(ctx, min(opinionWait, c.rt.Remaining(ctx)/2))
	defer cancel()
	answers, calls := make([]Clocks, min(len(missed), secondOpinions)), sched.NewGroup(c.rt)
	for i := range answers {
		calls.Go(func() {
			resp, _ := c.router.Node(asking, missed[i*len(missed)/len(answers)].Id, question()) // most are down, as a rule
			if answers[i] = clocksOf(resp.GetClocks()); answers[i].ofMost() {
				cancel()
			}
		})
	}
	calls.Wait()
	if i := slices.IndexFunc(answers, Clocks.ofMost); i >= 0 {
		return answers[i], nil
	}
	first.Now = first.Now.Add(c.rt.Mono() - answered)
	return first, failure(ctx, ctx.Err())
}

// refusal also names the nodes that do not answer, where they may be why a doubt is open.
func (c Clocks) refusal(d Doubt) error {
	if d.To != 0 || c.ofMost() {
		return d.Err()
	}
	return fmt.Errorf("%w; only %d of %d nodes answer", d.Err(), len(c.Nodes), c.Asked)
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
