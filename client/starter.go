package client

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Starter makes a client's commonest calls without a goroutine for each. Like [Over], it is for Ebb's own use.
//
// Its methods never block. Each reports whether it has started the call, and leaves the unusual and the invalid
// to the client's own. It then calls done once, perhaps inline, and done must not block.
type Starter struct{ Client *Client }

func spawn(task func()) bool {
	go task()
	return true
}

func (s Starter) start(ctx context.Context, req *pb.Request, timeout time.Duration, done func(*pb.Response, error)) (abandon func()) {
	return route.Starter{Router: s.Client.router, Life: ctx, Spawn: spawn}.Start(req, s.Client.rt.Mono()+timeout, done)
}

// Get is GetMany of one key's current version.
func (s Starter) Get(ctx context.Context, key []byte, timeout time.Duration, done func(_ Version, readAt Timestamp, _ error)) bool {
	m := &struct {
		req pb.Request
		op  pb.Request_Get
		get pb.Get
		key [1][]byte
	}{key: [1][]byte{key}}
	m.req.Op, m.op.Get, m.get.Keys = &m.op, &m.get, m.key[:]
	if keys.CheckRead(m.get.Keys, 0) != nil {
		return false
	}
	s.start(ctx, &m.req, timeout, func(resp *pb.Response, err error) {
		if result, err := route.GetResultOf(resp, err, 1); err != nil {
			done(Version{}, 0, failure(ctx, err))
		} else {
			done(versionOf(result.Versions[0]), Timestamp(result.At), nil)
		}
	})
	return true
}

// Txn is the client's, for a transaction that writes, and reads no spans.
func (s Starter) Txn(ctx context.Context, t Txn, timeout time.Duration, done func(TxnResult, error)) bool {
	c := s.Client
	if t.Force || c.force || t.ForgetFailure || len(t.Then) == 0 || len(t.Reads) > 0 { // some of these must first ask for the cluster's version
		return false
	}
	wire, err := t.prepare(ctx, c)
	if err != nil || checkTxn(wire) != nil {
		return false
	}
	var abandon atomic.Value
	stop := context.AfterFunc(ctx, func() {
		if f, _ := abandon.Load().(func()); f != nil {
			f()
		}
	})
	abandon.Store(s.start(ctx, &pb.Request{Op: &pb.Request_Txn{Txn: wire}}, timeout, func(resp *pb.Response, err error) {
		stop()
		if result, err := route.TxnResultOf(resp, err); err != nil {
			done(TxnResult{}, failure(ctx, err))
		} else {
			done(t.conclude(ctx, c, result))
		}
	}))
	return true
}

// Leader returns the address of the node that was last known to lead the range of a key, or "".
func (s Starter) Leader(key []byte) string {
	return s.Client.router.Directory().Address(s.Client.router.LeaderOf(key))
}

// Range returns the keys of that range, or nil if they are not known.
func (s Starter) Range(key []byte) *pb.Span { return s.Client.router.Directory().Bounds(key) }
