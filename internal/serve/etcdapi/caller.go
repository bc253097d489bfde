package etcdapi

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// A write waits for a ping if its connection has answered none from the last heardLately. One that is
	// older than pingEvery is followed by another, so the writes of a connection that is in use never wait.
	heardLately = 2 * time.Second
	pingEvery   = 250 * time.Millisecond
)

var errCallerGone = pb.Errorf(pb.Code_UNAVAILABLE, "the caller has not shown that it still waits for the write")

// awaitCaller returns a transaction's route.Origin.Waiting, once its caller has been heard from lately. See conn.go.
func (c *call) awaitCaller(t *pb.Txn) (func() (int64, error), error) {
	if len(t.Then)+len(t.Otherwise) == 0 {
		return nil, nil
	}
	conn := c.loan.conn
	for since := c.router.Date() - heardLately.Microseconds(); conn.heard.Load() < since; {
		select {
		case <-conn.ask(c.router.Date()):
		case <-c.ctx.Done():
			return nil, errCallerGone
		}
	}
	retry := false
	return func() (int64, error) {
		heard, now := conn.heard.Load(), c.router.Date()
		if c.ctx.Err() != nil { // a reset from before that answer shows by now
			return 0, errCallerGone
		}
		if retry || heard < now-pingEvery.Microseconds() {
			conn.ask(now)
		}
		retry = true
		return heard, nil
	}, nil
}
