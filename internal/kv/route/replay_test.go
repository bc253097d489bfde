package route

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func tryOf(sender, serial uint64, date int64) *pb.Request {
	return &pb.Request{Serial: serial, Clock: date, Op: &pb.Request_Txn{Txn: &pb.Txn{Client: sender}}}
}

func TestEachTryIsAdmittedOnce(t *testing.T) {
	var r replays
	change := func(serial uint64, date int64) *pb.Request {
		return &pb.Request{Serial: serial, Clock: date, Call: &pb.Call{Client: 1}}
	}
	for i, step := range []struct {
		req  *pb.Request
		now  int64
		want error
	}{
		{tryOf(1, 70, epoch), epoch, nil},
		{tryOf(1, 6, epoch), epoch, nil},
		{tryOf(2, 70, epoch), epoch, nil},
		{tryOf(1, 70, epoch), epoch, errReplayed},
		{change(7, epoch-1), epoch, errTooLate}, // an earlier incarnation may have served it
		{change(7, epoch), epoch, nil},
		{change(7, epoch), epoch, errReplayed},
		{tryOf(1, 8, epoch), epoch + tryLife + 1, errTooLate},
		{tryOf(1, 9, epoch+replayMemory), epoch + replayMemory, nil},
		{tryOf(1, 6, epoch), epoch + replayMemory, errReplayed},
		{tryOf(1, 10, epoch+3*replayMemory), epoch + 3*replayMemory, nil},
		{tryOf(1, 6, epoch), epoch + 3*replayMemory, errTooLate},
	} {
		if err := r.admit(step.req, step.now, true); !errors.Is(err, step.want) {
			t.Fatalf("step %d: got %v, want %v", i, err, step.want)
		}
	}
	if len(r.periods) != 1 {
		t.Fatalf("%d periods are remembered", len(r.periods))
	}
}

// A node that has just started cannot tell how old a try is, nor whether its last incarnation refused it.
func TestNoChangeIsAdmittedBeforeTheTimeIsKnown(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		change := func(serial uint64, date int64) error {
			return f.r.Admit(&pb.Request{Serial: serial, Clock: date, Call: &pb.Call{Client: 1}})
		}
		clock := hlc.New(f.r.rt)
		f.r.clock = clock
		f.fails(change(1, epoch-1), pb.Code_UNAVAILABLE)
		f.succeeds(f.r.Admit(tryOf(2, 1, epoch-1)))
		clock.Set(epoch)
		f.fails(change(1, epoch-1), pb.Code_STALE)
		f.succeeds(change(2, f.r.Seen()))

		// A revert takes back what the node had noted.
		clock.Set(epoch + 2_000_000)
		f.r.NewLife()
		f.fails(change(3, epoch+1_000_000), pb.Code_STALE)
	})
}

func TestAChangeIsNotSentAfterItsExpiry(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		ctx := WithOrigin(f.ctx, &Origin{Expires: f.r.Seen() + time.Second.Microseconds()})
		f.last += time.Minute.Microseconds() // only the cluster's clocks have run
		_, err := f.r.Txn(ctx, &pb.Txn{Then: []*pb.Write{{Key: key(0)}}})
		f.fails(err, pb.Code_UNAVAILABLE)
		f.require(len(f.applied) == 0 && count(f, (*pb.Request).GetTxn) == 1, "the write was sent again")
	})
}

// BenchmarkAdmit is a node that takes 250,000 writes a second from 100 senders.
func BenchmarkAdmit(b *testing.B) {
	var r replays
	req := tryOf(0, 0, 0)
	for i := uint64(0); b.Loop(); i++ {
		req.GetTxn().Client, req.Serial, req.Clock = 1+i%100, 1+3*(i/100), epoch+4*int64(i)
		if err := r.admit(req, req.Clock, true); err != nil {
			b.Fatal(err)
		}
	}
}

func TestTriesFromTheFutureAreNotRemembered(t *testing.T) {
	var r replays
	for i := range int64(1000) {
		if err := r.admit(tryOf(1, uint64(i+1), epoch+i*tryLife), epoch, true); (i > 1) != pb.Is(err, pb.Code_INTERRUPTED) {
			t.Fatalf("a try that is %d lifetimes ahead got %v", i, err)
		}
	}
	if len(r.periods) > 2 {
		t.Fatalf("%d periods are remembered", len(r.periods))
	}
}

// On a large cluster a sender's consecutive tries go to different nodes. A relay may see those of several.
func TestTheTriesToANodeShareAWord(t *testing.T) {
	var sender serials
	var relay replays
	const nodes = 300
	for i := range uint32(nodes * 63) {
		if err := relay.admit(tryOf(1, sender.next(1+i%nodes), epoch), epoch, true); err != nil {
			t.Fatal(err)
		}
	}
	if words := len(relay.periods[epoch/tryLife]); words != nodes {
		t.Fatalf("63 tries to each of %d nodes take %d words", nodes, words)
	}
}

func TestChangeInDoubtOutlastsNodesThatRefuseTheirFirstDate(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		_, _, err := f.r.Survey(f.ctx)
		f.succeeds(err)
		asked := map[uint32]bool{}
		f.before = func(node uint32, req *pb.Request) *pb.Response {
			first := !asked[node]
			switch asked[node] = asked[node] || req.GetDropUser() != nil; {
			case req.GetDropUser() == nil:
				return nil
			case len(asked) == 1:
				return refuse(pb.Code_UNKNOWN_OUTCOME)
			case first:
				return refuse(pb.Code_STALE)
			}
			return &pb.Response{}
		}
		_, err = f.r.Any(f.ctx, &pb.Request{Op: &pb.Request_DropUser{DropUser: &pb.DropUser{Name: "eve"}}})
		f.succeeds(err)
	})
}
