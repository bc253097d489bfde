package cli

import (
	"context"
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	pipePoll = 5 * time.Millisecond
	// pipePatience is how long a pipe's reader has to catch up once the command has been interrupted.
	pipePatience = time.Second
	// pipeGrace is how long the reader must then stay. One such as head takes all that is there, and ends with most of it unused.
	pipeGrace = 200 * time.Millisecond
)

var errUnread = errors.New("the program that reads the output has not read all of it")

// awaitReader returns once all the output has been read, if that goes to a pipe or a socket. What lies there is lost if its reader ends.
func (a *app) awaitReader(ctx context.Context) error {
	out, isFile := a.rawStdout.(*os.File)
	if !isFile {
		return nil
	}
	info, err := out.Stat()
	if err != nil || info.Mode()&(os.ModeNamedPipe|os.ModeSocket) == 0 {
		return err
	}
	for began := time.Now(); ; time.Sleep(pipePoll) {
		left, err := unread(int(out.Fd()), info.Mode())
		switch {
		case err != nil:
			return err
		case readerGone(out): // which discards what a socket holds
			return errUnread
		case left == 0:
			if time.Sleep(pipeGrace); readerGone(out) {
				return errUnread
			}
			return nil
		case ctx.Err() != nil && time.Since(began) > pipePatience:
			return errUnread
		}
	}
}

func readerGone(out *os.File) bool {
	polled := []unix.PollFd{{Fd: int32(out.Fd()), Events: unix.POLLOUT}}
	for {
		if _, err := unix.Poll(polled, 0); !errors.Is(err, unix.EINTR) {
			return err != nil || polled[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
		}
	}
}
