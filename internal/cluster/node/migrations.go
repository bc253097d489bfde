package node

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// What earlier releases stored is read as it is, log entries included. Where that is not enough, a migration converts it in the
// background while the node serves. Each is looked at after every start, so it must be harmless to repeat and to interrupt.
//
// The settings alone are converted as they are read or written, by the transaction that does so: see meta/migrations.go.

// A migration finishes or corrects something that an earlier release stored.
type migration struct {
	release, what string
	// needed, if set, says whether there may be work. ready, if set, says whether this node can do that now.
	needed, ready func(*member) bool
	// run is repeated until it succeeds. It bounds its own calls.
	run func(*member, context.Context) error
}

var migrations = []migration{
	{
		release: "0.2.0", what: "sending the span deletes that splits mislaid to their ranges",
		run: func(m *member, ctx context.Context) error { return m.store.MendSpanDeletes(ctx) },
	}, {
		release: "0.2.0", what: "widening large pins, of which there may be too many for the records to be read",
		needed: func(m *member) bool {
			return m.policy().ClusterVersion() < pb.SpanDeletesRecorded || meta.HasLargePins(m.policy())
		},
		ready: (*member).leadsMeta,
		run:   func(m *member, ctx context.Context) error { return m.records.ShrinkPins(ctx, erasureStep) },
	}, {
		release: "0.3.0", what: "recording that a cluster which it founded has no older history",
		needed: (*member).mayDenyOldHistory,
		run:    within(callTimeout, func(m *member, ctx context.Context) error { return m.records.NoteNoOldHistory(ctx) }),
	}, {
		release: "0.3.0", what: "recording a doubt about the time that is only in the folder",
		needed: func(m *member) bool { return m.oldDoubt.Load() != 0 },
		ready:  func(m *member) bool { return m.clock.IsSet() },
		run:    within(2*metaPatience, (*member).recordOldDoubt),
	}, {
		release: "0.4.0 to 0.6.0", what: "clearing erased values from rewinds' records, and noting the erasures at backup destinations",
		needed: func(m *member) bool {
			k := m.known.Load()
			return !k.Policy.IsRead() || k.Policy.ClusterVersion() < pb.ErasuresComplete || len(k.Erased.GetEntries()) > 0
		},
		ready: func(m *member) bool {
			return m.policy().IsRead() && m.policy().ClusterVersion() >= pb.ErasuresComplete && m.leadsMeta()
		},
		run: within(erasureStep, func(m *member, ctx context.Context) error { return m.erasures().MendOld(ctx) }),
	},
}

func init() {
	for _, g := range migrations {
		register(service{run: g.finish})
	}
}

// finish returns once the migration is done or needless, or the membership has ended.
func (g migration) finish(m *member) {
	for backOff := idlePoll; g.needed == nil || g.needed(m); {
		pause := reportEvery
		if g.ready == nil || g.ready(m) {
			err := g.run(m, m.ctx)
			if err == nil {
				return
			}
			m.log.Debug("a migration will be tried again", "release", g.release, "what", g.what, "error", err)
			pause, backOff = backOff, min(backOff+backOff/4, time.Minute)
		}
		if !sched.Sleep(m.ctx, m.rt, pause) {
			return
		}
	}
}

func within(timeout time.Duration, run func(*member, context.Context) error) func(*member, context.Context) error {
	return func(m *member, ctx context.Context) error {
		ctx, cancel := m.rt.WithTimeout(ctx, timeout)
		defer cancel()
		return run(m, ctx)
	}
}

func (m *member) leadsMeta() bool {
	_, leading := m.store.MetaRoute()
	return leading
}

// mayDenyOldHistory spares a cluster that began with release 0.3.0 the refusals that are meant for older ones. Once its settings have
// been changed, the meta range cannot tell it from an upgraded one. A founder can, since only 0.3.0 and later reserved their founders.
func (m *member) mayDenyOldHistory() bool {
	reservation := &pb.Bootstrap{}
	return m.policy().OldHistoryUntil() != 0 && !m.node.enteredNow.Load() && m.node.folder.read(reservedFile, reservation) == nil && reservation.Cluster == m.cluster
}
