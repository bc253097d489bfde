package etcdapi

import (
	"bytes"
	"cmp"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/audit"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// plan is a call that is valid, and that its caller may make.
type plan struct {
	conditions      []*pb.Condition
	then, otherwise []op
}

func (p *plan) branch(succeeded bool) []op {
	if succeeded {
		return p.then
	}
	return p.otherwise
}

type opKind int

const (
	rangeOp opKind = iota
	putOp
	deleteOp
)

// op is one operation: what it reads, and then what it writes. Either may be nil.
type op struct {
	kind  opKind
	query *query
	write *pb.Write
}

// newQuery returns the query for etcd's way of naming keys, if the user has the right to them.
func (c *call) newQuery(key, end []byte, right pb.Grant_Right) (*query, error) {
	if len(key) == 0 {
		return nil, rpctypes.ErrGRPCEmptyKey
	}
	q := &query{key: key}
	switch {
	case len(end) == 0:
	case bytes.Equal(end, []byte{0}):
		q.span = &pb.Span{Start: key}
	case bytes.Compare(key, end) < 0:
		q.span = &pb.Span{Start: key, End: end}
	default:
		q.void = true
	}
	if q.span != nil {
		return q, cmp.Or(keys.CheckSpans([]*pb.Span{q.span}), c.user.Need(right, q.span))
	}
	return q, cmp.Or(keys.CheckKey(key), c.user.NeedKey(right, key))
}

func (c *call) compileRange(req *etcd.RangeRequest) (op, error) {
	right := pb.Grant_READ
	if req.Revision > 0 {
		right = pb.Grant_HISTORY
	}
	q, err := c.newQuery(req.Key, req.RangeEnd, right)
	_, knownOrder := etcd.RangeRequest_SortOrder_name[int32(req.SortOrder)]
	_, knownTarget := etcd.RangeRequest_SortTarget_name[int32(req.SortTarget)]
	switch {
	case err != nil:
		return op{}, err
	case !knownOrder || !knownTarget:
		return op{}, rpctypes.ErrGRPCInvalidSortOption
	case req.SortTarget != etcd.RangeRequest_KEY:
		return op{}, unsupported("sorting by " + req.SortTarget.String())
	case req.MinModRevision|req.MaxModRevision != 0:
		return op{}, unsupported("filtering by mod_revision")
	case req.MinCreateRevision|req.MaxCreateRevision != 0:
		return op{}, unsupported("filtering by create_revision")
	}
	if req.Revision > 0 {
		c.guard.Log.NoteRead(c.user.Name, auth.SessionOf(c.ctx).Source(), audit.AsOf)
	}
	q.revision, q.serializable = max(req.Revision, 0), req.Serializable
	q.keysOnly, q.countOnly = req.KeysOnly, req.CountOnly
	if !q.countOnly {
		q.limit, q.reverse = max(req.Limit, 0), req.SortOrder == etcd.RangeRequest_DESCEND
	}
	return op{kind: rangeOp, query: q}, nil
}

func (c *call) compilePut(req *etcd.PutRequest) (op, error) {
	switch {
	case len(req.Key) == 0:
		return op{}, rpctypes.ErrGRPCEmptyKey
	case req.IgnoreValue && len(req.Value) > 0:
		return op{}, rpctypes.ErrGRPCValueProvided
	case req.IgnoreLease && req.Lease != 0:
		return op{}, rpctypes.ErrGRPCLeaseProvided
	case req.IgnoreValue:
		return op{}, unsupported("ignore_value")
	case req.IgnoreLease:
		return op{}, unsupported("ignore_lease")
	case req.Lease != 0:
		return op{}, rpctypes.ErrGRPCLeaseNotFound
	case len(req.Value) > keys.MaxValue:
		return op{}, rpctypes.ErrGRPCRequestTooLarge
	}
	o := op{kind: putOp, write: &pb.Write{Key: req.Key, Value: req.Value}}
	err := cmp.Or(keys.CheckKey(req.Key), c.user.NeedKey(pb.Grant_WRITE, req.Key))
	if err == nil && req.PrevKv {
		o.query, err = c.newQuery(req.Key, nil, pb.Grant_READ)
	}
	return o, err
}

// compileDelete asks for the right to read too, since the answer says how many of the keys existed.
func (c *call) compileDelete(req *etcd.DeleteRangeRequest) (op, error) {
	q, err := c.newQuery(req.Key, req.RangeEnd, pb.Grant_READ)
	if err != nil {
		return op{}, err
	}
	q.countOnly = !req.PrevKv
	o := op{kind: deleteOp, query: q}
	if q.span != nil {
		o.write = &pb.Write{Kind: pb.Write_DELETE_SPAN, Key: q.span.Start, End: q.span.End}
	} else if !q.void {
		o.write = &pb.Write{Kind: pb.Write_DELETE, Key: q.key}
	}
	return o, c.user.Need(pb.Grant_WRITE, q.keys())
}

func (c *call) compileTxn(req *etcd.TxnRequest) (p *plan, err error) {
	p = new(plan)
	for _, compare := range req.Compare {
		condition, err := compileCompare(compare)
		if err != nil {
			return nil, err
		}
		if err := c.user.NeedKey(pb.Grant_READ, condition.Key); err != nil {
			return nil, err
		}
		p.conditions = append(p.conditions, condition)
	}
	if p.then, err = c.compileBranch(req.Success); err != nil {
		return nil, err
	}
	if p.otherwise, err = c.compileBranch(req.Failure); err != nil {
		return nil, err
	}
	err = cmp.Or(checkOverlap(p.then), checkOverlap(p.otherwise))
	if len(p.conditions) == 0 {
		p.otherwise = nil
	}
	return p, err
}

func (c *call) compileBranch(requests []*etcd.RequestOp) (ops []op, err error) {
	ops = make([]op, len(requests))
	for i, request := range requests {
		switch r := request.Request.(type) {
		case *etcd.RequestOp_RequestRange:
			ops[i], err = c.compileRange(r.RequestRange)
		case *etcd.RequestOp_RequestPut:
			ops[i], err = c.compilePut(r.RequestPut)
		case *etcd.RequestOp_RequestDeleteRange:
			ops[i], err = c.compileDelete(r.RequestDeleteRange)
		case *etcd.RequestOp_RequestTxn:
			err = unsupported("a nested transaction")
		default:
			err = rpctypes.ErrGRPCKeyNotFound // what etcd says of an empty operation
		}
		if err != nil {
			return nil, err
		}
	}
	return ops, nil
}

// checkOverlap refuses a branch that puts a key which it also puts or deletes. Deletions may overlap.
func checkOverlap(ops []op) error {
	if len(ops) < 2 {
		return nil
	}
	var deleted []*pb.Span
	for _, o := range ops {
		if o.kind == deleteOp && o.write != nil {
			deleted = append(deleted, keys.OfWrite(o.write))
		}
	}
	deleted = keys.Normalize(deleted)
	put := map[string]bool{}
	for _, o := range ops {
		if o.kind == putOp {
			if put[string(o.write.Key)] || keys.Has(deleted, o.write.Key) {
				return rpctypes.ErrGRPCDuplicateKey
			}
			put[string(o.write.Key)] = true
		}
	}
	return nil
}

var comparisons = map[etcd.Compare_CompareResult]pb.Condition_Comparison{
	etcd.Compare_EQUAL:     pb.Condition_EQUAL,
	etcd.Compare_NOT_EQUAL: pb.Condition_NOT_EQUAL,
	etcd.Compare_LESS:      pb.Condition_LESS,
	etcd.Compare_GREATER:   pb.Condition_GREATER,
}

func compileCompare(compare *etcd.Compare) (*pb.Condition, error) {
	comparison, known := comparisons[compare.Result]
	switch {
	case len(compare.Key) == 0:
		return nil, rpctypes.ErrGRPCEmptyKey
	case len(compare.RangeEnd) > 0:
		return nil, unsupported("comparing a range of keys")
	case !known:
		return nil, unsupported("the comparison " + compare.Result.String())
	}
	if compare.Target == etcd.Compare_VALUE {
		return &pb.Condition{Target: pb.Condition_VALUE, Comparison: comparison, Key: compare.Key, Value: compare.GetValue()}, nil
	}
	at, err := comparedRevision(compare)
	return &pb.Condition{Target: pb.Condition_WRITTEN_AT, Comparison: comparison, Key: compare.Key, At: at}, err
}
