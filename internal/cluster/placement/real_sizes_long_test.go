//go:build long

package placement

import "testing"

func TestAddedNodesFillAmongFullDisks(t *testing.T) { fillAddedNodes(t, 800) }
