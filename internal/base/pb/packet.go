package pb

// With returns a copy of the packet that has other messages.
func (p *Packet) With(messages []*RangeMessage) *Packet {
	return &Packet{
		Cluster: p.Cluster, From: p.From, To: p.To, Boot: p.Boot, Clock: p.Clock, Heartbeat: p.Heartbeat, Closed: p.Closed, Messages: messages,
	}
}
