package etcdapi

import (
	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxOps bounds a transaction's compares, and each of its branches. An operation can become both a
// write and a read, so two full branches just fit in one of Ebb's transactions.
const maxOps = keys.MaxTxnOps / 4

func (c *call) get(req *etcd.RangeRequest) (*etcd.RangeResponse, error) {
	o, err := c.compileRange(req)
	if err != nil {
		return nil, err
	}
	if !req.Serializable {
		c.node.HearKeepers(c.ctx)
	}
	at, err := c.read(o.query, o.query.revision, nil)
	if err != nil {
		return nil, err
	}
	if o.query.revision > 0 {
		if at, err = c.router.Instant(c.ctx, []*pb.Span{o.query.keys()}, false); err != nil {
			return nil, err
		}
	}
	return o.rangeResponse(c.header(max(at, o.query.revision))), nil
}

func (c *call) put(req *etcd.PutRequest) (*etcd.PutResponse, error) {
	o, err := c.compilePut(req)
	if err != nil {
		return nil, err
	}
	result, err := c.run(&plan{then: []op{o}})
	if err != nil {
		return nil, err
	}
	return o.putResponse(c.header(result.At)), nil
}

func (c *call) deleteRange(req *etcd.DeleteRangeRequest) (*etcd.DeleteRangeResponse, error) {
	o, err := c.compileDelete(req)
	if err != nil {
		return nil, err
	}
	result, err := c.run(&plan{then: []op{o}})
	if err != nil {
		return nil, err
	}
	return o.deleteResponse(c.header(result.At)), nil
}

func (c *call) txn(req *etcd.TxnRequest) (*etcd.TxnResponse, error) {
	if max(len(req.Compare), len(req.Success), len(req.Failure)) > maxOps {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	p, err := c.compileTxn(req)
	if err != nil {
		return nil, err
	}
	result, err := c.run(p)
	if err != nil {
		return nil, err
	}
	resp := &etcd.TxnResponse{Header: c.header(result.At), Succeeded: result.Succeeded}
	// As in etcd, an operation's own header has the new revision only from the branch's first change on.
	header := &etcd.ResponseHeader{Revision: result.ReadAt}
	for _, o := range p.branch(result.Succeeded) {
		if o.kind == putOp || o.kind == deleteOp && o.query.count > 0 {
			header = &etcd.ResponseHeader{Revision: result.At}
		}
		resp.Responses = append(resp.Responses, o.response(header))
	}
	return resp, nil
}

// compact changes nothing: only the retention window and pins decide what history is kept.
func (c *call) compact(req *etcd.CompactionRequest) (*etcd.CompactionResponse, error) {
	if err := c.checkIssued(req.Revision); err != nil {
		return nil, err
	}
	now, err := clusterNow(c.ctx, c.router)
	return &etcd.CompactionResponse{Header: c.header(now)}, err
}

func (o op) response(header *etcd.ResponseHeader) *etcd.ResponseOp {
	switch o.kind {
	case rangeOp:
		return &etcd.ResponseOp{Response: &etcd.ResponseOp_ResponseRange{ResponseRange: o.rangeResponse(header)}}
	case putOp:
		return &etcd.ResponseOp{Response: &etcd.ResponseOp_ResponsePut{ResponsePut: o.putResponse(header)}}
	default:
		return &etcd.ResponseOp{Response: &etcd.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: o.deleteResponse(header)}}
	}
}

func (o op) rangeResponse(header *etcd.ResponseHeader) *etcd.RangeResponse {
	resp := &etcd.RangeResponse{Header: header, Kvs: o.query.kvs, Count: o.query.count}
	if limit := o.query.limit; limit > 0 && int64(len(resp.Kvs)) > limit {
		resp.Kvs, resp.More = resp.Kvs[:limit], true
	}
	return resp
}

func (o op) putResponse(header *etcd.ResponseHeader) *etcd.PutResponse {
	resp := &etcd.PutResponse{Header: header}
	if o.query != nil && len(o.query.kvs) > 0 {
		resp.PrevKv = o.query.kvs[0]
	}
	return resp
}

func (o op) deleteResponse(header *etcd.ResponseHeader) *etcd.DeleteRangeResponse {
	return &etcd.DeleteRangeResponse{Header: header, Deleted: o.query.count, PrevKvs: o.query.kvs}
}
