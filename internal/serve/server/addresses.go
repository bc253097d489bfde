package server

import "net"

// acceptsAt returns the addresses of this machine at which a listener accepts connections.
func acceptsAt(listener *net.TCPListener) []string {
	at := listener.Addr().(*net.TCPAddr)
	if !at.IP.IsUnspecified() {
		return []string{at.String()}
	}
	return append([]string{at.String()}, machineAddresses(listener)...)
}

// machineAddresses returns all this machine's addresses, with a listener's port.
func machineAddresses(listener *net.TCPListener) []string {
	port := listener.Addr().(*net.TCPAddr).Port
	all := []string{(&net.TCPAddr{IP: net.IPv6loopback, Port: port}).String()} // localhost names it even where IPv6 is off
	interfaces, _ := net.InterfaceAddrs()                                      // without them, `ebb init` asks for the address that the node advertises
	for _, a := range interfaces {
		if network, ok := a.(*net.IPNet); ok && !network.IP.Equal(net.IPv6loopback) {
			all = append(all, (&net.TCPAddr{IP: network.IP, Port: port}).String())
		}
	}
	return all
}
