package lease

import (
	"sync"
	"testing"
)

// The race detector watches this.
func TestOneStripeListsPeersWhileAnotherMeetsThem(t *testing.T) {
	table := NewTable(nil, 1, 0, nil)
	var meeting sync.WaitGroup
	meeting.Go(func() { table.Peer(7) })
	listed := table.Peers()
	if meeting.Wait(); len(listed) > 0 && listed[0].Node != 7 || len(table.Peers()) != 1 {
		t.Errorf("the peers were %v, and then %v", listed, table.Peers())
	}
}
