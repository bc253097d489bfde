package recovery

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/counters"
)

// A draw may be lost with a dead range, or be aborted in a sound one because a dead range knew its outcome.
// Both take effect only once the new ranges serve. So the counters are held before that, and the new ranges are born with the rules.

// mayLose returns the keys whose acknowledged writes a plan may lose.
func (p *plan) mayLose() []*pb.Span {
	spans := slices.Clone(p.dead)
	for _, t := range p.stranded {
		spans = append(spans, t.Span)
	}
	return keys.Normalize(spans)
}

// mayHoldCounters returns an error if some node's build could not hold them.
func (p *plan) mayHoldCounters() error {
	for _, a := range p.nodes {
		if !pb.GateCounterRules.OpenAt(a.Build) {
			return pb.Errorf(pb.Code_CONFLICT, "the recovery may lose draws from counters, and only this release keeps those from being issued again, "+
				"so upgrade every node that remains, starting with node %d", a.node.Id)
		}
	}
	return nil
}

// checkCounters refuses a plan for that reason before it has changed anything, as far as this node has heard of the counters.
func (r *run) checkCounters(p *plan) error {
	if keys.Meet(keys.CountersOf(r.Node.Known().Policy.GetSettings()).Spans(), p.mayLose()) {
		return p.mayHoldCounters()
	}
	return nil
}

// holdCounters also gives the settings back any rules that only the ranges have kept.
func (r *run) holdCounters(p *plan) error {
	if !p.rebuilds() {
		return nil
	}
	ctx, cancel := r.Runtime.WithTimeout(r.ctx, metaTimeout)
	defer cancel()
	var logged *pb.CounterRules
	for _, a := range p.nodes {
		logged = logged.Later(a.Counters)
	}
	settings, err := r.Meta.RecoverCounters(ctx, p.mayLose(), logged, p.mayHoldCounters())
	if err != nil {
		return err
	}
	p.counters = settings.CounterRules()
	if err := counters.Enforce(ctx, r.Router, p.counters, keys.HeldCounters(settings), p.dead); err != nil {
		return pb.Errorf(pb.Code_UNAVAILABLE, "holding the counters: %v", err)
	}
	return nil
}
