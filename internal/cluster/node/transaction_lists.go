package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/secondary"
)

func init() {
	serveInline[pb.Request_Page]((*member).servePage)
	serveInTask[pb.Request_PutTransactionList](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		stored, err := m.jobs.PutTransactionList(ctx, req.GetPutTransactionList())
		return &pb.Response{Result: &pb.Response_TransactionList{TransactionList: stored}}, err
	})
}

// servePage passes a page to the store. If it names lists of transactions or a draft, it first loads those.
func (m *member) servePage(req *pb.Request, reply func(*pb.Response)) {
	if err := secondary.CheckLookup(req.GetPage().GetRows().GetLookup(), m.policy().GetSettings().GetIndexes()); err != nil {
		reply(pb.Failure(err))
		return
	}
	if len(keys.TransactionListsOf(req.GetPage())) == 0 && keys.AfterRewindOf(req.GetPage()).GetFix().GetDraft() == nil {
		m.store.Submit(req, reply)
		return
	}
	loaded := req.CloneVT() // the node's own requests share their filter with a job's record
	submit := func(resp *pb.Response) {
		if resp.Error != nil {
			reply(resp)
		} else {
			m.store.Submit(loaded, reply)
		}
	}
	m.node.serve(m.ctx, loaded, submit, func(ctx context.Context, req *pb.Request) (*pb.Response, error) {
		for _, list := range keys.TransactionListsOf(req.GetPage()) {
			ids, err := m.jobs.LoadList(ctx, list)
			if err != nil {
				return nil, err
			}
			list.Ids = [][]byte{ids}
		}
		return &pb.Response{}, m.loadDraft(ctx, req.GetPage())
	})
}
