package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// witness listens to the network. It learns the one thing that no client can once history has been
// collected: whether, and when, a transaction with an unknown outcome committed.
type witness struct {
	// clock is the highest timestamp that any message has carried.
	clock int64
	logs  map[uint64]*rangeLog
}

type txnID struct{ client, sequence uint64 }

// position names an entry of a Raft log. Raft makes it name the same entry, and the same
// entries before it, on every replica.
type position struct{ term, index uint64 }

// rangeLog is every entry that a range's leaders have sent, committed or not.
type rangeLog struct {
	entries map[position]sentEntry
	last    position
}

type sentEntry struct {
	*pb.LogEntry
	previous position
	// sent is when it was first sent.
	sent time.Duration
}

func (c *cluster) watch(from, to string, message any) {
	switch m := message.(type) {
	case *pb.Packet:
		if slices.ContainsFunc(m.Messages, func(m *pb.RangeMessage) bool { return m.Kind == pb.RangeMessage_RELAY }) {
			c.counts["entries relayed without a leader"]++
		}
		c.at(from).id = m.From
		if m.Round.GetKind() == pb.RoundMessage_ANSWER && !slices.Contains(c.keepers, c.at(from)) {
			c.keepers = append(c.keepers, c.at(from))
		}
		if ch := c.changeIn(from, m, (*change).leavesTooFew); ch != nil && c.nodes >= 3 {
			c.world.Fail(&check.Violation{Rule: "too few voters", Detail: ch.desc.String()})
		}
		c.witness.hear(m, c.world.Now())
	case *pb.Response:
		c.witness.clock = max(c.witness.clock, m.Clock)
	case *pb.Request:
		if len(m.GetSnapshotChunk().GetBackfill().GetEntries()) > 0 {
			c.counts["pieces sent from a backlog"]++
		}
		if c.countGroups(m); preparesTxn(m) {
			c.counts["txn prepares sent across ranges"]++
		}
	}
	c.watchClocks(from, to, message)
	if c.ambush != nil {
		c.ambush(from, to, message)
	}
	if c.opts.Messages {
		c.logf(from, "-> %s %T %v", to, message, message)
	}
}

func (w *witness) hear(p *pb.Packet, now time.Duration) {
	w.clock = max(w.clock, p.Clock)
	for _, m := range p.Messages {
		if len(m.Entries) == 0 || m.Range == pb.MetaRange {
			continue
		}
		log := w.logs[m.Range]
		if log == nil {
			log = &rangeLog{entries: map[position]sentEntry{}}
			w.logs[m.Range] = log
		}
		previous := position{m.LogTerm, m.Index}
		for _, e := range m.Entries {
			at := position{e.Term, e.Index}
			log.entries[at], previous = sentEntry{e, previous, cmp.Or(log.entries[at].sent, now)}, at
		}
		if previous.term > log.last.term || previous.term == log.last.term && previous.index > log.last.index {
			log.last = previous
		}
	}
}

// testify fills in Txn.Logged. Once the cluster has settled, a range's committed log is the chain
// that ends in its last leader's last entry.
func (w *witness) testify(txns map[txnID]*check.Txn) {
	var entry sentEntry
	decided := func(id txnID) {
		if t := txns[id]; t != nil && (t.Decided == 0 || entry.sent < t.Decided) {
			t.Decided = entry.sent
		}
	}
	committed := func(id txnID, at int64) {
		if t := txns[id]; t != nil && !slices.Contains(t.Logged, at) {
			t.Logged = append(t.Logged, at)
			slices.Sort(t.Logged)
		}
		decided(id)
	}
	for _, log := range w.logs {
		for e, ok := log.entries[log.last]; ok; e, ok = log.entries[e.previous] {
			entry = e
			for _, command := range commandsOf(e.LogEntry) {
				if len(command.Writes) > 0 || command.Count > 0 {
					committed(txnID{command.Client, command.Sequence}, command.Stamp)
				}
				if command.KeyReceipt != nil { // which is all that shows of a span delete that found no key
					decided(txnID{command.Client, command.Sequence})
				}
				if d := command.Decision; d.GetOutcome().GetAt() > 0 {
					committed(txnID{d.Client, d.Sequence}, d.Outcome.At)
				}
			}
		}
	}
}

// commandsOf returns an entry's commands. A change of members has none that matter here.
func commandsOf(e *pb.LogEntry) []*pb.Command {
	var payload pb.Commands
	if e.Type != 0 || payload.UnmarshalVT(e.Data) != nil {
		return nil
	}
	return payload.Commands
}
