package placement

import (
	"slices"
	"time"
)

const (
	// The pace of repairs is that of the last paceMemory. It is not told before it has been watched for leastWatched.
	paceMemory, leastWatched = time.Minute, 2 * time.Second
)

// Progress says how far repairs have yet to go.
type Progress struct {
	// Bytes are those to be copied, before compression, in place of replicas that are missing or on nodes that are dead or leaving.
	Bytes uint64
	// Left is how long that should take, or 0 if nothing has lately been copied.
	Left time.Duration
}

type progressSample struct {
	at    time.Duration
	bytes uint64
}

// Progress returns that as of the last Plan.
func (p *Planner) Progress() Progress {
	if len(p.toCopy) == 0 {
		return Progress{}
	}
	first, last := p.toCopy[0], p.toCopy[len(p.toCopy)-1]
	progress := Progress{Bytes: last.bytes}
	if watched := last.at - first.at; watched >= leastWatched && first.bytes > last.bytes {
		left := float64(watched) * float64(last.bytes) / float64(first.bytes-last.bytes)
		progress.Left = max(time.Duration(min(left, float64(365*24*time.Hour))).Round(time.Second), time.Second)
	}
	return progress
}

func (p *Planner) noteProgress() {
	var bytes uint64
	// A cluster that has only ever had one or two nodes is not missing the other replicas.
	wanted := min(userVoters, len(p.listed))
	for _, s := range p.ranges {
		staying := 0
		for _, n := range s.voters {
			if n.stays() {
				staying++
			}
		}
		// Its voters are as they will be, so a copy under way would otherwise count as done.
		if m := s.move; m != nil && m.add != nil && (m.remove == nil || !m.remove.stays()) {
			staying--
		}
		bytes += uint64(max(wanted-staying, 0)) * s.bytes
	}
	// Once there is more to do than there was, as when another node has died, that sample says nothing of the pace.
	p.toCopy = slices.DeleteFunc(p.toCopy, func(s progressSample) bool { return bytes == 0 || s.bytes < bytes || p.now-s.at > paceMemory })
	if bytes > 0 {
		p.toCopy = append(p.toCopy, progressSample{p.now, bytes})
	}
}
