package simnet

// Sharing is how two processes share an address, as in an IP conflict or while a name leads to both.
type Sharing struct {
	// Reaches says whether what an address sends there now reaches the twin, in place of the other.
	Reaches func(from string) bool
	// Apart loses the packets that either sends to an address which reaches the other.
	Apart bool
}

type twin struct {
	*Endpoint
	*Sharing
}

// Share makes the process a twin: it keeps its address, at which another may be attached.
func (e *Endpoint) Share(s *Sharing) {
	delete(e.network.endpoints, e.address)
	e.network.twins[e.address] = twin{e, s}
}

// Unshare gives a twin its address back. Nobody else may be there.
func (e *Endpoint) Unshare() {
	delete(e.network.twins, e.address)
	e.network.endpoints[e.address] = e
}

// reached returns who gets what one address sends to another, or nil.
func (n *Network) reached(from, to string) *Endpoint {
	if t, ok := n.twins[to]; ok && t.Reaches(from) {
		return t.Endpoint
	}
	return n.endpoints[to]
}

func (e *Endpoint) apartFrom(address string) bool {
	t, ok := e.network.twins[e.address]
	return ok && t.Apart && e.network.reached(address, e.address) != e
}
