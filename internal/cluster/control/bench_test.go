package control

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/placement"
)

// largePicture is that of a new cluster in three zones, with 267 ranges a node. Its reports come as from the network.
func largePicture(b *testing.B, size int) (p *picture, f Facts, reports [][]byte) {
	var splits [][]byte
	for i := range 267*size - 1 {
		splits = append(splits, fmt.Appendf(nil, "invoice/%024d", i))
	}
	for i := range uint32(size) {
		f.Nodes = append(f.Nodes, &pb.Node{Id: i + 1, Zone: fmt.Sprint(i % 3), Address: fmt.Sprint("n", i)})
	}
	metaRange, ranges := placement.Initial(f.Nodes, splits)
	f.Meta, f.Policy = &pb.Route{Range: metaRange, Leader: 1}, &pb.Policy{}
	led := map[uint32][]*pb.RangeState{}
	for _, rg := range ranges {
		leader := rg.Members[0].Node
		led[leader] = append(led[leader], &pb.RangeState{Route: &pb.Route{Range: rg, Leader: leader, Term: 2}, Bytes: 500e6, Load: 15})
	}
	for _, n := range f.Nodes {
		data, err := report(n.Id, true, led[n.Id]...).MarshalVT()
		if err != nil {
			b.Fatal(err)
		}
		reports = append(reports, data)
	}
	p = newPicture()
	takeAll(b, p, reports)
	return p, f, reports
}

func takeAll(b *testing.B, p *picture, reports [][]byte) {
	for _, data := range reports {
		r := &pb.Report{}
		if err := r.UnmarshalVT(data); err != nil {
			b.Fatal(err)
		}
		p.take(start, r)
	}
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc) / (1 << 20)
}

// BenchmarkLargePicture times the meta leader's work that follows the number of ranges. Nodes report in full every 20 s.
func BenchmarkLargePicture(b *testing.B) {
	for _, size := range []int{300, 1000} {
		p, f, reports := largePicture(b, size)
		b.Run(fmt.Sprint(size, "/reports"), func(b *testing.B) {
			for b.Loop() {
				takeAll(b, p, reports)
			}
			before, other := liveHeap(), newPicture()
			takeAll(b, other, reports)
			b.ReportMetric(liveHeap()-before, "MiB")
			runtime.KeepAlive(other)
		})
		b.Run(fmt.Sprint(size, "/walk"), func(b *testing.B) {
			for b.Loop() {
				p.walk(start, keys.All(), func(*pb.RangeState, bool) bool { return true })
			}
		})
		b.Run(fmt.Sprint(size, "/status"), func(b *testing.B) {
			for b.Loop() {
				p.diagnose(start+2*time.Second, f)
			}
		})
	}
}
