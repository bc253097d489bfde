package client

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Pin keeps Spans readable from At onward, even after that has left the retention window.
type Pin struct {
	Name  string
	Spans []Span
	At    Timestamp
	Owner string
	// Expires is 0 for a pin that lasts until it is released.
	Expires Timestamp
	// Partial says that it also covers keys whose history the user may not read, and that Spans leaves them out.
	Partial bool
}

func pinOf(p *pb.Pin) Pin {
	return Pin{Name: p.GetName(), Spans: spansOf(p.GetSpans()), At: Timestamp(p.GetAt()), Owner: p.GetOwner(), Expires: Timestamp(p.GetExpires()), Partial: p.GetPartial()}
}

// Pin adds a pin, and returns it. An at of 0 means the earliest readable time, and AsOfNow the present.
// A ttl of 0 means until Unpin.
//
// If there is a pin of that name, it gives up nothing: it goes on to hold the spans of both, from the earlier
// time to the later expiry. If the new spans have no history from that time, the error is ErrConflict.
// To hold less, add a pin under another name and then release this one.
func (c *Client) Pin(ctx context.Context, name string, spans []Span, at Timestamp, ttl time.Duration) (Pin, error) {
	set, err := wireSpans(spans)
	if err == nil && at == AsOfNow {
		at, err = c.Clock(ctx)
	}
	if err != nil {
		return Pin{}, err
	}
	put := &pb.PutPin{Pin: &pb.Pin{Name: name, Spans: set, At: int64(at)}, Ttl: wireDuration(ttl)}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_PutPin{PutPin: put}})
	return pinOf(resp.GetPin()), err
}

// wireDuration returns d in microseconds, and 0 only if d is, since that has a meaning of its own.
func wireDuration(d time.Duration) int64 {
	if d > 0 {
		return max(d.Microseconds(), 1)
	}
	return min(d.Microseconds(), int64(max(d, -1)))
}

// Unpin releases a pin.
func (c *Client) Unpin(ctx context.Context, name string) error {
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_DropPin{DropPin: &pb.DropPin{Name: name}}})
	return err
}

// Settings apply to the whole cluster.
type Settings struct {
	// Retention is how far back reads and rewinds can go.
	Retention time.Duration
	// RangeBytes is the size at which a range splits.
	RangeBytes uint64
	// RepairAfter is how long a node may be silent before its replicas are rebuilt elsewhere.
	RepairAfter time.Duration
	// CopyRate is the bytes a second, after compression, that each node may send in copies of replicas.
	CopyRate uint64
	// SingleNode marks a cluster of one node as never to have another, which cannot be undone. Without the mark, such a
	// node waits for Trust whenever it restarts, since its folder could be a copy from before the cluster grew.
	SingleNode bool
}

func (s Settings) wire() *pb.Settings {
	return &pb.Settings{Retention: wireDuration(s.Retention), RangeBytes: s.RangeBytes, RepairAfter: wireDuration(s.RepairAfter), CopyRate: s.CopyRate, SingleNode: s.SingleNode}
}

// Policy is the settings, and what keeps history.
type Policy struct {
	Settings
	// Horizon is the timestamp below which history may have been collected, pins aside. It never falls.
	Horizon Timestamp
	// Began is when the cluster was started. A read as of an earlier time finds no keys.
	Began Timestamp
	Pins  []Pin
	// AlwaysLeave has the prefixes that every rewind leaves, such as those of outboxes.
	AlwaysLeave [][]byte
	// Counters has the prefixes of the keys that are declared counters, and NoCounters says that there are none. See Client.DeclareCounters.
	Counters   [][]byte
	NoCounters bool
	// OtherCounters says that Counters leaves out prefixes in which the user has no right.
	OtherCounters bool
	// LostDraws has the prefixes of counters from which a recovery or a whole restore may have lost draws.
	LostDraws []LostDraws
	// CountersNamed says that release 0.5.0 took AlwaysLeave to have every counter. That counts as a declaration, but restricts no write.
	CountersNamed bool
	// Doubts are those on record. CheckDate also asks the nodes for theirs.
	Doubts []Doubt
	// Stale is set if the node that answered could not reach the meta range, and gave what it last heard.
	Stale bool
}

// Earliest returns the earliest time that can be read at now without a pin.
func (p Policy) Earliest(now Timestamp) Timestamp {
	return max(p.Began, p.Horizon, now.Add(-p.Retention))
}

// HeldFrom returns the earliest time that a pin keeps readable. Its At may be from before the cluster began.
func (p Policy) HeldFrom(pin Pin) Timestamp { return max(pin.At, p.Began) }

func policyOf(p *pb.Policy) Policy {
	s := p.GetSettings()
	return Policy{
		Settings: Settings{
			Retention: micros(s.GetRetention()), RangeBytes: s.GetRangeBytes(), RepairAfter: micros(s.GetRepairAfter()),
			CopyRate: s.CopyRateOrDefault(), SingleNode: s.GetSingleNode(),
		},
		Horizon: Timestamp(p.GetHorizon()),
		Began:   Timestamp(p.GetBegan()),
		Pins:    each(p.GetPins(), pinOf),
		Doubts:  each(p.GetDoubts(), doubtOf),
		Stale:   p.GetStale(),

		AlwaysLeave: s.GetAlwaysLeave(), CountersNamed: s.GetCountersNamed(), Counters: s.GetCounters(), NoCounters: s.GetNoCounters(),
		OtherCounters: p.GetReach().GetOtherCounters(),
		LostDraws:     each(s.GetLostDraws(), func(l *pb.LostDraws) LostDraws { return LostDraws{l.Prefix, l.Held, l.Floor} }),
	}
}

// Policy returns the cluster's settings and pins.
func (c *Client) Policy(ctx context.Context) (Policy, error) {
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	return policyOf(resp.GetPolicy()), err
}

// Configure changes the settings that are not zero, while the cluster runs. Raising the retention
// does not bring back history that has been collected.
func (c *Client) Configure(ctx context.Context, s Settings) (Policy, error) {
	return c.ConfigureIf(ctx, s, 0)
}

// ConfigureIf is Configure, unless the retention is longer than replacesAtMost as the change commits. The error
// is then ErrConflict. With s.Retention as the bound, it never gives up any history. A bound of 0 is none.
func (c *Client) ConfigureIf(ctx context.Context, s Settings, replacesAtMost time.Duration) (Policy, error) {
	change := &pb.Configure{Settings: s.wire(), ReplacesAtMost: wireDuration(replacesAtMost)}
	resp, err := c.ask(ctx, &pb.Request{Op: &pb.Request_Configure{Configure: change}})
	return policyOf(resp.GetPolicy()), err
}
