package placement

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A repair is bound by the CPU of the node that plans it, so it goes to the node with the most idle cores. It then stays with its plan.
// It leaves only a node that is starved, once that has lasted for half of all the time that the repair has taken. So a move loses
// about as much as staying has already lost, and each move needs a longer spell than the last. The repair's own use of the CPU
// starves no node. See journal/the-jobs-node.md.

const (
	// placeLife is how long a repair's node is remembered, which is as long as a node keeps a plan.
	placeLife = 10 * time.Minute
	maxPlaces = 2048
	// leastStarved is the shortest spell for which a repair moves.
	leastStarved = 3 * time.Second
	// A node's idle cores count for half once it has been given so many repairs, since reports are slower than clients.
	halvingRepairs = 4
	// A node is far if its round trip is this much over twice the median node's.
	farMargin = 10 * time.Millisecond
)

// Host is a live node, as it has last reported.
type Host struct {
	Node     uint32
	Capacity *pb.Capacity
	// Fit says that it may be given a job. It must then have a Capacity.
	Fit bool
	// LeadsMeta says that every node waits for it. It gets a new repair only if no other will do, and is never chosen to take one over.
	LeadsMeta bool
}

// Jobs chooses the nodes that work on repairs. It is soft state, and is not safe for concurrent use.
type Jobs struct {
	places []jobPlace // the last to be asked about is last
	// latest is the last choice. It is preferred, since its connections and routes are warm.
	latest uint32
}

type jobPlace struct {
	key           int64
	node          uint32
	worked, asked time.Duration
}

// Place returns the node that is to work on a repair, or 0 if there is nothing to choose by.
func (j *Jobs) Place(now time.Duration, hosts []Host, job *pb.JobPlace) uint32 {
	p := j.take(now, job.Key)
	if job.Node != 0 {
		p.node = job.Node
	} else if hostOf(hosts, p.node) == nil {
		p.node = 0
	}
	p.worked = max(p.worked, time.Duration(job.Worked)*time.Microsecond)
	had := hostOf(hosts, p.node).capacity()
	switch starved := time.Duration(had.GetStarved()) * time.Microsecond; {
	case p.node == 0:
		p.node = j.choose(hosts)
	case starved >= max(leastStarved, p.worked/2):
		// Nodes that share a machine starve together, and none has more to offer.
		better := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool {
			return h.LeadsMeta || h.Capacity.GetIdle() <= had.Usable || h.Capacity.Memory < had.Memory
		})
		if node := j.choose(better); node != 0 {
			p.node = node
		}
	}
	j.keep(p)
	return p.node
}

// Replace is Place for a repair whose node has gone quiet.
func (j *Jobs) Replace(now time.Duration, hosts []Host, job *pb.JobPlace) uint32 {
	p := j.take(now, job.Key)
	p.node = j.choose(slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return h.Node == job.Node || h.LeadsMeta }))
	j.keep(p)
	return p.node
}

// take forgets the places that are too old, and takes out that of a key.
func (j *Jobs) take(now time.Duration, key int64) jobPlace {
	found := jobPlace{key: key}
	j.places = slices.DeleteFunc(j.places, func(p jobPlace) bool {
		if p.key == key && now-p.asked <= placeLife {
			found = p
		}
		return p.key == key || now-p.asked > placeLife
	})
	found.asked = now
	return found
}

func (j *Jobs) keep(p jobPlace) {
	if p.key != 0 && p.node != 0 {
		j.places = append(j.places[max(0, len(j.places)+1-maxPlaces):], p)
	}
}

// choose returns the host that has the most to offer, or the last choice if that has half as much.
func (j *Jobs) choose(hosts []Host) uint32 {
	repairs := map[uint32]int{}
	for _, p := range j.places {
		repairs[p.node]++
	}
	var best uint32
	most, latest := -1.0, -1.0
	for _, h := range candidates(hosts) {
		offer := float64(h.Capacity.Idle+1) / float64(halvingRepairs+repairs[h.Node])
		if offer > most {
			best, most = h.Node, offer
		}
		if h.Node == j.latest {
			latest = offer
		}
	}
	if best == 0 {
		return 0
	}
	if latest <= most/2 {
		j.latest = best
	}
	return j.latest
}

// candidates returns the fit hosts that are neither starved nor far away, and that could hold about as large a plan as any of those.
func candidates(hosts []Host) []Host {
	var trips []int64
	for _, h := range hosts {
		if h.Capacity != nil {
			trips = append(trips, h.Capacity.RoundTrip)
		}
	}
	slices.Sort(trips)
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool {
		return !h.Fit || h.Capacity.Starved > 0 || h.Capacity.RoundTrip > 2*trips[(len(trips)-1)/2]+farMargin.Microseconds()
	})
	var memory int64
	for _, h := range hosts {
		memory = max(memory, h.Capacity.Memory)
	}
	hosts = slices.DeleteFunc(hosts, func(h Host) bool { return h.Capacity.Memory < memory/4*3 })
	if len(hosts) == 1 {
		return hosts
	}
	return slices.DeleteFunc(hosts, func(h Host) bool { return h.LeadsMeta })
}

func hostOf(hosts []Host, node uint32) *Host {
	if i := slices.IndexFunc(hosts, func(h Host) bool { return h.Node == node }); i >= 0 {
		return &hosts[i]
	}
	return nil
}

func (h *Host) capacity() *pb.Capacity {
	if h == nil {
		return nil
	}
	return h.Capacity
}
