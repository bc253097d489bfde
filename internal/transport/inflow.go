package transport

import (
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxOffers bounds the offers that one connection has waiting or granted.
const maxOffers = 1024

// arrival is where a message that comes in chunks is put together. Exactly one of its functions is called.
type arrival struct {
	buf []byte // as long as the message
	// complete is told how long the message spent with its sender. It may block if the message was offered.
	complete func(waited time.Duration) error
	abandon  func()
}

// inflow is the receiving end of a connection's transfers.
type inflow struct {
	// current is the transfer to which chunks belong, or nil. Its arrival is nil if it is being passed over.
	current *pb.Transfer
	arrival *arrival
	offered bool
	filled  int
	// owed is the bytes of the chunks since the last credit, and stamp is the first one's.
	owed  int
	stamp uint64

	// granted has the offers that have not begun, with nil for those that wait. The connection's lock guards it.
	granted map[uint64]*arrival
	// awaited counts the arrivals, each of which holds memory until its sender has done its part.
	awaited atomic.Int64
	// arriving is the id of current, or 0.
	arriving atomic.Uint64
}

// consider answers an offer once there is room for it, or none will come.
func (c *conn) consider(t *pb.Transfer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, repeated := c.in.granted[t.Id]; repeated || len(c.in.granted) >= maxOffers || t.Size <= maxUnasked {
		return breach("an offer of %d bytes, beside %d others", t.Size, len(c.in.granted))
	}
	if c.in.granted == nil {
		c.in.granted = map[uint64]*arrival{}
	}
	c.in.granted[t.Id] = nil
	go func() {
		a, verdict := c.end.expect(c.ctx, t, true), kindDone
		c.mu.Lock()
		if delete(c.in.granted, t.Id); a != nil && c.dead {
			a.abandon()
		} else if a != nil {
			c.in.granted[t.Id], verdict = a, kindGrant
			c.in.awaited.Add(1)
		}
		c.mu.Unlock()
		c.signal(verdict, t.Id)
	}()
	return nil
}

// claim takes the room that an offer was granted, or returns nil.
func (c *conn) claim(id uint64) *arrival {
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.in.granted[id]
	if a != nil {
		delete(c.in.granted, id)
	}
	return a
}

func (c *conn) begin(t *pb.Transfer) error {
	in := &c.in
	if in.current != nil || t.Size == 0 {
		return breach("a transfer of %d bytes begins out of turn", t.Size)
	}
	in.current, in.arrival, in.filled = t, c.claim(t.Id), 0
	in.arriving.Store(t.Id)
	if in.offered = in.arrival != nil; in.offered {
		if len(in.arrival.buf) != int(t.Size) {
			return breach("a transfer is not the size that was offered")
		}
	} else if in.arrival = c.end.expect(c.ctx, t, false); in.arrival != nil {
		in.awaited.Add(1)
	}
	return nil
}

func (c *conn) takeChunk(body []byte) error {
	in := &c.in
	if len(body) <= stampBytes || in.filled+len(body)-stampBytes > int(in.current.GetSize()) {
		return breach("a chunk that belongs to no transfer")
	}
	stamp, data := binary.BigEndian.Uint64(body), body[stampBytes:]
	if c.chunksIn.Add(1); in.owed == 0 {
		in.stamp = stamp
	}
	t, a := in.current, in.arrival
	if a != nil {
		copy(a.buf[in.filled:], data)
	}
	if in.owed, in.filled = in.owed+len(data), in.filled+len(data); in.filled < int(t.Size) {
		return nil
	}
	in.arriving.Store(0)
	if in.current, in.arrival = nil, nil; a == nil {
		return nil
	}
	in.awaited.Add(-1)
	waited := time.Duration(int64(stamp) - t.Queued)
	if !in.offered {
		return a.complete(waited)
	}
	go func() {
		if err := a.complete(waited); err != nil {
			c.close(err)
		}
		c.signal(kindDone, t.Id)
	}()
	return nil
}

// sendCredit answers the chunks of one read.
func (c *conn) sendCredit() {
	if c.in.owed == 0 {
		return
	}
	buf := Buffers.Get(0)
	*buf = binary.BigEndian.AppendUint64(appendHeader(*buf, kindCredit, creditBytes), c.in.stamp)
	*buf = binary.BigEndian.AppendUint32(*buf, uint32(c.in.owed))
	c.in.owed = 0
	c.mu.Lock()
	c.push(frame{kind: kindCredit, encoded: buf, size: len(*buf)})
	c.mu.Unlock()
	c.flush()
}

func (c *conn) withdraw(id uint64) {
	a := c.claim(id)
	if in := &c.in; a == nil && in.current != nil && in.current.Id == id {
		a, in.current, in.arrival = in.arrival, nil, nil
		in.arriving.Store(0)
	}
	if a != nil {
		c.in.awaited.Add(-1)
		a.abandon()
	}
}

// abandonArrivals needs mu.
func (c *conn) abandonArrivals() {
	for _, a := range c.in.granted {
		if a != nil {
			a.abandon()
		}
	}
	if c.in.arrival != nil {
		c.in.arrival.abandon()
	}
	c.in.granted, c.in.arrival = nil, nil
}
