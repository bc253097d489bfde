package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/control"
)

// A node goes by its users only for a while after it has checked them. control/revocation.go has the rule.

const (
	// A node that has had no answer to a report for compareAfter turns to its peers, and gives them compareTimeout.
	compareAfter   = reportEvery * 3 / 2
	compareTimeout = time.Second
	// announceTime is the least in which it is worth asking every node again.
	announceTime = 1500 * time.Millisecond
	// cutOffAfter is how long a node must have reached neither to count as cut off. It outlasts a failover many times.
	cutOffAfter = 8 * time.Second
)

// usersCheck is when the latest check of the users began, on the monotonic clock.
type usersCheck struct{ began atomic.Pointer[time.Duration] }

func (c *usersCheck) passed(began time.Duration) {
	for old := c.began.Load(); (old == nil || *old < began) && !c.began.CompareAndSwap(old, &began); {
		old = c.began.Load()
	}
}

// age returns how long ago that was, or Forever if there has been none in this incarnation.
func (c *usersCheck) age(rt sched.Runtime) time.Duration {
	if began := c.began.Load(); began != nil {
		return rt.Mono() - *began
	}
	return sched.Forever
}

func (n *Node) usersAge() time.Duration { return n.usersCheck.age(n.cfg.Runtime) }

// UsersStanding says whether the node may grant what its users allow, and whether it may deny what they do not.
// One that has left may grant, for all that it then serves is the addresses of the others.
func (n *Node) UsersStanding() (grants, denies bool) {
	checked := n.usersAge() < control.UsersLease // first, since the check that counts may have brought the policy
	m := n.member.Load()
	confirmed := m == nil || !m.policy().GetSettings().GetUsersUnconfirmed()
	return confirmed && checked || n.Left() != nil, n.leaderCheck.age(n.cfg.Runtime) < control.UsersCertain
}

// Left returns why the node serves nothing, if it has left its cluster or is stopping.
func (n *Node) Left() error {
	if m := n.member.Load(); m != nil {
		_, err := n.active()
		return err
	}
	return nil
}

// CutOff reports whether the node has left its cluster, or has for some time reached neither the meta range nor enough other nodes.
func (n *Node) CutOff() bool {
	m := n.member.Load()
	return m != nil && (m.refusal.Load() != nil || min(n.usersAge(), m.rt.Mono()-m.started) > cutOffAfter)
}

// keepUsersChecked stands in for the reports while those fail.
func (m *member) keepUsersChecked() {
	var helpful []uint32
	for pause := idlePoll; sched.Sleep(m.ctx, m.rt, pause); pause = max(compareAfter-m.node.usersAge(), idlePoll) {
		if m.node.usersAge() >= compareAfter && m.known.Load().Edition != nil {
			helpful = m.compareUsers(helpful)
		}
	}
}

// compareUsers checks the users with the nodes that answered last time, and a few more. It returns enough of those that answer.
func (m *member) compareUsers(asked []uint32) (helpful []uint32) {
	known, began := m.known.Load(), m.rt.Mono()
	need := control.MustAsk(known)
	if need == 0 {
		m.node.usersCheck.passed(began)
		return nil
	}
	asked = slices.DeleteFunc(asked, func(id uint32) bool { return m.peer(id) == nil })
	others := slices.DeleteFunc(slices.Clone(known.Nodes), func(n *pb.Node) bool { return n.Gone() || n.Id == m.id || slices.Contains(asked, n.Id) })
	if len(asked) < need {
		for _, n := range sample(m.rt, others) {
			asked = append(asked, n.Id)
		}
	}
	ctx, cancel := m.rt.WithTimeout(m.ctx, compareTimeout)
	defer cancel()
	req := controlRequest(&pb.Control{Op: &pb.Control_CompareUsers_{CompareUsers: &pb.Control_CompareUsers{Edition: known.Edition}}})
	var mu sync.Mutex
	sched.Parallel(m.rt, len(asked), len(asked), func(i int) {
		// A build that does not know the question holds the cluster at a version at which revocations wait for every node.
		resp, err := m.router.Node(ctx, asked[i], req)
		if err != nil && !pb.Is(err, pb.Code_INVALID) {
			return
		}
		if later := resp.GetControl().GetLaterUsers(); later != nil {
			m.learn(func(k *pb.Known) *pb.Known { return withUsers(k, later) })
		}
		mu.Lock()
		defer mu.Unlock()
		if helpful = append(helpful, asked[i]); len(helpful) == need {
			m.node.usersCheck.passed(began)
			cancel()
		}
	})
	return helpful[:min(len(helpful), need)]
}

// laterUsers answers a peer's comparison. Only the settings say that the users are suspended, so a peer that may lack those gets no answer.
func (m *member) laterUsers(theirs *pb.Edition) (*pb.Update, error) {
	switch k := m.known.Load(); {
	case k.Policy.GetSettings().GetUsersUnconfirmed() && k.Edition.GetAt() >= theirs.GetAt() && k.Edition.GetRules() != theirs.GetRules():
		return nil, pb.Errorf(pb.Code_CONFLICT, "a recovery has suspended the users")
	case k.Edition.GetAt() <= theirs.GetAt() || k.Edition.GetUsers() == theirs.GetUsers():
		return nil, nil
	default:
		return &pb.Update{Edition: k.Edition, Users: &pb.UserList{Users: k.Users}}, nil
	}
}

// withUsers returns what is known after a peer's later users. The rest stays as it was, until the next report.
func withUsers(k *pb.Known, later *pb.Update) *pb.Known {
	next := copyOf(k)
	if later.Edition.GetAt() > k.Edition.GetAt() {
		next.Edition, next.Users = k.Edition.CloneVT(), later.Users.GetUsers()
		next.RulesAt = cmp.Or(k.RulesAt, k.Edition.GetAt())
		next.Edition.At, next.Edition.Users = later.Edition.At, later.Edition.Users
	}
	return next
}

// changeUser returns once the change is in force. Until then the client's next try finds its receipt, and asks the nodes again.
func (m *member) changeUser(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	resp, err := m.recordUser(ctx, req)
	if err != nil {
		return nil, err
	}
	if err := putInForce(ctx, m, &pb.Control_Publish{KeepsRights: !req.MayRevoke()}); err != nil {
		return nil, err
	}
	return resp, nil
}

// putInForce announces a change that is recorded, until the nodes have confirmed it or the time is up.
func putInForce(ctx context.Context, m *member, how *pb.Control_Publish) error {
	err := m.announce(ctx, how)
	for pb.Is(err, pb.Code_CONFLICT) && m.rt.Remaining(ctx) > announceTime && sched.Sleep(ctx, m.rt, idlePoll) {
		err = m.announce(ctx, how)
	}
	if err != nil {
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the change is recorded, but may not be in force on every node yet: %v", err)
	}
	return nil
}

func (m *member) recordUser(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	ctx, cancel := m.patiently(ctx, metaPatience) // a node that is cut off must leave the client time for the others
	defer cancel()
	records := m.records.For(req.Call)
	switch op := req.Op.(type) {
	case *pb.Request_PutUser:
		return &pb.Response{}, records.PutUser(ctx, op.PutUser.GetUser())
	case *pb.Request_DropUser:
		return &pb.Response{}, records.DropUser(ctx, op.DropUser.GetName())
	}
	user, err := records.ChangeUser(ctx, req.GetChangeUser())
	return &pb.Response{Result: &pb.Response_User{User: user}}, err
}
