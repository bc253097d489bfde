package control

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Node 3 is lost, and no node reports any range. The keys below m have replicas all the same, whose leader is not ready.
func TestOnlyKeysWithNoSoundRangeAreRecordedAsAbandoned(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t)
		var silent atomic.Bool
		r.cfg.Call = func(_ context.Context, node uint32, req *pb.Request) (*pb.Response, error) {
			survey, answer := req.GetControl().GetSurvey(), report(node, true)
			if survey != nil && node == 2 && silent.Load() {
				return nil, pb.Errorf(pb.Code_UNREACHABLE, "no answer")
			}
			if survey.GetEveryReplica() && node == 2 {
				answer = report(node, true, state(2, "", "m", 1, 1, 1))
			}
			return &pb.Response{Result: &pb.Response_Control{Control: &pb.ControlResult{Survey: answer}}}, nil
		}
		if _, err := r.db.RaiseVersion(t.Context(), pb.SpanDeletesRecorded, []uint32{1, 2, 3}); err != nil {
			t.Fatal(err)
		}
		if err := r.db.SetNodeState(t.Context(), 3, pb.Node_LOST); err != nil {
			t.Fatal(err)
		}
		recordedWithin := func(limit time.Duration) (spans []*pb.Span) {
			for began := time.Now(); len(spans) == 0 && time.Since(began) < limit; time.Sleep(50 * time.Millisecond) {
				r.report(report(1, true))
				spans = r.report(report(2, true)).Update.Rules.Abandoned
			}
			return spans
		}
		silent.Store(true)
		if spans := recordedWithin(2*tickEvery + 2*censusPause); len(spans) > 0 {
			t.Fatalf("%s is recorded without the word of node 2", keys.Format(spans[0]))
		}
		silent.Store(false)
		if spans := recordedWithin(time.Minute); !sameKeys(spans, []*pb.Span{{Start: []byte("m")}}) {
			t.Fatalf("the record has %v", spans)
		}
	})
}
