//go:build clients

package clients

import (
	"bytes"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// relay is a faulty link to a node. It knows no protocol, so every client can use it.
type relay struct {
	address, node string
	// cuts, if set, is asked of each piece of an answer. If it says so, only half of the piece arrives, and the connection closes.
	cuts atomic.Pointer[func(piece []byte) bool]

	mu    sync.Mutex
	links []*link
}

// link is one connection through a relay.
type link struct {
	near, far net.Conn
	// dead says that nothing more gets through, not even a close.
	dead atomic.Bool
	// sent is all that the client has sent, whether or not it got through. The relay's mutex guards it.
	sent []byte
}

func newRelay(t *testing.T, node string) *relay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	r := &relay{address: listener.Addr().String(), node: node}
	t.Cleanup(func() {
		_ = listener.Close()
		r.each((*link).close)
	})
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go r.serve(near)
		}
	}()
	return r
}

func (l *link) close() { _, _ = l.near.Close(), l.far.Close() }

func (r *relay) each(f func(*link)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, l := range r.links {
		f(l)
	}
}

func (r *relay) serve(near net.Conn) {
	far, err := net.Dial("tcp", r.node)
	if err != nil {
		_ = near.Close()
		return
	}
	l := &link{near: near, far: far}
	r.mu.Lock()
	r.links = append(r.links, l)
	r.mu.Unlock()
	go l.copy(far, near, func(piece []byte) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		l.sent = append(l.sent, piece...)
		return false
	})
	l.copy(near, far, func(piece []byte) bool {
		cuts := r.cuts.Load()
		return cuts != nil && (*cuts)(piece)
	})
}

func (l *link) copy(to, from net.Conn, cuts func([]byte) bool) {
	buffer := make([]byte, 64<<10)
	for ended := false; !ended; {
		n, err := from.Read(buffer)
		if ended = err != nil || cuts(buffer[:n]); ended {
			n /= 2
		}
		if !l.dead.Load() {
			_, _ = to.Write(buffer[:n])
		}
	}
	if !l.dead.Load() {
		l.close()
	}
}

// forget drops whatever is sent from now on over the connections that are open, as a firewall does that has lost its state.
func (r *relay) forget() { r.each(func(l *link) { l.dead.Store(true) }) }

// cutOnce cuts the first piece of an answer that it is told to, and returns whether it has yet.
func (r *relay) cutOnce(due func(piece []byte) bool) (done *atomic.Bool) {
	done = new(atomic.Bool)
	r.cuts.Store(new(func(piece []byte) bool { return !done.Load() && due(piece) && !done.Swap(true) }))
	return done
}

// repeat delivers all that has ever been sent once more, including what was dropped. It returns once the node has fallen silent.
func (r *relay) repeat(t *testing.T) {
	var repeating sync.WaitGroup
	r.each(func(l *link) {
		sent := bytes.Clone(l.sent)
		repeating.Go(func() {
			far, err := net.Dial("tcp", r.node)
			if err != nil {
				t.Error(err)
				return
			}
			defer far.Close()
			for _, err = far.Write(sent); err == nil; _, err = io.CopyN(io.Discard, far, 1) {
				_ = far.SetReadDeadline(time.Now().Add(time.Second))
			}
		})
	})
	repeating.Wait()
}
