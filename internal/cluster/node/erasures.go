package node

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/erasure"
)

const (
	// erasureStep bounds one try at advancing the erasures.
	erasureStep = 30 * time.Second
	// A node that is asked to confirm that keys are hidden looks every confirmPoll, for up to confirmWait.
	confirmPoll, confirmWait = 5 * time.Millisecond, 500 * time.Millisecond
)

func init() {
	register(service{run: (*member).advanceErasures})
	serveInTask[pb.Request_Erase]((*member).erase)
	serveInTask[pb.Request_ListErasures](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.listErasures(ctx, req.GetListErasures().GetId())
	})
	serveInTask[pb.Request_ConfirmErasures](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.confirmErasures(ctx, req.GetConfirmErasures())
	})
	serveInTask[pb.Request_ForgetBackups](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.backups.Forget(ctx, req.Call, req.GetForgetBackups().Url)
	})
}

func (m *member) erasures() erasure.Service {
	return erasure.Service{
		Runtime: m.rt, Meta: m.records, Router: m.router, Order: m.rounds, Unquote: m.jobs.Unquote, TellBackups: m.backups.TellAllOfErasures,
		Publish: func(ctx context.Context) { _ = m.publish(ctx, nil) },
	}
}

// erase hides the keys at once if it can. Otherwise the meta range's leader goes on, and the client follows the record.
func (m *member) erase(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	id, err := m.records.For(req.Call).AddErasure(ctx, req.User, req.GetErase())
	if err != nil {
		return nil, err
	}
	hiding, cancel := m.rt.WithTimeout(ctx, m.rt.Remaining(ctx)/2)
	defer cancel()
	_ = m.erasures().Hide(hiding)
	resp, err := m.listErasures(ctx, id)
	if err != nil {
		return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "erasure %d is recorded, but may not be hidden yet: %v", id, err)
	}
	return resp, nil
}

func (m *member) listErasures(ctx context.Context, id uint64) (*pb.Response, error) {
	list, err := m.erasures().List(ctx, id)
	resp := &pb.Response{Result: &pb.Response_Erasures{Erasures: list}}
	for _, e := range list.GetErasures() { // the records may be ahead of what the node has been sent
		if e.HiddenAt != 0 {
			resp.HiddenErasures = m.known.Load().Erased.GetCountFrom() + uint32(e.Id)
		}
	}
	return resp, err
}

// advanceErasures is a duty of the meta range's leader. It reads no record while nothing is due.
func (m *member) advanceErasures() {
	step := func(advance func(context.Context) error) {
		ctx, cancel := m.rt.WithTimeout(m.ctx, erasureStep)
		defer cancel()
		if err := advance(ctx); err != nil {
			m.log.Debug("advancing the erasures", "error", err)
		}
	}
	for sched.Sleep(m.ctx, m.rt, reportEvery) {
		k := m.known.Load()
		if !m.leadsMeta() {
			continue
		}
		if erasure.IsHiding(k.Erased) {
			step(m.erasures().Hide)
		}
		if erasure.NextDue(k.Erased, k.Policy) > k.Erased.GetPurged() {
			step(m.erasures().Purge)
		}
	}
}

func (m *member) confirmErasures(ctx context.Context, c *pb.ConfirmErasures) error {
	for began := m.rt.Mono(); ; {
		err := m.store.ConfirmErasures(c)
		if err == nil && uint64(len(m.saved.Load().GetErased().GetEntries())) < c.GetHidden() {
			err = pb.Errorf(pb.Code_CONFLICT, "has yet to save it on its disk")
		}
		if err == nil && c.GetHidden() > 0 {
			err = m.checkNoStrays()
		}
		if err == nil || c.GetHidden() == 0 || m.rt.Mono()-began > confirmWait || !sched.Sleep(ctx, m.rt, confirmPoll+(m.rt.Mono()-began)/4) {
			return err
		}
	}
}
