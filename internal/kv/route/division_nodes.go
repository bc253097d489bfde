package route

import "slices"

// Nodes returns those that lead a division's ranges, as far as the directory knows, in order.
func (d *Division) Nodes() (nodes []uint32) {
	for _, s := range d.shares {
		if s.node != 0 {
			nodes = append(nodes, s.node)
		}
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
