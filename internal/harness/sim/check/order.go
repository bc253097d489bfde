package check

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
)

// operation is a transaction, a rewind or a current read, and a vertex of the graph of what must come first.
type operation struct {
	*Call
	readAt  int64
	reads   []string
	rewinds bool

	before []edge
	state  visit
}

// edge says that an operation must come before another, and why.
type edge struct {
	to     *operation
	reason string
	key    string
}

type visit int

const (
	unvisited visit = iota
	onPath
	cleared
)

func (j *judge) serialize(c *Call, readAt int64, reads []string) *operation {
	op := &operation{Call: c, readAt: readAt, reads: reads}
	j.serial = append(j.serial, op)
	return op
}

func (op *operation) precedes(other *operation, reason, key string) {
	if op != other {
		op.before = append(op.before, edge{other, reason, key})
	}
}

// checkOrder checks strict serializability: some one order of the operations respects both real
// time and what each read and overwrote. That need not be the order of their timestamps, which on
// different ranges come from different clocks.
func (j *judge) checkOrder() error {
	for _, key := range j.Keys {
		for i, e := range j.model[key][min(1, len(j.model[key])):] {
			j.model[key][i].writer.precedes(e.writer, "was overwritten by", key)
		}
	}
	for _, op := range j.serial {
		for _, key := range op.reads {
			all, seen := j.model[key], len(j.model.upTo(key, op.readAt))
			if seen > 0 {
				all[seen-1].writer.precedes(op, "was read by", key)
			}
			if seen < len(all) {
				op.precedes(all[seen].writer, "did not see", key)
			}
		}
	}
	j.addRealTime()
	for _, op := range j.serial {
		if path := op.findCycle(); path != nil {
			return violation("not strictly serializable", "%s", describe(path))
		}
	}
	return nil
}

// addRealTime puts each operation after all that had returned when it began. A chain of empty
// vertices, one for each return, does that with a linear number of edges.
func (j *judge) addRealTime() {
	returned := slices.DeleteFunc(slices.Clone(j.serial), func(op *operation) bool { return op.Outcome != OK })
	slices.SortStableFunc(returned, func(a, b *operation) int { return cmp.Compare(a.Returned, b.Returned) })
	moments := make([]operation, len(returned))
	for _, op := range j.serial {
		if n := sort.Search(len(returned), func(i int) bool { return returned[i].Returned >= op.Invoked }); n > 0 {
			moments[n-1].precedes(op, "had returned before", "")
		}
	}
	for i, op := range returned {
		op.precedes(&moments[i], "", "")
		if i > 0 {
			moments[i-1].precedes(&moments[i], "", "")
		}
	}
}

// findCycle returns a path from op whose last edge closes a cycle, backwards, or nil.
func (op *operation) findCycle() []edge {
	if op.state != unvisited {
		return nil
	}
	op.state = onPath
	for _, e := range op.before {
		if e.to.state == onPath {
			return []edge{e}
		}
		if path := e.to.findCycle(); path != nil {
			return append(path, e)
		}
	}
	op.state = cleared
	return nil
}

// describe spells out the shortest cycle through the operation at which a path closes.
func describe(path []edge) string {
	start := path[0].to
	type step struct {
		from *operation
		edge edge
	}
	reached := map[*operation]step{}
	for queue := []*operation{start}; reached[start].from == nil; queue = queue[1:] {
		for _, e := range queue[0].before {
			if reached[e.to].from == nil {
				reached[e.to], queue = step{queue[0], e}, append(queue, e.to)
			}
		}
	}
	var lines []string
	for op := start; ; {
		s := reached[op]
		if op.Call != nil {
			lines = append(lines, fmt.Sprintf("\n\t%s %v, reading at %d %s", s.edge.reason, op.Call, op.readAt, s.edge.key))
		}
		if op = s.from; op == start {
			break
		}
	}
	slices.Reverse(lines)
	return "a cycle, in which the last operation" + strings.Join(lines, ", which")
}
