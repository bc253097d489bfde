package control

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched/schedtest"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/meta/metatest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// slowRange runs out of time for a listing of all the records if it has a large one.
type slowRange struct {
	*metatest.Range
	slow bool
}

func (r slowRange) Meta(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	resp, err := r.Range.Meta(ctx, req)
	if r.slow && req.GetPage().GetLimit() == 0 && len(resp.GetPage().GetRows()) > 1<<20 {
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "the records took too long to read")
	}
	return resp, err
}

// largePinBytes stores a pin of 2 MB as release 0.2.0 does, before or after a leader starts. It returns the size that is left.
func largePinBytes(t *testing.T, at int64, slow, late bool, patience time.Duration) (size int) {
	records := new(metatest.Range)
	db := records.Seeded(t)
	r, pin := rigOver(t, meta.New(schedtest.Bubble, slowRange{records, slow})), &pb.Pin{Name: "large", At: at}
	for i := range 256 {
		pin.Spans = append(pin.Spans, keys.Point(fmt.Appendf(nil, "%04000d", 2*i)))
	}
	if late {
		r.report(report(1, true))
	}
	if err := db.Update(t.Context(), func(tx *meta.Tx) error {
		tx.PutMessage("cluster/pin/large", &pb.PinRecord{Pin: pin})
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	_, _ = r.Handle(t.Context(), &pb.Request{Op: &pb.Request_Report{Report: report(1, true)}}) // it starts the leader, and may fail
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		s, err := db.Snapshot(t.Context())
		if err != nil || len(keys.Subtract(pin.Spans, s.Policy.Pins[0].Spans)) > 0 {
			t.Fatalf("the pin has lost keys, or %v", err)
		}
		if size = s.Policy.SizeVT(); size < 4<<10 || time.Since(began) > patience {
			return size
		}
	}
}

// Nodes of release 0.2.0 may store such pins at any time until they are upgraded.
func TestLeaderWidensLargePins(t *testing.T) {
	for _, slow := range []bool{false, true} {
		for _, late := range []bool{false, true} {
			t.Run(fmt.Sprintf("slow=%v,late=%v", slow, late), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					if size := largePinBytes(t, time.Now().UnixMicro(), slow, late, 30*time.Second); size >= 4<<10 {
						t.Errorf("the pin takes %d bytes", size)
					}
				})
			})
		}
	}
}

func TestLargePinOutsideTheWindowKeepsItsSize(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var verdict error
		if size := largePinBytes(t, 1, false, false, 2*tickEvery); size >= 4<<10 {
			verdict = fmt.Errorf("the pin takes %d bytes", size)
		}
		knownbug.Shows(t, "^the pin takes", verdict)
	})
}
