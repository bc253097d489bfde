package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	serveInline[pb.Request_Page]((*member).servePage)
	serveInTask[pb.Request_PutTransactionList](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		stored, err := m.jobs.PutTransactionList(ctx, req.GetPutTransactionList())
		return &pb.Response{Result: &pb.Response_TransactionList{TransactionList: stored}}, err
	})
}

// servePage passes a page to the store. If its filter names a list of transactions, it first gives that its ids.
func (m *member) servePage(req *pb.Request, reply func(*pb.Response)) {
	if keys.TransactionListOf(req.GetPage()) == nil {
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
		list := keys.TransactionListOf(req.GetPage())
		ids, err := m.jobs.LoadList(ctx, list)
		list.Ids = [][]byte{ids}
		return &pb.Response{}, err
	})
}
