package timekeep

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// keeperShare is the time between a busy relay's rounds, for each relay in the cluster. However many nodes write, a keeper
	// thus gets at most 25,000 offers a second. Relays that serve whole groups pause about twice as long.
	keeperShare = 40 * time.Microsecond
	// longestSpacing bounds what slow rounds add to that. It is well under leastPatience, so that no asker gives its relay up for it.
	longestSpacing = 4 * time.Millisecond
	// asksArrive is how long after a beat a group's asks have reached their relay. A busy one's pauses end then.
	asksArrive = 500 * time.Microsecond
	// burst is how many rounds an idle relay may make without that pause, so that a lone write waits for none.
	burst = 3
	// flightLife is how long a round's replies are waited for.
	flightLife = 5 * time.Second
)

// relay makes rounds for the nodes that ask, its own among them. A round serves only asks that arrived before it left, and
// offers at least their clocks, so it is as good to each asker as one of its own.
//
// The relay repeats nothing that is lost. The askers ask again.
type relay struct {
	*host
	// waiting has the latest ask of each node, among those that no round has left for.
	waiting []ask
	// flights are the rounds under way, oldest first. All are of one epoch.
	flights []*tally
	epoch   *pb.Epoch
	// paced is when the rounds so far would have ended their pauses, had none of them gone in a burst.
	paced time.Duration
	pause time.Duration
	// spaced is the earliest time for the next round, by the age of those in flight. Keepers that fall behind thus get fewer.
	spaced time.Duration
	// timed says that Flush has been asked to come back for the waiting asks.
	timed bool

	// incarnations has the incarnation that each keeper last named, where that is not the one in the epoch.
	incarnations map[uint32]uint64
	// replies has each keeper's last answer, for error messages.
	replies []reply
}

type ask struct {
	from uint32
	*pb.RoundMessage
}

type reply struct {
	at      time.Duration
	refusal pb.RoundMessage_Refusal
}

// tally is one round, and the answers that it has had.
type tally struct {
	id   uint64
	sent time.Duration
	asks []ask

	offer, highest int64
	// answered has a bit for each keeper that has taken the offer, by its place in the epoch.
	answered uint64
	count    int
	// restarted says that one of those may have forgotten earlier offers.
	restarted bool
}

func (r *relay) takeAsk(from uint32, m *pb.RoundMessage) {
	r.takeClock(m)
	r.queue(ask{from, m})
}

// queue keeps only a node's latest ask, since the result of that also ends its earlier ones.
func (r *relay) queue(a ask) {
	if i := slices.IndexFunc(r.waiting, func(b ask) bool { return b.from == a.from }); i < 0 {
		r.waiting = append(r.waiting, a)
	} else if a.Clock >= r.waiting[i].Clock {
		r.waiting[i] = a
	}
}

// due returns when step must next be called.
func (r *relay) due() time.Duration {
	if len(r.waiting) == 0 {
		return sched.Forever
	}
	early := (burst - 1) * r.pause
	if slices.ContainsFunc(r.waiting, ask.GetHurried) { // the next round pays for it, so the keepers get no more
		early += r.pause
	}
	return max(r.paced-early, r.spaced)
}

// step starts a round if one is due.
func (r *relay) step(now time.Duration) {
	if epoch := r.Epochs.Current(); version(epoch) != version(r.epoch) {
		// Answers from two epochs must not add up to a quorum.
		r.repeat()
		r.epoch, r.flights, r.replies = epoch, nil, make([]reply, len(epoch.GetKeepers()))
		clear(r.incarnations)
	}
	if now >= r.due() {
		r.start(now)
	} else if len(r.waiting) > 0 && !r.timed {
		r.timed, r.wake = true, true
	}
}

// repeat has the next round serve the asks of those that are under way.
func (r *relay) repeat() {
	later := r.waiting
	r.waiting = nil
	for _, t := range r.flights {
		for _, a := range t.asks {
			r.queue(a)
		}
	}
	for _, a := range later {
		r.queue(a)
	}
}

// inStepWithBeat rounds a pause to a whole number of beats, or up to a whole fraction of one.
func inStepWithBeat(pause time.Duration) time.Duration {
	if pause < sched.BeatEvery {
		return sched.BeatEvery / (sched.BeatEvery / pause)
	}
	return pause.Round(sched.BeatEvery)
}

// relayPause returns the time between a busy relay's rounds.
func (h *host) relayPause() time.Duration {
	pause := time.Duration(relayCount(h.size())) * keeperShare
	if h.size() > directUpTo {
		return inStepWithBeat(2 * pause)
	}
	return pause
}

func (r *relay) start(now time.Duration) {
	if r.pause = r.relayPause(); r.size() > directUpTo && len(r.flights) > 0 { // otherwise its one asker does the spacing
		r.spaced = now + min((now-r.flights[0].sent)/overlap, longestSpacing)
	}
	r.paced, r.timed = max(r.paced, now)+r.pause, false
	if r.size() > directUpTo {
		cluster := time.Duration(r.Clock.Read())*time.Microsecond - now
		r.paced = (r.paced + cluster - asksArrive).Round(r.pause) + asksArrive - cluster
	}
	t := &tally{id: r.newID(), sent: now, asks: r.waiting, offer: r.Clock.Now()}
	r.flights, r.waiting = append(slices.DeleteFunc(r.flights, func(old *tally) bool { return now-old.sent > flightLife }), t), nil
	for _, k := range r.epoch.GetKeepers() {
		m := &pb.RoundMessage{Version: version(r.epoch)}
		if r.epoch.Open() { // otherwise the keepers are only asked whether it has opened since
			m.Kind, m.Id, m.Clock, m.Physical = pb.RoundMessage_OFFER, t.id, t.offer, r.Clock.Physical()
			m.Incarnation, m.Dated = cmp.Or(r.incarnations[k.Node], k.Incarnation), r.epoch.Dated
		}
		r.post(k.Node, m)
	}
}

func (r *relay) takeAnswer(now time.Duration, from uint32, m *pb.RoundMessage) {
	place := slices.IndexFunc(r.epoch.GetKeepers(), func(k *pb.Epoch_Keeper) bool { return k.Node == from })
	if place < 0 {
		return
	}
	k, i := r.epoch.Keepers[place], slices.IndexFunc(r.flights, func(t *tally) bool { return t.id == m.Id })
	r.replies[place] = reply{now, m.Refusal}
	if m.Refusal == pb.RoundMessage_OTHER_INCARNATION && m.Incarnation != cmp.Or(r.incarnations[from], k.Incarnation) {
		r.incarnations[from] = m.Incarnation
		r.repeat()
	}
	if i < 0 || m.Refusal != pb.RoundMessage_NONE || r.flights[i].answered&(1<<place) != 0 {
		return
	}
	r.takeClock(m)
	t := r.flights[i]
	t.answered, t.count, t.highest = t.answered|1<<place, t.count+1, max(t.highest, m.Highest)
	// In a small cluster, a node that has rejoined its ranges has heard the clocks of both others, or has proved that
	// its disk is the latest. Whatever it had forgotten, it then knows again.
	caughtUp := r.epoch.Small && m.Rejoined
	t.restarted = t.restarted || m.Incarnation != k.Incarnation && !caughtUp
	// Of two nodes, the elder is in every quorum of every range, and its seal alone ends the epoch.
	if t.count >= r.epoch.Quorum(t.restarted) || r.epoch.Small && len(r.epoch.Keepers) == 2 && place == 0 && !t.restarted {
		r.finish(i)
	}
}

// finish gives the result of a round to those that asked for it, or for any before it.
func (r *relay) finish(i int) {
	t := r.flights[i]
	for _, earlier := range r.flights[:i+1] {
		for _, a := range earlier.asks {
			m := &pb.RoundMessage{
				Kind: pb.RoundMessage_RESULT, Id: a.Id, Version: version(r.epoch), Clock: r.Clock.Now(), Physical: r.Clock.Physical(),
				QuorumAcked: t.offer, Highest: max(t.highest, t.offer),
			}
			if a.Version != m.Version {
				m.Epoch = r.epoch
			}
			r.post(a.from, m)
		}
	}
	r.flights = slices.Delete(r.flights, 0, i+1)
}

// explain says why rounds do not end.
func (r *relay) explain(now time.Duration) string {
	switch {
	case r.epoch == nil:
		return "the meta range has yet to name the timekeepers"
	case !r.epoch.Open():
		return "the timekeepers are being changed, which needs most of the earlier ones; see `ebb status`"
	}
	var silent, misdated []uint32
	for i, k := range r.epoch.Keepers {
		if last := r.replies[i]; last.at != 0 && now-last.at < stallAfter && last.refusal == pb.RoundMessage_WRONG_DATE {
			misdated = append(misdated, k.Node)
		} else if last.at == 0 || now-last.at >= stallAfter || last.refusal != pb.RoundMessage_NONE {
			silent = append(silent, k.Node)
		}
	}
	why := fmt.Sprintf("that takes %d of the %d timekeepers", r.epoch.Quorum(len(r.incarnations) > 0 && !r.epoch.Small), len(r.epoch.Keepers))
	if len(silent) > 0 {
		why += ", and it has no answer from " + text.Nodes(silent)
	}
	if len(misdated) > 0 {
		why += ", and cluster time disagrees with the wall clock of " + text.Nodes(misdated)
	}
	return why
}
