package recovery

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/backup"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// askTimeout bounds a question to a node, and lostTimeout one to a node that should not answer.
	askTimeout, lostTimeout = 5 * time.Second, 2 * time.Second
	// metaTimeout allows for the first election of a meta range that has just been rebuilt.
	metaTimeout = 30 * time.Second
	tries       = 4
	retryPause  = time.Second
	// upgradeAdvice goes with pb.GateRecovery.
	upgradeAdvice = "a recovery needs release 0.6.0 or later on every node that remains, so upgrade them"
)

// run is one request for a recovery, which may take a few tries.
type run struct {
	*Service
	ctx  context.Context
	req  *pb.Recover
	user string
	// backup is nil unless the request names one.
	backup  *backup.Plan
	tickets map[uint32]uint64
	// begun says that some try may have changed things.
	begun bool
	// claimedAt is a monotonic time by which the dead ranges had stopped, and no transaction that they had prepared could be renewed.
	claimedAt time.Duration
}

// Recover serves a request. It returns nil if there is nothing to recover.
// The error is UNKNOWN_OUTCOME if it has begun and not finished. After any other, nothing has changed.
func (s *Service) Recover(ctx context.Context, req *pb.Recover, user string) (*pb.Recovery, error) {
	if req.Probe {
		return nil, nil
	}
	r := &run{Service: s, ctx: ctx, req: req, user: user}
	if err := r.findBackup(); err != nil {
		return nil, err
	}
	return sched.WithLock(ctx, s.running, func() (*pb.Recovery, error) {
		done, err := r.try()
		for try := 1; try < tries && pb.Is(err, pb.Code_UNAVAILABLE) && sched.Sleep(ctx, s.Runtime, sched.Jitter(s.Runtime, retryPause)); try++ {
			done, err = r.try()
		}
		if err != nil && r.begun {
			return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the recovery has begun and not finished, so run it again: %v", err)
		} else if pb.Is(err, pb.Code_UNAVAILABLE) { // which the client would send to every other node
			return nil, pb.Errorf(pb.Code_CONFLICT, "%v", err)
		}
		return done, err
	})
}

func (r *run) findBackup() (err error) {
	if r.req.Backup != "" {
		r.backup, err = r.latestBackup(r.ctx, r.req.Backup)
	}
	return err
}

func (s *Service) latestBackup(ctx context.Context, url string) (*backup.Plan, error) {
	from, err := backup.Open(s.Runtime, s.Backups, url)
	if err != nil {
		return nil, err
	}
	plan, err := from.Plan(ctx, 0, false)
	if err == nil && plan.Cluster != s.Cluster {
		return nil, pb.Errorf(pb.Code_CONFLICT, "the backups at %s are of cluster %016x, and this is %016x", url, plan.Cluster, s.Cluster)
	}
	return plan, err
}

func (r *run) try() (*pb.Recovery, error) {
	r.tickets = map[uint32]uint64{}
	first, err := r.look()
	if err != nil {
		return nil, err
	}
	if first.meta == nil {
		last, err := r.lastRecovery()
		switch unfinished := last != nil && !last.Finished; {
		case err != nil:
			return nil, pb.Errorf(pb.Code_CONFLICT, "the meta range keeps a majority of its nodes and must serve first, so see `ebb status`: %v", err)
		case first.rebuilds():
		case unfinished && r.req.Preview, !unfinished && last != nil && (last.Call == r.req.Call || r.begun): // another try has finished it
			return last, nil
		case !unfinished && (r.req.Preview || len(first.remnants) == 0):
			return nil, nil
		}
	}
	if err := r.checkCounters(first); err != nil {
		return nil, err
	} else if r.req.Preview {
		return r.preview(first)
	}
	if err := r.claim(first); err != nil {
		return nil, err
	}
	if first.meta != nil && slices.ContainsFunc(first.replicas, func(r held) bool { return len(r.Fences) > 0 }) {
		r.outlastTries() // a coordinator may still be delivering a decision that the meta range has lost
	}
	p, err := r.look()
	if err != nil {
		return nil, err
	}
	// Nodes do not answer at one instant, so a sound range that moves could slip past one look.
	if len(keys.Subtract(p.dead, first.dead)) > 0 || p.meta != nil && first.meta == nil {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the ranges kept changing")
	}
	return r.carryOut(p)
}

// outlastTries returns once whatever was under way at the claim has arrived or been given up.
func (r *run) outlastTries() {
	sched.Sleep(r.ctx, r.Runtime, max(0, r.claimedAt+route.TryLife-r.Runtime.Mono()))
}

// lastRecovery returns nil if there has been none.
func (r *run) lastRecovery() (*pb.Recovery, error) {
	ctx, cancel := r.Runtime.WithTimeout(r.ctx, metaTimeout)
	defer cancel()
	all, err := r.Meta.Recoveries(ctx)
	if len(all) == 0 {
		return nil, err
	}
	return all[len(all)-1], err
}

// look asks every node for its replicas, and makes a plan.
func (r *run) look() (*plan, error) {
	nodes := r.members()
	results, errs := r.ask(nodes, askTimeout, func(uint32) *pb.RecoveryStep { return new(pb.RecoveryStep) })
	var answers []*answer
	var silent []uint32
	for i, n := range nodes {
		switch answered := errs[i] == nil || pb.Is(errs[i], pb.Code_OVERLOADED); {
		case r.loses(n.Id) && answered:
			return nil, n.NotLost()
		case r.loses(n.Id):
		case errs[i] == nil && !pb.GateRecovery.OpenAt(results[i].GetBuild()):
			return nil, pb.Errorf(pb.Code_CONFLICT, "%s, starting with node %d", upgradeAdvice, n.Id)
		case errs[i] == nil:
			answers = append(answers, &answer{n, results[i]})
			r.Node.Hear(results[i].Meet)
		case answered:
			return nil, pb.Errorf(pb.Code_UNAVAILABLE, "%v", errs[i])
		default:
			silent = append(silent, n.Id)
		}
	}
	if !slices.EqualFunc(nodes, r.members(), func(a, b *pb.Node) bool { return a.Id == b.Id && a.Address == b.Address }) {
		return r.look() // this node had not heard of every other
	}
	for _, id := range r.req.Lost {
		if meta.FindNode(r.Node.Known().Nodes, id) == nil {
			return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no node %d", id)
		}
	}
	if len(silent) > 0 {
		return nil, pb.Errorf(pb.Code_CONFLICT, "a recovery needs every node that may have a replica, and there is no answer from %s; "+
			"start those that still have their disks, and name the others with --lost", text.Nodes(silent))
	}
	s := newSurvey(answers)
	reopened, err := r.reopened(s)
	if err != nil {
		return nil, err
	}
	p := newPlan(s, r.backup, reopened)
	if r.req.AllowEmpty {
		return p, nil
	}
	return p, p.checkSources()
}

// reopened returns the keys that the backup leaves out for an erasure which the cluster has lost.
func (r *run) reopened(s *survey) ([]*pb.Span, error) {
	if r.backup == nil || len(r.backup.Source.Erased) == 0 {
		return nil, nil
	}
	p := newPlan(s, nil, nil)
	known, err := r.latestKnown(p)
	if err != nil {
		return nil, err
	}
	unheard := meta.UnheardErasures(r.backup.Inheritance.Erasures, known, p.metaAt)
	return keys.Subtract(r.backup.Source.Erased, keys.Union(keys.OfErasures(known.Erased.GetEntries()), keys.OfErasures(unheard))), nil
}

func (r *run) members() []*pb.Node {
	return slices.DeleteFunc(slices.Clone(r.Node.Known().Nodes), (*pb.Node).Gone)
}

func (r *run) loses(node uint32) bool { return slices.Contains(r.req.Lost, node) }

// ask sends each of some nodes a step with its ticket, all at once.
func (r *run) ask(nodes []*pb.Node, timeout time.Duration, stepFor func(node uint32) *pb.RecoveryStep) ([]*pb.RecoveryStepResult, []error) {
	results, errs := make([]*pb.RecoveryStepResult, len(nodes)), make([]error, len(nodes))
	sched.Parallel(r.Runtime, len(nodes), len(nodes), func(i int) {
		id, limit := nodes[i].Id, timeout
		if r.loses(id) {
			limit = lostTimeout
		}
		ctx, cancel := r.Runtime.WithTimeout(r.ctx, limit)
		defer cancel()
		step := stepFor(id)
		step.Ticket = r.tickets[id]
		resp, err := r.Router.Node(ctx, id, &pb.Request{Op: &pb.Request_RecoveryStep{RecoveryStep: step}})
		results[i], errs[i] = resp.GetRecoveryStep(), err
	})
	for i, n := range nodes {
		r.tickets[n.Id] = cmp.Or(results[i].GetTicket(), r.tickets[n.Id])
	}
	return results, errs
}

// tell has some of a plan's nodes each take a step, and returns the last one's result. A failure that may pass is UNAVAILABLE.
func (r *run) tell(p *plan, timeout time.Duration, steps map[uint32]*pb.RecoveryStep) (last *pb.RecoveryStepResult, _ error) {
	var nodes []*pb.Node
	for _, a := range p.nodes {
		if steps[a.node.Id] != nil {
			nodes = append(nodes, a.node)
		}
	}
	results, errs := r.ask(nodes, timeout, func(node uint32) *pb.RecoveryStep { return steps[node] })
	for i, err := range errs {
		if backup.Final(err) || pb.Is(err, pb.Code_DISK_FULL) {
			return nil, pb.Errorf(pb.Code_CONFLICT, "node %d: %v", nodes[i].Id, err)
		} else if err != nil {
			return nil, pb.Errorf(pb.Code_UNAVAILABLE, "node %d: %v", nodes[i].Id, err)
		}
		last = results[i]
	}
	return last, nil
}

// claim has every node that remains give up the lost ones, and gets its ticket.
func (r *run) claim(p *plan) error {
	news := new(pb.Control_Meet)
	for _, n := range r.Node.Known().Nodes {
		if r.loses(n.Id) && !n.Gone() {
			n = n.CloneVT()
			n.State = pb.Node_LOST
		}
		news.Nodes = append(news.Nodes, n)
	}
	steps := map[uint32]*pb.RecoveryStep{}
	for _, a := range p.nodes {
		steps[a.node.Id] = &pb.RecoveryStep{Claim: true, Meet: news, Build: pb.BuildVersions().Newest}
	}
	r.begun = true
	_, err := r.tell(p, metaTimeout, steps)
	if err == nil {
		r.claimedAt = cmp.Or(r.claimedAt, r.Runtime.Mono())
	}
	return err
}

// describePlan ends a plan's gaps at the present, and returns it as a record.
func (r *run) describePlan(p *plan) *pb.Recovery {
	record := &pb.Recovery{At: r.Clock.Stamp(), User: r.user, Call: r.req.Call, Stranded: p.stranded}
	for _, n := range r.Node.Known().Nodes {
		if n.State == pb.Node_LOST || r.loses(n.Id) {
			record.Lost = append(record.Lost, n.Id)
		}
	}
	for _, part := range p.parts {
		part.From.Gap.Until = record.At
		record.Ranges = append(record.Ranges, part.From)
	}
	if record.Meta = p.meta; p.meta != nil {
		p.meta.Gap.Until = record.At
	}
	return record.CloneVT()
}

func (r *run) preview(p *plan) (record *pb.Recovery, err error) {
	if record = r.describePlan(p); p.meta == nil {
		record.MissedRewinds, err = r.missedRewinds(record)
	}
	return record, err
}

func (r *run) missedRewinds(record *pb.Recovery) ([]uint64, error) {
	ctx, cancel := r.Runtime.WithTimeout(r.ctx, metaTimeout)
	defer cancel()
	var gaps []*pb.Gap
	for _, rg := range record.Ranges {
		gaps = append(gaps, rg.Gap)
	}
	return r.Rewinds.CommittedIn(ctx, gaps)
}
