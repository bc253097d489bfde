package repair

// A step that asks its ranges in waves takes a round trip for each wave, so the requests under way grow with the cluster.
// They are bounded by the memory that their answers may take.

const (
	// leastReaders is enough for the cores of several nodes.
	leastReaders = 48
	// readersPerNode leaves a node some pages to work on while others are on their way.
	readersPerNode = 16
	// usualPageBytes is more than the mean size of a page. Few are full, and each is dropped once it has been taken.
	usualPageBytes = 512 << 10
	// widePages is how many pages one node's answer for all its ranges stands for.
	widePages = 4
)

// readers is how many pages a long reading has under way.
func (e *Env) readers() int {
	if e.Nodes == nil {
		return leastReaders
	}
	return max(leastReaders, min(readersPerNode*e.Nodes(), int(e.Memory/usualPageBytes)))
}

// wideReaders is how many nodes it asks at once for all their ranges.
func (e *Env) wideReaders() int { return max(64, e.readers()/widePages) }

// stagers is how many ranges are told something at once. Their answers are small.
func (e *Env) stagers() int { return max(1024, 2*e.readers()) }

// heavyWidth is how many questions or pieces are under way if each may have as many transactions as a page, and all are more than a batch.
func (e *Env) heavyWidth() int { return int(max(e.Memory>>24, 2)) }

// heavyLength is how many transactions each of those has in memory.
func (e *Env) heavyLength() int { return max(e.batchLength()/e.heavyWidth(), 2) }
