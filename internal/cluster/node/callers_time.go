package node

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Callers date their changes by a time that a quorum of timekeepers has acked: see route/dates.go. This file keeps that time recent.

const (
	dateEvery = 250 * time.Millisecond
	// oldestDate is the age at which a node makes a round for a new date. Until then it does with those of its writes, and with
	// the one that the meta range's leader reads from the timekeepers' reports and gives in its answers.
	oldestDate = 3 * reportEvery
)

func init() { register(service{run: (*member).keepDateRecent}) }

func (m *member) keepDateRecent() {
	for sched.Sleep(m.ctx, m.rt, dateEvery) {
		m.router.NoteDate(m.steward.Reached())
		if at := m.knownTime() - oldestDate.Microseconds(); max(m.router.Date(), m.clock.SetAt()) < at && m.epochs.Current().Open() {
			m.rounds.WantQuorumAck(at)
			m.store.Wake()
		}
	}
}

// withNewDate returns reply, made to hold back the refusal of a write as too old until it can bring a date that is not.
func (m *member) withNewDate(req *pb.Request, reply func(*pb.Response)) func(*pb.Response) {
	if req.Meta || kinds.EffectOfTxn(req.GetTxn()) == kinds.NoEffect {
		return reply
	}
	return func(resp *pb.Response) {
		if resp.Error.GetCode() != pb.Code_STALE || resp.Date != 0 { // a relay passes another node's on
			reply(resp)
			return
		}
		m.rounds.AfterQuorumAck(max(resp.Clock, m.clock.Now()), func(err error) {
			if resp.Date = m.router.Date(); err != nil {
				resp.Error = pb.Errorf(pb.Code_STALE, "%s", pb.AsError(err).Message)
			}
			reply(resp)
		})
	}
}

// datingRefusals returns a relay's reply, made to give a date with every refusal as too old. The caller would else take its clock for one.
func (m *member) datingRefusals(reply func(*pb.Response)) func(*pb.Response) {
	return func(resp *pb.Response) {
		if resp.Error.GetCode() == pb.Code_STALE && resp.Date == 0 {
			resp.Date = m.router.Date()
		}
		reply(resp)
	}
}

// RecordsReadAt returns the timestamp of the latest reading of the meta range that the node has heard of, or 0.
func (n *Node) RecordsReadAt() int64 {
	if m := n.member.Load(); m != nil {
		return m.known.Load().GetEdition().GetAt()
	}
	return 0
}
