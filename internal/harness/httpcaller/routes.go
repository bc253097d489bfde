package httpcaller

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strings"
	"sync"
)

// routes has the leaders that nodes have named, in key order. Unlike the real clients, it keeps to its endpoints.
type routes struct {
	mu     sync.RWMutex
	ranges []route
}

type route struct {
	start, end []byte
	node       string
}

func (r route) endsBy(key []byte) bool { return len(r.end) > 0 && bytes.Compare(r.end, key) <= 0 }

// firstAfter returns the place of the first range that does not end by a key.
func (rs *routes) firstAfter(key []byte) int {
	i, _ := slices.BinarySearchFunc(rs.ranges, key, func(r route, key []byte) int {
		if r.endsBy(key) {
			return -1
		}
		return 1
	})
	return i
}

// leaderOf returns "" if it knows none.
func (rs *routes) leaderOf(key []byte) string {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	if i := rs.firstAfter(key); len(key) > 0 && i < len(rs.ranges) && bytes.Compare(rs.ranges[i].start, key) <= 0 {
		return rs.ranges[i].node
	}
	return ""
}

// learn takes the value of Ebb-Route.
func (rs *routes) learn(hint string, endpoints []string) {
	node, bounds, _ := strings.Cut(hint, ",")
	if !slices.Contains(endpoints, node) {
		return
	}
	start, end, _ := strings.Cut(bounds, ",")
	r := route{node: node}
	r.start, _ = base64.StdEncoding.DecodeString(start) // a wrong route only costs a hop
	r.end, _ = base64.StdEncoding.DecodeString(end)
	rs.mu.Lock()
	defer rs.mu.Unlock()
	from := rs.firstAfter(r.start)
	to := from
	for to < len(rs.ranges) && !r.endsBy(rs.ranges[to].start) {
		to++
	}
	rs.ranges = slices.Replace(rs.ranges, from, to, r)
}

// forget follows a failure at a node.
func (rs *routes) forget(node string) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.ranges = slices.DeleteFunc(rs.ranges, func(r route) bool { return r.node == node })
}
