package route

import (
	"context"
	"sync"
)

// scanLoad counts, for each node, the pages that one scan has asked it for and has not got. A busy
// node answers late and so is asked less. A try that fails stays counted, or a node that refuses at
// once would always look the least busy.
type scanLoad struct {
	mu    sync.Mutex
	pages map[uint32]int
	// even says that the router's own node is asked no sooner than any other.
	even bool
}

type loadKey struct{}

// Evenly returns a context under which Do shares old pages among their replicas, by how many each has yet to answer.
// It is for one pass whose pages cost far more to work out than to send. Otherwise a node reads every range that it has
// a replica of by itself, which on five nodes is three fifths of the work.
func Evenly(ctx context.Context) context.Context {
	return context.WithValue(ctx, loadKey{}, &scanLoad{even: true})
}

// loadOf returns the load that Evenly has put in ctx, or nil.
func loadOf(ctx context.Context) *scanLoad {
	l, _ := ctx.Value(loadKey{}).(*scanLoad)
	return l
}

func (l *scanLoad) isEven() bool { return l != nil && l.even }

// add does nothing to a nil scanLoad.
func (l *scanLoad) add(node uint32, pages int) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pages == nil {
		l.pages = map[uint32]int{}
	}
	l.pages[node] += pages
}

// lightest returns the voter with the lowest count. Among equals it takes the first from the nth on.
func (l *scanLoad) lightest(seg segment, n uint64) (node uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for range seg.members() {
		if v := seg.voter(n); node == 0 || l.pages[v] < l.pages[node] {
			node = v
		}
		n++
	}
	return node
}
