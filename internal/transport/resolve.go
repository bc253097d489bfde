package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"time"
)

const resolveTimeout = 3 * time.Second

var errHungUp = errors.New("the connection led to a node that cannot help")

// Resolve returns the IPv4 and the IPv6 addresses that a host:port stands for, each list in order.
// Both are empty if the name cannot be looked up now. Dialling it then gives the reason.
func (p *Pool) Resolve(ctx context.Context, address string) (families [2][]string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return families
	}
	if host == "" { // which is dialled as this machine
		host = "localhost"
	}
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	slices.SortFunc(ips, netip.Addr.Compare)
	for _, ip := range slices.Compact(ips) {
		family := 0
		if ip = ip.Unmap(); ip.Is6() {
			family = 1
		}
		families[family] = append(families[family], net.JoinHostPort(ip.String(), port))
	}
	return families
}

// HangUp closes the connection for requests to an address, unless it is in use. A load balancer there may give the next one to another node.
func (p *Pool) HangUp(address string) {
	v, _ := p.peers.Load(address)
	if peer, found := v.(*peer); found {
		peer.mu.Lock()
		defer peer.mu.Unlock()
		if peer.up && len(peer.calls) == 0 {
			peer.conn.close(errHungUp)
		}
	}
}
