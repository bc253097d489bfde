package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/term"

	"github.com/ebbkv/ebb/internal/base/text"
)

func isTerminal(stream any) bool {
	f, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(f.Fd()))
}

// columns returns the width of a terminal, or 100 for anything else.
func columns(w io.Writer) int {
	if f, ok := w.(*os.File); ok {
		if width, _, err := term.GetSize(int(f.Fd())); err == nil && width > 0 {
			return width
		}
	}
	return 100
}

var errDeclined = errors.New("not confirmed, so nothing was changed")

// confirm asks a question at the terminal, and returns nil for a yes.
func (a *app) confirm(ctx context.Context, question string) error {
	_ = a.stdout.Flush()
	_, _ = fmt.Fprintf(a.stderr, "%s [y/N] ", text.Message(question))
	answer := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(a.stdin).ReadString('\n')
		answer <- line
	}()
	select {
	case line := <-answer:
		if word := strings.ToLower(strings.TrimSpace(line)); word == "y" || word == "yes" {
			return nil
		} else if strings.HasSuffix(line, "\n") {
			return errDeclined
		}
	case <-ctx.Done():
	}
	a.notef("")
	return errDeclined
}

// aside returns an app that prints its results to standard error, as text.
func (a *app) aside() *app {
	b := *a
	b.json, b.rawStdout, b.stdout = false, a.stderr, bufio.NewWriter(a.stderr)
	return &b
}

// progress shows how long work is going: on a terminal as one line that is redrawn,
// and in a log as a line every few seconds. Quick work shows nothing.
type progress struct {
	out  io.Writer
	tty  bool
	done chan struct{}

	mu     sync.Mutex
	status func(elapsed time.Duration) string // nil once stopped
	drawn  bool
}

// startProgress calls status from another goroutine until stop.
func (a *app) startProgress(status func(elapsed time.Duration) string) *progress {
	_ = a.stdout.Flush()
	p := &progress{out: a.stderr, tty: isTerminal(a.stderr), done: make(chan struct{}), status: status}
	every := 2 * time.Second
	if p.tty {
		every = 250 * time.Millisecond
	}
	go func() {
		start, tick := time.Now(), time.NewTicker(every)
		defer tick.Stop()
		for {
			select {
			case <-tick.C:
				p.draw(time.Since(start))
			case <-p.done:
				return
			}
		}
	}()
	return p
}

// busy is progress for work that has no measure.
func (a *app) busy(what string) *progress {
	return a.startProgress(func(elapsed time.Duration) string { return fmt.Sprintf("%s (%.0fs)", what, elapsed.Seconds()) })
}

func (p *progress) draw(elapsed time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.status == nil {
		return
	}
	line := strings.ReplaceAll(text.Message(p.status(elapsed)), "\n", " ")
	if !p.tty {
		_, _ = fmt.Fprintln(p.out, line)
		return
	}
	p.drawn = true
	_, _ = fmt.Fprintf(p.out, "\r%.*s\x1b[K", columns(p.out)-1, line)
}

func (p *progress) erase() {
	if p.drawn {
		_, _ = io.WriteString(p.out, "\r\x1b[K")
		p.drawn = false
	}
}

// note prints a line that stays. Any goroutine may call it.
func (p *progress) note(line string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.erase()
	_, _ = fmt.Fprintln(p.out, text.Message(line))
}

func (p *progress) stop() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.erase()
	p.status = nil
	close(p.done)
}
