package sim

import (
	"io"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// holderFor returns the machine that a stopped one has named as a range's holder. The leadership may have moved on since.
func (c *cluster) holderFor(stopped *machine, rangeID uint64) *machine {
	const header, checksum = 5, 4
	var stop pb.CleanStop
	file, err := stopped.disk.Open(dataDir + "/stopped")
	if err != nil {
		c.fail("scenario", "%v", err)
	}
	defer file.Close()
	if data, err := io.ReadAll(file); err != nil || stop.UnmarshalVT(data[header:len(data)-checksum]) != nil {
		c.fail("scenario", "the record of the stop cannot be read")
	}
	holder := stop.Replicas[slices.IndexFunc(stop.Replicas, func(r *pb.StoppedReplica) bool { return r.Range == rangeID })].Holder
	return c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.id == consensus.NodeOf(holder) })]
}
