package transport

import (
	"encoding/binary"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A message that is too long for a frame is a transfer. It goes in chunks, between the other frames, and only
// as many are in flight as the window allows. Transfers take their turns in order, each whole.
//
// A request or packet that is over maxUnasked is offered first, and takes its turn once the receiver has room:
//
//	sender                      receiver
//	offer               ->      waits at a gate
//	                    <-      grant (or done, to refuse)
//	begin, chunks       ->
//	                    <-      credit, for each read
//	                    <-      done, once it has dealt with the message
//
// Whoever is inside a gate waits only for its sender's bytes and for the receiver's own work, and never for
// another offer, so the gates of several nodes cannot wait for each other.

const (
	chunkBytes = 32 << 10
	// maxUnasked is the largest request or packet that is sent without an offer.
	maxUnasked = 2 << 20
)

// transfer is a message on its way out.
type transfer struct {
	*pb.Transfer
	body    pieces // what has yet to be encoded
	left    int    // the bytes that have yet to be queued as chunks
	offered bool
	// Transfers with the same order, unless it is 0, go one after another.
	order uint64
	// expires, unless it is 0, is when nobody wants the message any more.
	expires time.Duration
	// upload, if set, says that in its place.
	upload *upload
	// recycle, if set, is called once body has been copied.
	recycle func()
}

// wanted is asked before each chunk.
func (t *transfer) wanted() bool {
	if t.upload != nil {
		return t.upload.proceed(time.Duration(t.Queued), t.left)
	}
	return t.expires == 0 || now() <= t.expires
}

// transferOf encodes a message whose size is known.
func transferOf(m message, size int) *transfer {
	if size < minBuffer {
		return &transfer{Transfer: new(pb.Transfer), body: pieces{appendMessage(nil, m, size)}}
	}
	buf := Buffers.Get(size)
	return &transfer{Transfer: new(pb.Transfer), body: pieces{appendMessage((*buf)[:0], m, size)}, recycle: func() { Buffers.Put(buf) }}
}

// outflow is a connection's transfers. The connection's lock guards it.
type outflow struct {
	ready  []*transfer // the first may have begun
	offers map[uint64]offer
	// behind has an entry for each order that has a transfer under way, with those that wait for it.
	behind map[uint64][]*transfer
	window congestionWindow
}

type offer struct {
	*transfer
	granted bool
}

// sendChunked queues a transfer. It needs mu.
func (c *conn) sendChunked(t *transfer) {
	if c.dead {
		return
	}
	t.left = t.body.size()
	t.Size, t.Queued = uint32(t.left), int64(now())
	c.addBacklog(int64(t.left))
	if c.holdsOrder(t.order) {
		c.out.behind[t.order] = append(c.out.behind[t.order], t)
		return
	}
	c.holdOrder(t.order)
	c.launch(t)
}

func (c *conn) holdsOrder(order uint64) bool {
	_, held := c.out.behind[order]
	return held
}

// holdOrder makes the transfers of an order wait until passOrder.
func (c *conn) holdOrder(order uint64) {
	if c.out.behind == nil {
		c.out.behind = map[uint64][]*transfer{}
	}
	if order != 0 {
		c.out.behind[order] = nil
	}
}

// passOrder launches the next transfer of an order.
func (c *conn) passOrder(order uint64) {
	waiting := c.out.behind[order]
	if len(waiting) == 0 {
		delete(c.out.behind, order)
		return
	}
	c.launch(waiting[0])
	waiting[0], c.out.behind[order] = nil, waiting[1:]
}

func (c *conn) launch(t *transfer) {
	if !t.offered {
		c.out.ready = append(c.out.ready, t)
		return
	}
	if c.out.offers == nil {
		c.out.offers = map[uint64]offer{}
	}
	c.out.offers[t.Id] = offer{transfer: t}
	c.push(frame{kind: kindOffer, body: t.Transfer, size: t.SizeVT()})
}

// takeVerdict takes a grant, or the word that the receiver is done with an offer.
func (c *conn) takeVerdict(id uint64, granted bool) {
	defer c.flush()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch o, ok := c.out.offers[id]; {
	case !ok && !granted && c.answers != nil && len(c.out.ready) > 0 && c.out.ready[0].Id == id:
		c.out.ready[0].expires = time.Nanosecond // the caller no longer waits for this answer
	case !ok, granted && o.granted:
	case granted:
		c.out.offers[id] = offer{o.transfer, true}
		c.out.ready = append(c.out.ready, o.transfer)
	default:
		if delete(c.out.offers, id); !o.granted {
			c.addBacklog(-int64(o.left))
		}
		c.passOrder(o.order)
	}
}

func (c *conn) takeCredit(stamp time.Duration, bytes int) error {
	c.mu.Lock()
	ok, waiting := c.out.window.credit(now()-stamp, bytes), len(c.out.ready) > 0
	c.mu.Unlock()
	if !ok {
		return breach("credit for bytes that were not sent")
	}
	if waiting {
		c.flush()
	}
	return nil
}

// queueChunks queues as many as one write and the window allow. It needs mu.
func (c *conn) queueChunks() {
	for room := outputBytes; room > 0 && len(c.out.ready) > 0; {
		t := c.out.ready[0]
		begun := t.left < int(t.Size)
		if !t.wanted() {
			if begun || t.offered {
				id := &pb.Transfer{Id: t.Id}
				c.push(frame{kind: kindWithdraw, body: id, size: id.SizeVT()})
			}
			delete(c.out.offers, t.Id)
			c.addBacklog(-int64(t.left))
		} else {
			size := min(t.left, chunkBytes)
			if !c.out.window.take(size) {
				return
			}
			if !begun {
				c.push(frame{kind: kindBegin, body: t.Transfer, size: t.SizeVT()})
			}
			c.push(frame{transfer: t, size: size})
			if room, t.left = room-size, t.left-size; t.left > 0 {
				continue
			}
		}
		if c.out.ready[0], c.out.ready = nil, c.out.ready[1:]; !t.offered {
			c.passOrder(t.order)
		}
	}
}

// appendChunk encodes the next size bytes of a transfer.
func (c *conn) appendChunk(buf []byte, t *transfer, size int) []byte {
	buf = binary.BigEndian.AppendUint64(appendHeader(buf, kindChunk, stampBytes+size), uint64(now()))
	c.chunksOut.Add(1)
	c.addBacklog(-int64(size))
	for len(t.body) > 0 && len(t.body[0]) <= size {
		buf, size = append(buf, t.body[0]...), size-len(t.body[0])
		t.body[0], t.body = nil, t.body[1:]
	}
	if len(t.body) > 0 {
		buf, t.body[0] = append(buf, t.body[0][:size]...), t.body[0][size:]
	} else if t.recycle != nil {
		t.recycle()
	}
	return buf
}
