package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// ErrClocksDisagree says that most of the nodes' wall clocks are more than five seconds from cluster time, or did not bear it
// out at the time asked for, so that a date or a time of day may name the wrong moment. It is also ErrConflict.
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
	clocks, err := c.clocks(ctx, &pb.Request{Op: &pb.Request_GetClocks{GetClocks: &pb.GetClocks{UntilAgreed: true}}})
	if err != nil {
		return err
	}
	if i := slices.IndexFunc(clocks.Doubts, func(d Doubt) bool { return d.Has(at) }); i >= 0 && clocks.Check() == nil {
		return clocks.Doubts[i].Err()
	}
	return clocks.Check()
}

// StepClock moves cluster time forward to the time that most wall clocks have reached, which cannot be
// undone. by is the step expected, from Clocks.Ahead; one that is seconds longer is refused with ErrConflict.
func (c *Client) StepClock(ctx context.Context, by time.Duration) (Clocks, error) {
	return c.clocks(ctx, &pb.Request{Op: &pb.Request_StepClock{StepClock: &pb.StepClock{By: by.Microseconds()}}})
}

func (c *Client) clocks(ctx context.Context, req *pb.Request) (Clocks, error) {
	resp, err := c.ask(ctx, req)
	if err != nil {
		return Clocks{}, err
	}
	clocks := resp.GetClocks()
	return Clocks{
		Now: Timestamp(clocks.GetNow()), Asked: int(clocks.GetAsked()), Doubts: each(clocks.GetDoubts(), doubtOf),
		Nodes: each(clocks.GetNodes(), func(n *pb.Clocks_Node) WallClock { return WallClock{n.Id, micros(n.Ahead)} }),
	}, nil
}
