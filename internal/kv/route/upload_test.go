package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// slowUplink takes twice as long to send a transaction as its date is good for.
type slowUplink struct{ *fake }

func (u slowUplink) Upload(address string, req *pb.Request, date func() int64, done func(*pb.Response)) {
	u.rt.Go(func() {
		for range 100 {
			if req.Clock = date(); req.Clock == 0 {
				return
			}
			u.rt.Sleep(staleAfter * time.Microsecond / 50)
		}
		req.GetTxn().Sent = req.Clock
		u.Send(address, req, done)
	})
}

func TestALongWriteGetsANewDateOnlyWhileItsCallerWaits(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		r := New(Config{Runtime: f.rt, Network: slowUplink{f}, Seeds: []string{"n1"}, Timeout: 10 * time.Second})
		put := &pb.Txn{Then: []*pb.Write{{Key: key(1), Value: make([]byte, longWrite)}}}
		_, err := r.Txn(f.within(time.Second), put)
		f.fails(err, pb.Code_UNKNOWN_OUTCOME)
		f.rt.Sleep(time.Minute)
		f.require(count(f, (*pb.Request).GetTxn) == 0, "it was sent after its caller had gone")

		began := f.w.Now()
		_, err = r.Txn(f.ctx, put)
		f.succeeds(err)
		f.require(f.w.Now()-began > staleAfter*time.Microsecond, "it did not go by the uplink")
	})
}
