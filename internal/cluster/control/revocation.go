package control

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A right that is taken away must be gone from every node, even one that cannot be told. Yet users must be
// served while the meta range is down. So a node goes by its users for UsersLease after it has checked them,
// either with the meta leader or with MaySilent other nodes. A revocation is in force once all nodes have
// confirmed it, or UsersLease after all but MaySilent have: any check begun since then has met one that knows.
// That must hold after a restart too, so a node confirms a revocation only once it has saved it.

const (
	// UsersLease is how long a node goes by its users after it has checked them.
	UsersLease = 5 * time.Second
	// UsersCertain is how long after a report it may take it that none has gained a right. A grant waits until each
	// node has confirmed it, or has been silent for longer than this. Any number may be, so peers cannot tell.
	UsersCertain = liveFor - leaseSlack
	// leaseSlack allows for clocks that run at different rates.
	leaseSlack = 500 * time.Millisecond
	// mostSilent bounds the nodes that each must ask while the meta range is down.
	mostSilent = 4
)

// MaySilent returns how many nodes of a registry a revocation can do without: one zone of three, in a small cluster.
func MaySilent(nodes []*pb.Node) int {
	members := 0
	for _, n := range nodes {
		if !n.Gone() {
			members++
		}
	}
	return min(members/3, mostSilent)
}

// spread is an edition of the users that enough nodes have confirmed.
type spread struct {
	users uint64
	// binding is when the other nodes' leases have run out.
	binding time.Duration
}

// The errors below have a code that is not retried, since few callers care.

// confirm is publish, but fails unless each node has confirmed or has been silent for long.
func (l *leader) confirm(ctx context.Context) error {
	_, silent, err := l.announce(ctx, false)
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.Runtime.Mono()
	// One that has yet to report to a new leader may well be up.
	if silent = slices.DeleteFunc(silent, func(n *pb.Node) bool { return now-l.picture.heardFrom(now, n.Id).at >= liveFor }); len(silent) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "%s not confirmed it", nodesHave(silent))
	}
	return err
}

// confirmEverywhere is publish, but fails unless each node has saved the records. It is for a rule that no lease bounds:
// a node that is silent may still lead ranges, or come to lead them before it hears.
func (l *leader) confirmEverywhere(ctx context.Context) error {
	_, silent, err := l.announce(ctx, true)
	if len(silent) > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "%s not confirmed it", nodesHave(silent))
	}
	return err
}

// revoke is publish, but fails unless no node can go by earlier users any more. A later call goes on waiting where it left off.
func (l *leader) revoke(ctx context.Context) error {
	records, silent, err := l.announce(ctx, true)
	if len(silent) == 0 {
		return err
	}
	if len(silent) > MaySilent(records.Nodes) {
		return unbound(silent)
	}
	l.mu.Lock()
	if l.spread.users != records.Edition.Users {
		// An earlier leader may hand out what it has read for a while yet.
		l.spread = spread{records.Edition.Users, max(l.Runtime.Mono(), l.began+recordsGoodFor) + UsersLease + leaseSlack}
	}
	binding := l.spread.binding
	l.mu.Unlock()
	l.await(ctx, time.Second, func() bool { return l.Runtime.Mono() >= binding })
	if left := binding - l.Runtime.Mono(); left > 0 {
		return pb.Errorf(pb.Code_CONFLICT, "%s not confirmed it, and may go by the old rights for %v more", nodesHave(silent), left.Round(100*time.Millisecond))
	}
	return nil
}

func unbound(silent []*pb.Node) error {
	return pb.Errorf(pb.Code_CONFLICT, "%s not confirmed it, and may go by the old rights until back in touch with room on disk, or stopped", nodesHave(silent))
}

// nodesHave begins a sentence about some nodes.
func nodesHave(nodes []*pb.Node) string {
	const mostNamed = 10
	var names []string
	for _, n := range nodes[:min(len(nodes), mostNamed)] {
		names = append(names, fmt.Sprintf("%d (%s)", n.Id, n.Address))
	}
	switch {
	case len(nodes) == 1:
		return "node " + names[0] + " has"
	case len(nodes) > mostNamed:
		names = append(names, fmt.Sprintf("and %d more", len(nodes)-mostNamed))
	}
	return "nodes " + strings.Join(names, ", ") + " have"
}
