package text

import (
	"fmt"
	"strconv"
	"strings"
)

// Nodes names nodes in a sentence: "node 3", or "nodes 2, 3 and 5".
func Nodes(ids []uint32) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = strconv.Itoa(int(id))
	}
	last := len(names) - 1
	if last < 1 {
		return "node " + strings.Join(names, "")
	}
	return "nodes " + strings.Join(names[:last], ", ") + " and " + names[last]
}

// TrustAdvice tells an operator what to do about a restarted node that waits for others.
func TrustAdvice(id uint32) string {
	return fmt.Sprintf("start the nodes that are down, or run `ebb nodes trust %d`", id)
}

// SoleAdvice says why a node waits that has restarted as a range's only voter, and what an operator can do.
func SoleAdvice(id uint32) string {
	return fmt.Sprintf("node %d has restarted with the only replica, and cannot tell its folder from a copy made before other nodes joined; "+
		"if the folder is its latest, run `ebb nodes trust %[1]d`. After `ebb settings --single-node` it never waits, and no node can join", id)
}
