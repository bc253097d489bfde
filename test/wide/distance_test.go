//go:build integration && linux

package wide

import (
	"flag"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

var roundTrip = flag.Duration("round-trip", 0, "the mean round trip to a node, which shows how many a step makes in series")

// distance puts a proxy before each node, since not every kernel can delay its loopback.
type distance struct {
	*rig
	started sync.Map
}

// firstPort is node 0's if there are proxies, which must know the ports beforehand.
const firstPort = 9100

// args starts a node's proxy, and returns the flags that put the node behind it.
func (d *distance) args(front string) []string {
	back := strings.Replace(front, "127.0.0.1", "127.0.0.2", 1)
	if _, again := d.started.LoadOrStore(front, true); !again {
		l, err := net.Listen("tcp", front)
		d.must(err)
		d.Cleanup(func() { l.Close() })
		go func() {
			for caller, err := l.Accept(); err == nil; caller, err = l.Accept() {
				go relay(caller, back)
			}
		}()
	}
	return []string{"--listen", back, "--advertise", front}
}

func relay(caller net.Conn, back string) {
	time.Sleep(2 * *roundTrip) // for the handshakes of TCP and TLS
	callee, err := net.Dial("tcp", back)
	if err != nil {
		caller.Close()
		return
	}
	go copyLate(caller, callee)
	copyLate(callee, caller)
}

// copyLate delays each piece by half a round trip on average. Half of that is random, with a long tail.
func copyLate(to, from net.Conn) {
	type piece struct {
		data []byte
		due  time.Time
	}
	pieces := make(chan piece, 1024)
	go func() {
		defer close(pieces)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			pieces <- piece{slices.Clone(buffer[:n]), time.Now().Add(time.Duration(float64(*roundTrip) * (1 + rand.ExpFloat64()) / 4))}
		}
	}()
	defer to.Close()
	for p := range pieces {
		time.Sleep(time.Until(p.due))
		if _, err := to.Write(p.data); err != nil {
			from.Close()
		}
	}
}
