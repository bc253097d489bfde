package socket

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// Poller drives a node's connections and its loop, on as few threads as keep up with them.
//
// Its workers are all alike. Each takes whatever there is to do: to read a connection, to run the loop's turn,
// or to write a connection. So a lone request is served by the thread that read it, and nothing is handed over.
// Another worker is woken only when what waits would take much longer than waking it.
//
//	Go's own poller ─▶ urgent set ─▶ other nodes' connections
//	                              ─▶ the timer, and the end of the log's sync
//	                              ─▶ clients' set, unless they are left to gather ─▶ clients' connections
//
// The last worker to run out of work waits for the urgent set as any goroutine waits for a socket.
type Poller struct {
	cores                  int
	urgent, clients, timer int
	file                   *os.File // the urgent set
	raw                    syscall.RawConn
	opened                 time.Time
	// recruits has a token for each idle worker that is to wake.
	recruits chan struct{}
	workers  sync.WaitGroup

	mu     sync.Mutex // never held during a read, a write or a turn
	closed bool
	conns  map[int32]*polled
	// A connection with more to do than one go allows joins the urgent queue, so that the clients' queues run dry.
	urgentReads, urgentWrites, clientReads, clientWrites queue
	loop                                                 role
	beat                                                 beat
	// active and idle count workers, and yielding the active ones that wait for a processor. watched says that a worker waits for events.
	active, idle, yielding int
	watched                bool
	// alarm is when the timer rings.
	alarm time.Duration
}

const (
	edgeTriggered = 1 << 31 // EPOLLET, as an unsigned bit
	// spareWorkers can watch the sockets, and stand in for one whose turn has hung, while every core has its own.
	spareWorkers = 2
	// worthAWorker is how much work may wait for each worker that is awake.
	worthAWorker = 150 * time.Microsecond
	// timerSlack is how late the timer may ring. Setting it is dear in a virtual machine.
	timerSlack = 50 * time.Microsecond
)

// NewPoller returns a poller that uses up to so many cores.
func NewPoller(cores int) (*Poller, error) {
	p := &Poller{cores: cores, opened: time.Now(), recruits: make(chan struct{}, cores+spareWorkers), conns: map[int32]*polled{}}
	p.loop.deadline, p.loop.ended, p.alarm = sched.Forever, sync.NewCond(&p.mu), sched.Forever
	p.loop.joined = sync.NewCond(&p.mu)
	if err := p.open(); err != nil {
		p.closeFiles()
		return nil, fmt.Errorf("making a poller for sockets: %w", err)
	}
	p.active = cores + spareWorkers
	for range cores + spareWorkers {
		p.workers.Go(newWorker(p).run)
	}
	return p, nil
}

func (p *Poller) open() (err error) {
	var errs [3]error
	p.urgent, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.clients, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	err = errors.Join(errors.Join(errs[:]...), unix.SetNonblock(p.urgent, true),
		control(p.urgent, unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|edgeTriggered),
		control(p.urgent, unix.EPOLL_CTL_ADD, p.clients, unix.EPOLLIN))
	if p.file = os.NewFile(uintptr(p.urgent), "poller"); err == nil {
		err = p.file.SetReadDeadline(time.Time{}) // which fails unless Go's poller has taken the file
	}
	if err == nil {
		p.raw, err = p.file.SyscallConn()
	}
	return err
}

func control(set, op, fd int, events uint32) error {
	return unix.EpollCtl(set, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// Close closes the connections that are left, and stops the workers. The loop must have ended.
func (p *Poller) Close() {
	p.mu.Lock()
	p.closed = true
	conns := p.conns
	p.conns = nil
	close(p.recruits)
	p.mu.Unlock()
	for _, c := range conns {
		c.Close(net.ErrClosed)
	}
	_ = p.file.SetReadDeadline(p.opened)
	p.workers.Wait()
	p.closeFiles()
}

func (p *Poller) closeFiles() {
	_ = errors.Join(p.file.Close(), unix.Close(p.clients), unix.Close(p.timer))
}

func (p *Poller) now() time.Duration { return time.Since(p.opened) }

// workWaiting returns how long the waiting work is likely to take. It is 0 only if there is none.
func (p *Poller) workWaiting() time.Duration {
	return p.urgentReads.work() + p.urgentWrites.work() + p.clientReads.work() + p.clientWrites.work() + p.loopWork()
}

// join queues a chore.
func (p *Poller) join(q *queue, c chore) {
	p.mu.Lock()
	defer p.mu.Unlock()
	q.push(c)
	p.staff()
}

// staff wakes a worker if there is work and nobody to do it, or too much for those who are awake.
func (p *Poller) staff() {
	awake := p.active
	if p.loop.stuck {
		awake -= 1 + p.loop.helpers
	}
	work := p.workWaiting()
	if awake == 0 && (work > 0 || !p.watched) || awake < p.cores && work > worthAWorker*time.Duration(awake) {
		if p.idle > 0 && !p.closed {
			p.idle, p.active = p.idle-1, p.active+1
			p.recruits <- struct{}{}
		}
	}
}

// setAlarm makes the timer ring when time next brings work. Whoever leaves no worker to watch the clock calls it.
func (p *Poller) setAlarm() {
	due := min(p.loop.next(), p.beat.next())
	now := p.now()
	if p.closed || p.alarm > now && p.alarm >= due-timerSlack && p.alarm-timerSlack <= due {
		return
	}
	var setting unix.ItimerSpec
	if p.alarm = due; due != sched.Forever {
		setting.Value = unix.NsecToTimespec(int64(max(due-now, 1)))
	}
	_ = unix.TimerfdSettime(p.timer, 0, &setting, nil) // it fails only for a bad argument
}
