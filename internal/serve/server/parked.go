package server

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/serve/etcdapi"
)

// An etcd client connects to every node, logs in at each only by its first call there, and dials again at once if it is
// evicted. So when strangers' slots grow scarce, its connection is parked until that call, without gRPC and its buffers.

// awaitCall hands a parked connection to gRPC once it is used.
func (p *port) awaitCall(conn *sortedConn) {
	hangUp := func() { _ = conn.Close() }
	welcome := p.welcome()
	if welcome.Err() != nil { // a client that is greeted takes the connection for a good one, and stops backing off
		hangUp()
		return
	}
	defer context.AfterFunc(p.rpc.ctx, hangUp)()
	defer context.AfterFunc(welcome, hangUp)()
	_ = conn.SetDeadline(time.Time{})
	stop := context.AfterFunc(conn.slot.hope, func() { _ = conn.SetReadDeadline(time.Now()) })
	head, err := etcdapi.AwaitCall(conn)
	if stop(); err != nil || !conn.slot.wake() {
		if conn.slot.hope.Err() != nil {
			etcdapi.TurnAwayIdle(conn)
			time.AfterFunc(p.slots.partingTime, hangUp)
		} else {
			hangUp()
		}
		return
	}
	conn.head = head
	p.rpc.push(conn)
}
