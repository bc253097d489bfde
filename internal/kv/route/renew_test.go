package route

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// copying is a network on which a transaction's first try is answered only after a time, and the others after again. It keeps the renewals.
type copying struct {
	*fake
	takes    time.Duration
	again    time.Duration
	users    []string // of the renewals
	tries    []*pb.Txn
	renewals []*pb.Renew
}

func (n *copying) Send(address string, req *pb.Request, done func(*pb.Response)) {
	switch {
	case req.GetRenew() != nil:
		n.renewals, n.users = append(n.renewals, req.GetRenew()), append(n.users, req.User)
		done(&pb.Response{Clock: n.now(), Date: n.now()})
	case req.GetTxn() != nil && len(n.tries) == 0:
		n.tries = append(n.tries, req.GetTxn())
		n.rt.After(n.takes, func() { n.fake.Send(address, req, done) })
	case req.GetTxn() != nil:
		n.tries = append(n.tries, req.GetTxn())
		n.rt.After(n.again, func() { n.fake.Send(address, req, done) })
	default:
		n.fake.Send(address, req, done)
	}
}

func (f *fake) copyLarge(ctx context.Context, takes time.Duration) (*copying, error) {
	n := &copying{fake: f, takes: takes}
	f.r = New(Config{Runtime: f.rt, Network: n, Seeds: []string{"n1"}})
	_, err := f.r.Txn(ctx, &pb.Txn{Then: []*pb.Write{{Key: key(1), Value: make([]byte, LargeTxn)}}})
	return n, err
}

func TestLargeTryIsRenewedOnlyWhileItsSenderWaits(t *testing.T) {
	run(t, 1, 3, func(f *fake) {
		n, err := f.copyLarge(f.within(20*time.Second), time.Minute)
		f.fails(err, pb.Code_UNKNOWN_OUTCOME)
		ended, renewed := f.now(), len(n.renewals)
		f.rt.Sleep(time.Minute)
		f.require(renewed > 0 && len(n.renewals) == renewed, "it was renewed %d times, and %d after the call", renewed, len(n.renewals)-renewed)
		last, try := n.renewals[len(n.renewals)-1], n.tries[0]
		f.require(last.Client == try.Client && last.Sequence == try.Sequence && last.Attempt == 0, "%v is for another try", last)
		f.require(last.Sent <= ended && last.Sent > ended-4*renewEvery.Microseconds(), "the last date is %d µs before the call ended", ended-last.Sent)
	})
}

func TestRenewalIsDatedByItsOrigin(t *testing.T) {
	run(t, 1, 3, func(f *fake) {
		heard := f.now()
		origin := &Origin{Expires: heard + 5*renewEvery.Microseconds(), Waiting: func() (int64, error) { return heard, nil }}
		n, _ := f.copyLarge(WithOrigin(f.within(20*time.Second), origin), time.Minute) // it fails
		f.require(len(n.renewals) > 0 && len(n.renewals) < 8, "there are %d renewals", len(n.renewals))
		for _, r := range n.renewals {
			f.require(r.Sent == heard, "%v is dated after its caller was heard", r)
		}
	})
}

func TestLateRefusalEndsTheRenewalOfATry(t *testing.T) {
	run(t, 1, 3, func(f *fake) {
		n, err := f.copyLarge(f.within(time.Minute), 2*TryLife)
		f.succeeds(err)
		f.require(len(n.tries) == 2 && n.tries[1].Attempt == 1, "the next try could renew the first")
	})
}

// The node renews only the try that has the same number and user.
func TestRenewalNamesALaterTryAndItsUser(t *testing.T) {
	run(t, 1, 3, func(f *fake) {
		n := &copying{fake: f, takes: 2 * TryLife, again: 3 * renewEvery / 2}
		f.r = New(Config{Runtime: f.rt, Network: n, Seeds: []string{"n1"}})
		_, err := f.r.Txn(f.within(time.Minute), &pb.Txn{User: "ann", Then: []*pb.Write{{Key: key(1), Value: make([]byte, LargeTxn)}}})
		f.succeeds(err)
		f.require(len(n.tries) == 2 && len(n.renewals) > 0, "there are %d tries and %d renewals", len(n.tries), len(n.renewals))
		last := len(n.renewals) - 1
		f.require(n.renewals[last].Attempt == 1 && n.users[last] == "ann", "the last renewal is %v, from %q", n.renewals[last], n.users[last])
	})
}
