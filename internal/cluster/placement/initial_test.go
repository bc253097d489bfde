package placement

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestInitialTilesTheKeys(t *testing.T) {
	for nodes, metaVoters := range []int{1: 1, 2: 2, 3: 3, 4: 3, 5: 5, 6: 5} {
		if nodes == 0 {
			continue
		}
		var all []*pb.Node
		for i := range nodes {
			all = append(all, &pb.Node{Id: uint32(i + 1), Zone: threeZones[i%2]})
		}
		meta, ranges := Initial(all, [][]byte{[]byte("m"), []byte("c"), {}, []byte("m")})
		if meta.Id != pb.MetaRange || len(meta.Members) != metaVoters || len(ranges) != 3 {
			t.Fatalf("%d nodes: %v and %v", nodes, meta, ranges)
		}
		for i, want := range []string{`"".."c"`, `"c".."m"`, `"m"..`} {
			if r := ranges[i]; r.Id != uint64(i+2) || keys.Format(r.Span) != want || len(r.Members) != min(nodes, 3) {
				t.Errorf("%d nodes: %v", nodes, r)
			}
		}
	}
}

func TestInitialNeedsNoRepair(t *testing.T) {
	for _, zones := range [][]string{noZones, {"a", "b"}, threeZones, {"a", "b", "c", "d", "e"}, {"a", "a", "b", "c"}} {
		for _, nodes := range []int{5, 12, 31, 100} {
			c := newCluster(t, nodes, zones, 40*nodes)
			if nodes == 5 && len(zones) == 4 { // three of them are in one zone
				c.wantWhole(3, 3)
			} else {
				c.wantWhole(5, min(len(zones), 3))
			}
			c.wantEven(leaders)
			c.wantNeighbours(maxNeighbours)
			if nodes > 5 && (len(zones) != 4) { // the others cannot be even
				c.wantEven(replicas)
			}
		}
	}
}

func TestInitialSpreadsAdjacentRanges(t *testing.T) {
	c := newCluster(t, 300, threeZones, 8000)
	leading, holding := map[uint32]bool{}, map[uint32]bool{}
	for _, r := range c.ranges[5000:5200] {
		leading[r.Route.Leader] = true
		for _, m := range r.Route.Range.Members {
			holding[m.Node] = true
		}
	}
	if len(leading) != 200 || len(holding) < 270 {
		t.Fatalf("200 adjacent ranges are led by %d nodes and held by %d", len(leading), len(holding))
	}
}

func TestTheMetaVotersOfALargeClusterShareNoOtherRange(t *testing.T) {
	var nodes []*pb.Node
	for i := range uint32(100) {
		nodes = append(nodes, &pb.Node{Id: i + 1, Zone: string('a' + rune(i%3))})
	}
	var splits [][]byte
	for i := range 5000 {
		splits = append(splits, []byte{byte(i >> 8), byte(i)})
	}
	meta, ranges := Initial(nodes, splits)
	for _, r := range ranges {
		shared := 0
		for _, m := range r.Members {
			if meta.Member(m.Node) != nil {
				shared++
			}
		}
		if shared > 1 {
			t.Fatalf("range %v has %d of the voters of %v", r, shared, meta)
		}
	}
}
