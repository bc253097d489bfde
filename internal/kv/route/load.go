package route

import (
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// scanLoad counts, for each node, the pages that one scan has asked it for and has not got. A busy
// node answers late and so is asked less. A try that fails stays counted, or a node that refuses at
// once would always look the least busy.
type scanLoad struct {
	mu    sync.Mutex
	pages map[uint32]int
}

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
func (l *scanLoad) lightest(members []*pb.Member, n uint64) (node uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := range uint64(len(members)) {
		if v := voter(members, n+i); node == 0 || l.pages[v] < l.pages[node] {
			node = v
		}
	}
	return node
}
