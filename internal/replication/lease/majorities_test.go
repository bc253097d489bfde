package lease

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestEchoesCountOnlyFromAMajorityOfOneRange(t *testing.T) {
	table := newSide(1).table
	add := func(votes bool, nodes ...uint32) *Voters {
		var peers []*Peer
		for _, node := range nodes {
			peers = append(peers, table.Peer(node))
		}
		return table.AddVoters(peers, votes)
	}
	echo := func(node uint32, turn, want uint64) {
		t.Helper()
		table.Hear(table.Peer(node), &pb.Packet{EchoBoot: table.boot, Echo: turn})
		if got := table.EchoedByMajority(); got != want {
			t.Fatalf("a majority has echoed turn %d, want %d", got, want)
		}
	}
	add(true, 2, 3, 4, 5)
	add(false, 6, 7, 8)
	echo(2, 10, 0)
	echo(6, 10, 0)
	echo(9, 10, 0)
	echo(3, 11, 10)
	echo(6, 20, 10)
	echo(7, 20, 20)

	first, second := add(true, 2, 9), add(true, 9, 2)
	table.DropVoters(first)
	echo(9, 30, 30)
	table.DropVoters(second)
	echo(9, 40, 30)

	table.NewIncarnation(2)
	echo(2, 5, 0)
	echo(3, 5, 5)
}
