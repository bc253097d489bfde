package control

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// An operator who sees no problem stops or restores the next node. So that verdict takes two rounds of reports, made for the
// purpose. The first shows that every node has run for long enough to be noticed by its ranges' leaders, and in the second
// those say that its replicas have caught up. In one round a leader could speak just before a node returned.

// changePatience is how long a status waits for ranges that are changing their leaders or members.
const changePatience = 500 * time.Millisecond

func (l *leader) status(ctx context.Context, records *meta.Snapshot, zone string) (*pb.Status, error) {
	l.await(ctx, roundTimeout, func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.warm
	})
	found, err := freeze.Unfinished(ctx, l.Meta)
	if err != nil {
		return nil, err
	}
	var d *diagnosis
	look := func() (over bool) {
		d, err = l.diagnose(ctx, records, zone, found)
		return err != nil || !d.changing || d.nodeInDoubt
	}
	if l.await(ctx, changePatience, look); err == nil && !slices.ContainsFunc(d.status.Problems, func(p *pb.Problem) bool { return !p.Kind.Harmless() }) {
		found = append(found, l.settleKeepers(ctx, l.likelyLive(records))...)
		l.await(ctx, changePatience, look)
	}
	if err != nil {
		return nil, err
	}
	return d.status, nil
}

func (l *leader) diagnose(ctx context.Context, records *meta.Snapshot, zone string, found []*pb.Problem) (*diagnosis, error) {
	failures := l.askForReports(ctx, l.likelyLive(records), false)
	behind, err := l.MetaBehind()
	if err != nil {
		return nil, err
	}
	route := l.route()
	l.mu.Lock()
	defer l.mu.Unlock()
	d := l.picture.diagnose(l.Runtime.Mono(), Facts{
		Now: l.Clock.Now(), Nodes: l.records.Nodes, Policy: l.records.Policy, Meta: route, Epoch: l.epoch(),
		Problems: slices.Concat(l.stuck, found), failures: failures, metaBehind: behind, zone: zone,
	})
	d.status.ToCopy, d.status.CopyTimeLeft = l.repairs.Bytes, l.repairs.Left.Microseconds()
	return d, nil
}
