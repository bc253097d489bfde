//go:build integration && long

package limits

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// packetQueues is a network in which all of a node's packets, both ways, pass through one long queue that serves so many a second.
// Clouds and tunnels limit machines in that way. The kernel sends those packets to a tun device, and this hands it back when it is due.
//
// Node i has the address hostOf(i), and only the first few have a queue. Whoever binds no address is a client.
type packetQueues struct {
	tun   *os.File
	mu    sync.Mutex
	nodes []packetQueue
	flows map[flowID]*flow
}

type packetQueue struct {
	waiting chan queuedPacket
	// rate is in packets a second, and drained is when the last that waits will have left.
	rate    float64
	drained time.Time
	counts  packetCounts
}

type queuedPacket struct {
	data []byte
	due  time.Time
	next *packetQueue // the receiver's, while it waits in the sender's
}

// longestQueue is the wait past which packets are dropped.
const longestQueue = 15 * time.Second

type packetKind int

const (
	synPacket packetKind = iota
	resetPacket
	handshakePacket
	resentPacket
	ackPacket
	dataPacket
	packetKinds
)

const packetKindNames = "SYN, RST or FIN, handshake, resent, bare ACK, data"

// packetCounts are of the packets that were offered to a queue, by who is at the other end.
type packetCounts struct{ clients, nodes [packetKinds]int }

func (c packetCounts) total() (n int) {
	for kind := range packetKinds {
		n += c.clients[kind] + c.nodes[kind]
	}
	return n
}

// flow is one direction of a connection, whose flowID is its addresses and ports.
type (
	flowID [12]byte
	flow   struct {
		// end is the sequence number after the last byte sent, and writes counts the pushes.
		end    uint32
		writes int
	}
)

func hostOf(i int) string { return fmt.Sprintf("10.9.1.%d", i+1) }

// newPacketQueues takes over the network namespace, which must be the test's own.
func newPacketQueues(t *testing.T, nodes int) *packetQueues {
	r := &rig{TB: t}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	r.must(err)
	device, err := unix.NewIfreq("queues")
	r.must(err)
	device.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	r.must(unix.IoctlIfreq(fd, unix.TUNSETIFF, device))
	n := &packetQueues{tun: os.NewFile(uintptr(fd), "tun"), nodes: make([]packetQueue, nodes), flows: map[flowID]*flow{}}
	t.Cleanup(func() { _ = n.tun.Close() })
	// The addresses are local. But what this machine sends meets a rule for the device before the one for local addresses.
	shell(t, `
		ip link set lo up
		ip link set queues up mtu 9000 txqueuelen 30000
		ip address add 10.9.0.1/16 dev lo
		echo 1 >/proc/sys/net/ipv4/conf/queues/accept_local
		ip route add 10.9.0.0/16 dev queues src 10.9.0.1 table 9
		for i in $(seq $0); do
			ip rule add pref 10 iif lo from 10.9.1.$i lookup 9
			ip rule add pref 10 iif lo to 10.9.1.$i lookup 9
		done
		ip rule add pref 20 lookup local
		ip rule delete pref 0`, fmt.Sprint(nodes))
	for i := range n.nodes {
		n.nodes[i] = packetQueue{waiting: make(chan queuedPacket, 1<<17), rate: 1e6}
		go n.drain(t.Context().Done(), n.nodes[i].waiting)
	}
	go n.read()
	return n
}

// cutOff has some hosts reach only each other. Other packets to and from them go to a device that nobody reads.
func cutOff(t *testing.T, hosts []string) {
	shell(t, `
		ip tuntap add void mode tun
		ip link set void up
		{
			for host in $0; do
				echo rule add pref 4 iif lo from $host lookup 8
				echo rule add pref 5 iif lo from $host goto 10
				echo route add throw $host table 8
				echo route add $host dev void src 10.9.0.1 table 7
			done
			echo route add 10.9.0.0/16 dev void table 8
			echo rule add pref 6 iif lo lookup 7
		} | ip -batch -`, strings.Join(hosts, " "))
}

func mendCut(t *testing.T) {
	shell(t, `
		for pref in 4 5 6; do ip rule flush pref $pref; done
		ip route flush table 8
		ip link delete void`)
}

// change calls f for each node's queue.
func (n *packetQueues) change(f func(i int, q *packetQueue)) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i := range n.nodes {
		f(i, &n.nodes[i])
	}
}

func (n *packetQueues) queueOf(ip []byte) *packetQueue {
	if ip[2] != 1 || int(ip[3]) > len(n.nodes) {
		return nil
	}
	return &n.nodes[ip[3]-1]
}

func (n *packetQueues) read() {
	for buf := make([]byte, 1<<16); ; {
		size, err := n.tun.Read(buf)
		if err != nil {
			return
		}
		const plainIPv4 = 0x45
		if buf[0] != plainIPv4 || buf[9] != unix.IPPROTO_TCP {
			continue
		}
		data := slices.Clone(buf[:size])
		from, to := n.queueOf(data[12:16]), n.queueOf(data[16:20])
		if n.count(data, from, to); from == nil {
			from, to = to, nil
		}
		n.pass(data, from, to)
	}
}

func (n *packetQueues) count(data []byte, from, to *packetQueue) {
	n.mu.Lock()
	defer n.mu.Unlock()
	kind := n.kindOf(data)
	for _, q := range []*packetQueue{from, to} {
		if q != nil && data[14] == data[18] {
			q.counts.nodes[kind]++
		} else if q != nil {
			q.counts.clients[kind]++
		}
	}
}

func (n *packetQueues) kindOf(data []byte) packetKind {
	const fin, syn, rst, push = 1, 2, 4, 8
	// Each end writes at most this often for TLS and the greeting.
	const handshakeWrites = 3
	id, tcp := flowID(data[12:24]), data[20:]
	flags, size := tcp[13], len(tcp)-int(tcp[12]>>4)*4
	f, end := n.flows[id], binary.BigEndian.Uint32(tcp[4:])+uint32(size)
	switch {
	case flags&syn != 0:
		n.flows[id] = &flow{end: end}
		return synPacket
	case flags&(fin|rst) != 0:
		return resetPacket
	case size == 0:
		return ackPacket
	case f == nil || int32(end-f.end) <= 0:
		return resentPacket
	}
	if f.end = end; flags&push != 0 {
		f.writes++
	}
	if f.writes <= handshakeWrites {
		return handshakePacket
	}
	return dataPacket
}

// pass puts a packet in a queue, or delivers it if that is nil.
func (n *packetQueues) pass(data []byte, q, next *packetQueue) {
	if q == nil {
		_, _ = n.tun.Write(data) // or it is lost
		return
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	now := time.Now()
	if wait := max(q.drained.Sub(now), 0); wait < longestQueue && len(q.waiting) < cap(q.waiting) {
		q.drained = now.Add(wait + time.Duration(float64(time.Second)/q.rate))
		q.waiting <- queuedPacket{data, now.Add(wait), next}
	}
}

func (n *packetQueues) drain(done <-chan struct{}, waiting <-chan queuedPacket) {
	for {
		select {
		case <-done:
			return
		case p := <-waiting:
			if wait := time.Until(p.due); wait > time.Millisecond {
				time.Sleep(wait)
			}
			n.pass(p.data, p.next, nil)
		}
	}
}
