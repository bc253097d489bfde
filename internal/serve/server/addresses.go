package server

import "net"

// acceptsAt returns the addresses of this machine at which a listener accepts connections.
func acceptsAt(listener *net.TCPListener) []string {
	at := listener.Addr().(*net.TCPAddr)
	all := []string{at.String()}
	if !at.IP.IsUnspecified() {
		return all
	}
	interfaces, _ := net.InterfaceAddrs() // without them, `ebb init` asks for the address that the node advertises
	for _, a := range interfaces {
		if network, ok := a.(*net.IPNet); ok {
			all = append(all, (&net.TCPAddr{IP: network.IP, Port: at.Port}).String())
		}
	}
	return all
}
