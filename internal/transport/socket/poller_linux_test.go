package socket

import (
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestBacklogShowsClientsThatAreLeftUnread(t *testing.T) {
	const clients, each = 20, 2 * time.Millisecond
	p := newPoller(t, 1)
	var most, last atomic.Int64
	runLoop(t, p, func(time.Duration) time.Duration {
		last.Store(int64(p.Backlog()))
		most.Store(max(most.Load(), last.Load()))
		return time.Millisecond
	})
	var read sync.WaitGroup
	var sends []func()
	for range clients {
		_, far := connect(t, Options{Poller: p}, func(*mirror, []byte) {
			time.Sleep(each) // as if the request were dear
			p.Wake()
			read.Done()
		})
		sends = append(sends, func() { _, _ = far.Write([]byte("x")) })
	}
	eventually(t, "a backlog", func() bool {
		read.Add(clients)
		for _, send := range sends {
			send()
		}
		read.Wait()
		return time.Duration(most.Load()) > clients*each/2
	})
	eventually(t, "the end of the backlog", func() bool { return last.Load() == 0 })
}

// gathering runs a loop that answers after a moment, as one does that waits for an echo. It counts the turns with a beat.
func gathering(t *testing.T) (p *Poller, heard func(*mirror, []byte), beats *atomic.Int64) {
	p, beats = newPoller(t, 2), new(atomic.Int64)
	runLoop(t, p, func(time.Duration) time.Duration {
		if beat := p.Beat(); beat%sched.BeatEvery != 0 {
			t.Errorf("a beat at %v", beat)
		} else if beat != 0 {
			beats.Add(1)
		}
		return sched.Forever
	})
	return p, func(m *mirror, data []byte) {
		m.add(data)
		time.AfterFunc(200*time.Microsecond, m.conn.Flush)
	}, beats
}

func TestIndependentRequestsBringABeatThatEndsWithThem(t *testing.T) {
	p, heard, beats := gathering(t)
	var fars []*net.TCPConn
	for range 16 {
		_, far := connect(t, Options{Poller: p}, heard)
		fars = append(fars, far)
	}
	sent := 0
	for end := time.Now().Add(3 * patience); beats.Load() < 100; sent++ {
		if time.Now().After(end) {
			t.Fatal("no beat began")
		}
		_, _ = fars[sent%len(fars)].Write([]byte("x"))
		_ = unix.Nanosleep(&unix.Timespec{Nsec: 50_000}, nil) // Go's timers are too coarse
	}
	for i, far := range fars {
		if _, err := io.ReadFull(far, make([]byte, (sent-i+len(fars)-1)/len(fars))); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "the end of the beat", func() bool {
		before := beats.Load()
		time.Sleep(20 * sched.BeatEvery)
		return beats.Load() == before
	})
	if err := roundTrip(fars[0], noise(10)); err != nil {
		t.Error(err)
	}
}

func TestLoneCallerIsNeverHeld(t *testing.T) {
	p, heard, _ := gathering(t)
	_, far := connect(t, Options{Poller: p}, func(m *mirror, data []byte) {
		p.mu.Lock()
		defer p.mu.Unlock()
		if heard(m, data); p.beat.holding {
			t.Error("the clients are being held")
		}
	})
	for end := time.Now().Add(5 * sampleEvery * beatEvery); time.Now().Before(end); {
		if err := roundTrip(far, noise(10)); err != nil {
			t.Fatal(err)
		}
	}
}

// Whichever way an answer leaves, and however late its sender is then scheduled, the caller's next request overlaps nothing.
func TestLoneCallerIsNotHeldWhenItsAnswersPassTheQueue(t *testing.T) {
	p, _, _ := gathering(t)
	_, far := connect(t, Options{Poller: p}, func(m *mirror, data []byte) {
		p.mu.Lock()
		held := p.beat.holding
		p.mu.Unlock()
		if held {
			t.Error("the clients are being held")
		}
		m.add(data)
		m.conn.FlushNow()
	})
	for end := time.Now().Add(5 * sampleEvery * beatEvery); time.Now().Before(end) && !t.Failed(); {
		if err := roundTrip(far, noise(10)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAConnectionIsBehindOnlyWhileItsBytesWaitForThePoller(t *testing.T) {
	free := make(chan struct{})
	m, far := connect(t, Options{Poller: newPoller(t, 1), Urgent: true}, func(*mirror, []byte) {
		select {
		case <-free:
		case <-t.Context().Done():
		}
	})
	caughtUp := func() bool { return !m.conn.Behind() }
	eventually(t, "an idle connection", caughtUp)
	if _, err := far.Write([]byte("x")); err != nil {
		t.Fatal(err)
	}
	eventually(t, "falling behind", m.conn.Behind)
	close(free)
	eventually(t, "catching up", caughtUp)

	// Output that the other end does not take is that end's doing.
	m.add(make([]byte, 32<<20))
	m.conn.Flush()
	c := m.conn.(*polled)
	eventually(t, "a full socket", func() bool { return c.blocked.Load() && caughtUp() && caughtUp() })
}

// The loop always has more to do, and each connection is too dear to share a batch.
func TestLongTurnsDoNotKeepNodesWaitingInLine(t *testing.T) {
	const nodes = 16
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // or a spare worker would read during the turns
	p := newPoller(t, 1)
	var sends []func()
	var turns, heard atomic.Int64
	for range nodes {
		_, far := connect(t, Options{Poller: p, Urgent: true}, func(*mirror, []byte) {
			spin(2 * serveFor)
			heard.Add(1)
		})
		sends = append(sends, func() { _, _ = far.Write([]byte("x")) })
	}
	// Whenever all have been heard, a turn sends again. prompt counts the lots in a row that took only a few turns.
	var sent, sentIn int64
	var prompt atomic.Int64
	runLoop(t, p, func(time.Duration) time.Duration {
		if turn := turns.Add(1); heard.Load() == sent {
			if prompt.Add(1); turn-sentIn > nodes/4 {
				prompt.Store(0)
			}
			for _, send := range sends {
				send()
			}
			sent, sentIn = sent+nodes, turn
		}
		spin(4 * longTurn)
		return 0
	})
	eventually(t, "hearing every node promptly", func() bool { return prompt.Load() >= 8 })
}

func spin(d time.Duration) {
	for began := time.Now(); time.Since(began) < d; {
		continue
	}
}

// The counter is never read, so each raising must count by itself.
func TestEveryRaisingOfAnEventIsFollowedByATurn(t *testing.T) {
	p, turned := newPoller(t, 2), make(chan struct{}, 1)
	event, err := unix.Eventfd(0, unix.EFD_NONBLOCK)
	if err != nil || !p.WakeOn(event) {
		t.Fatalf("the event is not watched: %v", err)
	}
	defer unix.Close(event)
	runLoop(t, p, func(time.Duration) time.Duration {
		notify(turned)
		return sched.Forever
	})
	for range 100 {
		await(t, "a turn", turned)
		if _, err := unix.Write(event, []byte{1, 0, 0, 0, 0, 0, 0, 0}); err != nil {
			t.Fatal(err)
		}
	}
}
