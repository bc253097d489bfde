package devcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// LifelineFlag is the flag of `ebb node` that makes it stop, without draining, when its standard input ends.
const LifelineFlag = "stop-with-stdin"

// ThinSlicesVariable in a node's environment has it plan the little damage of a test as it would millions of writes.
// That only costs time, so it is for tests alone. See journal/slices-of-time.md.
const ThinSlicesVariable = "EBB_TEST_THIN_SLICES"

// ReadDelayVariable in a node's environment is a duration that is added to each read of its tables. It is for benchmarks.
const ReadDelayVariable = "EBB_TEST_READ_DELAY"

// WriteRateVariable in a node's environment is the bytes a second that its disk writes. It is for benchmarks.
const WriteRateVariable = "EBB_TEST_WRITE_RATE"

// SmallChunksVariable in a node's environment has it store its index of changes in chunks of about 200 changes, as a range does that
// takes three writes a second. It is for benchmarks that write a day's history in minutes.
const SmallChunksVariable = "EBB_TEST_SMALL_CHUNKS"

// stopTimeout is how long a node gets to stop before it is killed.
const stopTimeout = 30 * time.Second

// process is one run of a node.
type process struct {
	address  string // it names the node, whose index is not its id
	cmd      *exec.Cmd
	log      string
	lifeline io.Closer
	told     atomic.Bool // to exit
	exited   chan struct{}
}

func startProcess(address string, args []string, log string, crashes chan<- error) (*process, error) {
	out, err := os.OpenFile(log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer out.Close()
	p := &process{address: address, cmd: exec.Command(args[0], args[1:]...), log: log, exited: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr = out, out
	p.cmd.SysProcAttr = processAttributes()
	if p.lifeline, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// Linux takes the thread that started a process for its parent, so that thread must last.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := p.cmd.Start()
		if started <- err; err != nil {
			return
		}
		_ = p.cmd.Wait() // failure reads the outcome from cmd
		crashed := !p.told.Load()
		close(p.exited)
		if crashed {
			select {
			case crashes <- p.failure():
			default:
			}
		}
	}()
	return p, <-started
}

func (p *process) running() bool {
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// signal does nothing to a process that has exited.
func (p *process) signal(s syscall.Signal) { _ = p.cmd.Process.Signal(s) }

// pause returns once the process stands still. The signal goes to one thread, and the others run on until that one has had a processor.
// It may also be held up by a stalled disk, so the wait has a limit.
func (p *process) pause() {
	p.signal(syscall.SIGSTOP)
	for limit := time.Now().Add(5 * time.Second); runs(p.cmd.Process.Pid) && time.Now().Before(limit); {
		time.Sleep(time.Millisecond)
	}
}

func (p *process) end(s syscall.Signal) {
	p.told.Store(true)
	p.signal(s)
	p.wait()
}

func (p *process) stop() {
	p.told.Store(true)
	_ = p.lifeline.Close()
	p.wait()
}

func (p *process) wait() {
	p.signal(syscall.SIGCONT)
	kill := time.AfterFunc(stopTimeout, func() { p.signal(syscall.SIGKILL) })
	defer kill.Stop()
	<-p.exited
}

// failure describes the exit, with the log's last line or its last panic.
func (p *process) failure() error {
	log, _ := os.ReadFile(p.log) // without it there is less to say
	why := strings.TrimSpace(string(log))
	if at := strings.LastIndex(why, "\npanic: "); at >= 0 && p.cmd.ProcessState.Sys().(syscall.WaitStatus).Signal() == syscall.SIGABRT {
		why, _, _ = strings.Cut(why[at+1:], "\n")
	}
	return &Crash{Address: p.address, State: p.cmd.ProcessState, log: p.log, why: why[strings.LastIndex(why, "\n")+1:]}
}

// Crash is the error for a node that has exited unasked.
type Crash struct {
	Address  string
	State    *os.ProcessState
	log, why string
}

func (c *Crash) Error() string {
	return fmt.Sprintf("the node at %s ended (%v); from %s: %s", c.Address, c.State, c.log, c.why)
}
