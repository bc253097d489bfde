package pb

import (
	"cmp"
	"slices"
)

// With returns a copy of the packet that has other messages.
func (p *Packet) With(messages []*RangeMessage) *Packet {
	return &Packet{
		Cluster: p.Cluster, From: p.From, To: p.To, Boot: p.Boot, Clock: p.Clock, Heartbeat: p.Heartbeat, Closed: p.Closed, Messages: messages,
		Turn: p.Turn, Sent: p.Sent, EchoBoot: p.EchoBoot, Echo: p.Echo, Epoch: p.Epoch, Ping: p.Ping,
		KeepersEpoch: p.KeepersEpoch, WallDisagrees: p.WallDisagrees, Round: p.Round, Token: p.Token,
	}
}

// NewPacket returns an empty packet that has room for a few messages, in one allocation.
func NewPacket() *Packet {
	box := new(struct {
		packet Packet
		room   [4]*RangeMessage
	})
	box.packet.Messages = box.room[:0]
	return &box.packet
}

// DecodePacket is UnmarshalVT, but with one allocation for all the messages and their lists of entries. Each entry has its own, since logs keep them.
func DecodePacket(data []byte) (*Packet, error) {
	const messagesTag = 8<<3 | bytesType
	p, f, before := NewPacket(), fields{rest: data}, 0
	for f.next() && f.tag != messagesTag {
		before = len(data) - len(f.rest)
	}
	if f.odd || f.tag != messagesTag {
		return p, p.UnmarshalVT(data)
	}
	room := make([]struct {
		message RangeMessage
		entries [1]*LogEntry
	}, f.run())
	err := p.UnmarshalVT(data[:before])
	p.Messages = slices.Grow(p.Messages, len(room))
	for i := 0; i < len(room) && err == nil && (i == 0 || f.next()); i++ {
		m := &room[i].message
		m.Entries, p.Messages = room[i].entries[:0], append(p.Messages, m)
		if err = m.UnmarshalVT(f.bytes); len(m.Entries) == 0 {
			m.Entries = nil
		}
	}
	return p, cmp.Or(err, p.UnmarshalVT(f.rest))
}
