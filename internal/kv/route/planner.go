package route

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A repair's planner is the node that works on it. Only that node has the plan of its preview, and any other would make that again.
// The meta leader chooses one (see placement.Jobs), and is asked again every few seconds whether the work should move.
// Without its answer, or if the planner fails, the repair goes to any node and stays there.

const (
	// placeEvery is how long the meta leader's choice stands, and placeTimeout how long a call waits for one.
	placeEvery, placeTimeout = 3 * time.Second, time.Second
	maxPlanners              = 64
)

// planners remembers those of a client's latest repairs.
type planners struct {
	// placed says that the last node to answer a lookup understands Lookup.job.
	placed atomic.Bool

	mu      sync.Mutex
	repairs []*repair // the latest last
}

type repair struct {
	key int64
	// planner is zero if there is none.
	planner target
	// worked is the time of the tries that planners have served. due is when the meta leader is asked next.
	worked, due time.Duration
}

// jobCall is a call's part in a repair. A nil one has no planner.
type jobCall struct {
	r      *Router
	repair *repair
	// tried is when the last try began.
	tried time.Duration
}

// placeKey returns the JobPlace.key of a request, if it is one that may take much of a node's CPU.
func placeKey(req *pb.Request) (key int64, heavy bool) {
	if p := req.GetPreviewRewind(); p != nil {
		return pb.PlaceKey(p.LeavesAsRewind, p.Fix, p.To), true
	}
	if s := req.GetStartRewind(); s != nil && s.Piece == nil {
		return pb.PlaceKey(s.Undoes, s.Fix, s.To), true
	}
	return 0, req.GetAddFreeze() != nil
}

// findPlanner readies a call of Any, if it needs a planner.
func (c *call) findPlanner() {
	key, heavy := placeKey(&c.req)
	if !heavy || c.r.cfg.Self != 0 {
		return
	}
	p := &c.r.planners
	p.mu.Lock()
	if c.job = (&jobCall{r: c.r, repair: new(repair)}); c.req.GetAddFreeze() == nil { // a freeze leaves no plan
		c.job.repair = p.find(key)
	}
	was := *c.job.repair
	p.mu.Unlock()
	if c.r.rt.Mono() < was.due {
		return
	}
	c.bound()
	had := c.r.nodeOf(was.planner)
	node := c.askForPlanner(&pb.JobPlace{Key: key, Node: had, Worked: was.worked.Microseconds()})
	p.mu.Lock()
	defer p.mu.Unlock()
	now := c.job.repair
	if now.due = c.r.rt.Mono() + placeEvery; node != 0 && node != had && now.planner == was.planner {
		now.planner = target{node: node}
	}
}

// find returns the repair with a key, which it may add.
func (p *planners) find(key int64) *repair {
	found := &repair{key: key}
	if i := slices.IndexFunc(p.repairs, func(r *repair) bool { return r.key == key }); i >= 0 {
		found = p.repairs[i]
		p.repairs = slices.Delete(p.repairs, i, i+1)
	}
	p.repairs = append(p.repairs[max(0, len(p.repairs)+1-maxPlanners):], found)
	return found
}

// nodeOf returns the id of a target's node, or 0 if that is not known.
func (r *Router) nodeOf(to target) uint32 {
	if to.address != "" {
		for _, n := range r.dir.Nodes() {
			if n.Address == to.address && !n.Gone() {
				return n.Id
			}
		}
	}
	return to.node
}

// askForPlanner returns the meta leader's choice, or 0.
func (c *call) askForPlanner(job *pb.JobPlace) uint32 {
	r := c.r
	ctx, cancel := r.rt.WithTimeout(c.ctx, min(placeTimeout, r.rt.Remaining(c.ctx)/4))
	defer cancel()
	if !r.planners.placed.Load() {
		if r.lookup(ctx, &pb.Lookup{}, false); !r.planners.placed.Load() {
			return 0
		}
	}
	asking := call{r: r, ctx: ctx}
	asking.req.Op = &pb.Request_Lookup{Lookup: &pb.Lookup{Job: job}}
	resp, _ := asking.round(false) // the call itself meets any error that matters
	node := resp.GetLookup().GetPlanner()
	if node == 0 || r.isDown(node) {
		return 0
	}
	if r.dir.node(node) == nil {
		r.lookup(ctx, &pb.Lookup{}, false)
	}
	return node
}

// planner returns the node that a round should try before the favourite, or nil.
func (j *jobCall) planner() *target {
	if j == nil {
		return nil
	}
	j.r.planners.mu.Lock()
	defer j.r.planners.mu.Unlock()
	if j.tried = j.r.rt.Mono(); j.repair.planner == (target{}) {
		return nil
	}
	return new(j.repair.planner)
}

// note follows each try. It leaves alone a planner that another call has chosen meanwhile.
func (j *jobCall) note(to target, resp *pb.Response) {
	if j == nil {
		return
	}
	j.r.planners.mu.Lock()
	defer j.r.planners.mu.Unlock()
	now, known := j.r.rt.Mono(), j.repair
	switch failed := resp.Error != nil || resp.GetPreview().GetSetback() != nil; {
	case !failed:
		if known.worked += now - j.tried; known.planner == (target{}) {
			known.planner = to
		}
	case known.planner == to:
		known.planner, known.due = target{}, now+placeEvery
	}
	j.tried = now
}
