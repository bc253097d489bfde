package control

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/placement"
)

// fitFor is how long after its report a node may be given a job. One that has failed together with a coordinator has missed a report by then.
const fitFor = 1300 * time.Millisecond

// Place is placement.Jobs.Place, by the nodes' reports. It returns 0 unless this node leads the meta range.
func (c *Controller) Place(job *pb.JobPlace) uint32 { return c.place((*placement.Jobs).Place, job) }

// Replace is the same for placement.Jobs.Replace.
func (c *Controller) Replace(job *pb.JobPlace) uint32 { return c.place((*placement.Jobs).Replace, job) }

func (c *Controller) place(how func(*placement.Jobs, time.Duration, []placement.Host, *pb.JobPlace) uint32, job *pb.JobPlace) uint32 {
	l, err := c.leader()
	if err != nil {
		return 0
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.records == nil {
		return 0
	}
	now := l.Runtime.Mono()
	var hosts []placement.Host
	for _, n := range l.records.Nodes {
		if l.picture.live(now, n) {
			h := l.picture.nodes[n.Id]
			hosts = append(hosts, placement.Host{Node: n.Id, Capacity: h.capacity, Fit: now-h.at < fitFor && h.mayHaveJobs(), LeadsMeta: n.Id == l.Node})
		}
	}
	return how(&l.jobs, now, hosts, job)
}

// mayHaveJobs is false for a slow node, although that leads nothing and so looks idle.
func (h *heard) mayHaveJobs() bool {
	return h.capacity != nil && !h.status.Stopping && !h.status.Starting &&
		!slices.ContainsFunc(h.status.Store.GetProblems(), func(p *pb.Problem) bool { return p.Kind == pb.Problem_NODE_SLOW || p.Kind == pb.Problem_NODE_DOWN })
}
