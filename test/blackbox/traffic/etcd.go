package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// etcd is the door of the etcd v3 KV protocol. It sends each call once, to a node picked at random.
type etcd struct {
	space Space
	token string
	conns []*grpc.ClientConn
}

func openEtcd(options client.Options, space Space) (*etcd, error) {
	e, security := &etcd{space: space, token: options.Token}, insecure.NewCredentials()
	if options.TLS != nil {
		security = credentials.NewTLS(options.TLS)
	}
	soon := backoff.Config{BaseDelay: 100 * time.Millisecond, Multiplier: 1, MaxDelay: 100 * time.Millisecond}
	for _, address := range options.Endpoints {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(security), grpc.WithNoProxy(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: soon, MinConnectTimeout: time.Second}))
		if err != nil {
			return nil, errors.Join(err, e.Close())
		}
		e.conns = append(e.conns, conn)
	}
	return e, nil
}

func (e *etcd) Close() (err error) {
	for _, conn := range e.conns {
		err = errors.Join(err, conn.Close())
	}
	return err
}

// send makes one call to a node that is connected.
func (e *etcd) send(ctx context.Context, op *record.Op, call func(context.Context, etcdpb.KVClient) error) error {
	op.Etcd = true
	if op.Tag != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, "ebb-tag", op.Tag)
	}
	if e.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, e.token)
	}
	for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
		conn := e.conns[rand.IntN(len(e.conns))]
		if conn.Connect(); conn.GetState() == connectivity.Ready {
			return etcdError(call(ctx, etcdpb.NewKVClient(conn)))
		}
	}
	return fmt.Errorf("%w: no node is connected", client.ErrUnavailable)
}

// etcdError gives an error the kind that says what it promises.
func etcdError(err error) error {
	var kind error
	switch code := status.Code(err); {
	case err == nil:
		return nil
	case errors.Is(err, rpctypes.ErrGRPCCompacted):
		kind = client.ErrTooOld
	case errors.Is(err, rpctypes.ErrGRPCNoLeader), errors.Is(err, rpctypes.ErrGRPCFutureRev), code == codes.ResourceExhausted:
		kind = client.ErrUnavailable
	case code == codes.FailedPrecondition:
		kind = client.ErrFrozen
	case code == codes.PermissionDenied, code == codes.Unauthenticated:
		kind = client.ErrDenied
	case code == codes.DataLoss, code == codes.DeadlineExceeded, code == codes.Canceled, code == codes.Unavailable:
		kind = client.ErrUnknownOutcome
	default:
		return err
	}
	return fmt.Errorf("%w: %w", kind, err)
}

func (e *etcd) bounds(span record.Span) (key, end []byte) {
	if span == record.One(span.From) {
		return e.space.key(span.From), nil
	}
	return e.space.key(span.From), e.space.key(span.To)
}

// ranges returns a request for each span that op reads.
func (e *etcd) ranges(op *record.Op) []*etcdpb.RequestOp {
	return convert(op.Spans, func(span record.Span) *etcdpb.RequestOp {
		r := &etcdpb.RangeRequest{Revision: int64(op.AsOf), Limit: int64(op.Limit), CountOnly: op.Kind == record.Count}
		if r.Key, r.RangeEnd = e.bounds(span); op.Reverse {
			r.SortOrder = etcdpb.RangeRequest_DESCEND
		}
		return &etcdpb.RequestOp{Request: &etcdpb.RequestOp_RequestRange{RequestRange: r}}
	})
}

func (e *etcd) addRows(op *record.Op, answer *etcdpb.RangeResponse) {
	op.Count += int(answer.GetCount())
	for _, kv := range answer.GetKvs() {
		op.Rows = append(op.Rows, record.Row{Key: e.space.number(kv.Key),
			Version: record.Version{Exists: true, Value: string(kv.Value), At: record.Timestamp(kv.ModRevision)}})
	}
}

// exchange sends a transaction, or a lone request as a call of its own, and fills in op's answer.
func (e *etcd) exchange(ctx context.Context, op *record.Op, txn *etcdpb.TxnRequest) error {
	return e.send(ctx, op, func(ctx context.Context, kv etcdpb.KVClient) error {
		var lone *etcdpb.RequestOp
		if len(txn.Compare) == 0 && len(txn.Success) == 1 {
			lone = txn.Success[0]
		}
		var answer interface{ GetHeader() *etcdpb.ResponseHeader }
		var err error
		switch r := lone.GetRequest().(type) {
		case *etcdpb.RequestOp_RequestRange:
			answer, err = kv.Range(ctx, r.RequestRange)
		case *etcdpb.RequestOp_RequestPut:
			answer, err = kv.Put(ctx, r.RequestPut)
		case *etcdpb.RequestOp_RequestDeleteRange:
			answer, err = kv.DeleteRange(ctx, r.RequestDeleteRange)
		default:
			answer, err = kv.Txn(ctx, txn)
		}
		if err != nil {
			return err
		}
		op.Succeeded, op.At = true, cmp.Or(op.AsOf, record.Timestamp(answer.GetHeader().GetRevision()))
		switch answer := answer.(type) {
		case *etcdpb.RangeResponse:
			e.addRows(op, answer)
		case *etcdpb.TxnResponse:
			op.Succeeded = answer.Succeeded
			for _, part := range answer.Responses {
				e.addRows(op, part.GetResponseRange())
			}
		}
		return nil
	})
}

func (e *etcd) read(ctx context.Context, op *record.Op) error {
	return e.exchange(ctx, op, &etcdpb.TxnRequest{Success: e.ranges(op)})
}

func (e *etcd) compare(c record.Condition) *etcdpb.Compare {
	compare := &etcdpb.Compare{Key: e.space.key(c.Span.From)}
	switch c.Test {
	case record.Exists:
		compare.Target, compare.Result, compare.TargetUnion = etcdpb.Compare_VERSION, etcdpb.Compare_GREATER, &etcdpb.Compare_Version{}
	case record.Absent:
		compare.Target, compare.TargetUnion = etcdpb.Compare_CREATE, &etcdpb.Compare_CreateRevision{}
	case record.ValueIs:
		compare.Target, compare.TargetUnion = etcdpb.Compare_VALUE, &etcdpb.Compare_Value{Value: []byte(c.Value)}
	default: // WrittenAt, since the protocol has no Unchanged
		compare.Target, compare.TargetUnion = etcdpb.Compare_MOD, &etcdpb.Compare_ModRevision{ModRevision: int64(c.At)}
	}
	return compare
}

// branch returns op's reads, and then the writes of one branch.
func (e *etcd) branch(op *record.Op, succeeded bool) []*etcdpb.RequestOp {
	put := func(key []byte, value string) *etcdpb.RequestOp {
		return &etcdpb.RequestOp{Request: &etcdpb.RequestOp_RequestPut{RequestPut: &etcdpb.PutRequest{Key: key, Value: []byte(value)}}}
	}
	writes := convert(op.Branch(succeeded), func(w record.Write) *etcdpb.RequestOp {
		span := e.space.span(w.Span)
		key, end := span.Start, span.End
		switch w.Action {
		case record.Put:
			return put(key, w.Value)
		case record.Delete:
			end = nil
		}
		return &etcdpb.RequestOp{Request: &etcdpb.RequestOp_RequestDeleteRange{RequestDeleteRange: &etcdpb.DeleteRangeRequest{Key: key, RangeEnd: end}}}
	})
	if op.Receipt && len(writes) > 0 {
		writes = append(writes, put(e.space.receipt(op.ID), record.Mark(op.ID, succeeded)))
	}
	return append(e.ranges(op), writes...)
}

func (e *etcd) txn(ctx context.Context, op *record.Op) error {
	err := e.exchange(ctx, op, &etcdpb.TxnRequest{Compare: convert(op.If, e.compare), Success: e.branch(op, true), Failure: e.branch(op, false)})
	if op.ReadAt = op.At; len(op.Branch(op.Succeeded)) > 0 {
		op.ReadAt--
	}
	return err
}
