package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// upgradeWithLargePin stores a pin of 2 MB as release 0.2.0 does, and restarts the nodes. It fails unless the pin has then become small.
func (l *lab) upgradeWithLargePin(inWindow bool) error {
	machines, c := l.clusterHeldAt(2)
	pin := &pb.Pin{Name: "large", At: 1}
	if inWindow {
		pin.At = int64(l.put(c, "k", "v"))
	}
	for i := range 256 {
		pin.Spans = append(pin.Spans, keys.Point(fmt.Appendf(nil, "%04000d", 2*i)))
	}
	records := func() *meta.DB { return meta.New(l.driver, machines[0].node.Router()) }
	l.must(records().Update(ctx, func(tx *meta.Tx) error {
		tx.PutMessage("cluster/pin/large", &pb.PinRecord{Pin: pin})
		return nil
	}))
	l.stop(machines...)
	machines[2].versions = nil
	l.start(machines...)
	l.driver.Sleep(10 * time.Second)
	s, err := records().Snapshot(ctx)
	l.must(err)
	l.check(len(keys.Subtract(pin.Spans, s.Policy.Pins[0].Spans)) == 0, "the pin has lost keys")
	if size := s.Policy.SizeVT(); size >= 4<<10 {
		return fmt.Errorf("the pin takes %d bytes", size)
	}
	return nil
}

func TestUpgradeWidensLargePins(t *testing.T) {
	inLab(t, func(l *lab) { l.must(l.upgradeWithLargePin(true)) })
}

func TestLargePinOutsideTheWindowKeepsItsSize(t *testing.T) {
	inLab(t, func(l *lab) { knownbug.Shows(t, "^the pin takes", l.upgradeWithLargePin(false)) })
}
