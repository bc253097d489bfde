package control

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func TestFounderThatHeardNoPolicyClaimsNoWindow(t *testing.T) {
	facts := Facts{Now: 1.8e15, Nodes: []*pb.Node{{Id: 1}}, Policy: &pb.Policy{Settings: meta.WithDefaults(nil)}, metaDown: true}
	if earliest := newPicture().diagnose(start, facts).status.Earliest; earliest != 0 {
		t.Errorf("the window starts at %d", earliest)
	}
}
