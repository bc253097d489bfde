package pb

// With returns a copy of the packet that has other messages.
func (p *Packet) With(messages []*RangeMessage) *Packet {
	return &Packet{
		Cluster: p.Cluster, From: p.From, To: p.To, Boot: p.Boot, Clock: p.Clock, Heartbeat: p.Heartbeat, Closed: p.Closed, Messages: messages,
		Turn: p.Turn, Sent: p.Sent, EchoBoot: p.EchoBoot, Echo: p.Echo, Epoch: p.Epoch, Ping: p.Ping,
		KeepersEpoch: p.KeepersEpoch, WallDisagrees: p.WallDisagrees, Round: p.Round,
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
