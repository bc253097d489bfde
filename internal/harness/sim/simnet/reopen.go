package simnet

// Reopen undoes Close, for a process that is brought back from a snapshot. Nobody else may be at its address.
func (e *Endpoint) Reopen() {
	e.closed = false
	e.network.endpoints[e.address] = e
}
