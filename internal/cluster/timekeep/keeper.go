package timekeep

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// keeper answers offers. Every node has one, and the relays decide whose answers count.
//
// What it must remember is in the node's clock. That needs no write to disk: the node always has a clock bound there, a second
// or two ahead of the time, and after a restart its clock starts from that. So the keeper takes only offers under that bound.
type keeper struct {
	*host
	// highest is at or above every offer that the keeper has taken, in this incarnation or in an earlier one. Unlike the clock it
	// stands still between offers, which lets one round show that nothing above its own offer has been acknowledged.
	highest     int64
	incarnation uint64
	// firstIncarnation is the one in which the process started. Config.Rejoined says nothing of a later one.
	firstIncarnation uint64
}

func (k *keeper) answer(offer *pb.RoundMessage) *pb.RoundMessage {
	a := &pb.RoundMessage{Kind: pb.RoundMessage_ANSWER, Id: offer.Id, Incarnation: k.Epochs.Incarnation()}
	a.Refusal = k.take(offer, a.Incarnation)
	if a.Version = version(k.Epochs.Current()); a.Refusal != pb.RoundMessage_NONE {
		return a
	}
	a.Clock, a.Physical, a.Rejoined = k.Clock.Now(), k.Clock.Physical(), k.Rejoined() && a.Incarnation == k.firstIncarnation
	if k.incarnation != a.Incarnation {
		k.incarnation, k.highest = a.Incarnation, a.Clock
	}
	a.Highest, k.highest = k.highest, max(k.highest, offer.Clock)
	return a
}

// take moves the clock to an offer, or says why the offer must not count as taken.
func (k *keeper) take(offer *pb.RoundMessage, incarnation uint64) pb.RoundMessage_Refusal {
	// A quorum allows for one keeper with an old disk. If a late offer could reach a later incarnation, one round could meet
	// one such keeper and, long after that had caught up, another.
	if offer.Incarnation != incarnation {
		return pb.RoundMessage_OTHER_INCARNATION
	}
	k.Clock.Tick()
	apart := time.Duration(max(offer.Clock, k.Clock.Now())-k.Runtime.Wall().UnixMicro()) * time.Microsecond
	if offer.Dated && !k.Clock.IsSet() { // no fault of its wall clock's
		return pb.RoundMessage_OVER_CLOCK_BOUND
	} else if offer.Dated && apart.Abs() > hlc.DateError {
		return pb.RoundMessage_WRONG_DATE
	}
	// The clock moves before the two checks. Sealing an epoch and stopping the node work the other way round: they first make
	// their check fail, and then read the clock. So they see every offer that has passed.
	k.takeClock(offer)
	switch clockBound := k.ClockBound(); {
	case offer.Version < version(k.Epochs.Current()):
		return pb.RoundMessage_SEALED
	case clockBound == 0 || offer.Clock > clockBound:
		return pb.RoundMessage_OVER_CLOCK_BOUND
	}
	return pb.RoundMessage_NONE
}
