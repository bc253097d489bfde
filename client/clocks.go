package client

import (
	"context"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// ErrClocksDisagree says that most of the nodes' wall clocks are more than five seconds from cluster time,
// so that a date or a time of day may name the wrong moment. It is also ErrConflict.
var ErrClocksDisagree = fmt.Errorf("%w: the clocks disagree", ErrConflict)

// Clocks compares the nodes' wall clocks with cluster time, which is what timestamps count.
type Clocks struct {
	// Now is cluster time.
	Now Timestamp
	// Nodes has those that answered, out of Asked.
	Nodes []WallClock
	Asked int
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

// CheckClocks is Clocks and Check, but does not wait for nodes that cannot change the result.
// Call it before turning a date into a timestamp.
func (c *Client) CheckClocks(ctx context.Context) error {
	clocks, err := c.clocks(ctx, &pb.Request{Op: &pb.Request_GetClocks{GetClocks: &pb.GetClocks{UntilAgreed: true}}})
	if err != nil {
		return err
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
		Now: Timestamp(clocks.GetNow()), Asked: int(clocks.GetAsked()),
		Nodes: each(clocks.GetNodes(), func(n *pb.Clocks_Node) WallClock { return WallClock{n.Id, micros(n.Ahead)} }),
	}, nil
}
