package cli

import (
	"io"
	"log/slog"
	"time"

	"github.com/ebbkv/ebb/internal/base/logqueue"
)

// lastLinesPatience is how long a process that is ending waits for its log to be read.
const lastLinesPatience = time.Second

// queueLog puts a queue in front of standard error, and returns it. From then on nothing that is written there blocks.
func (a *app) queueLog() *logqueue.Queue {
	direct := a.logger(a.stderr, slog.LevelWarn)
	queue := logqueue.New(a.stderr, func(lines int) {
		direct.Warn("lines are missing from this log, because it was not being read", "dropped", lines)
	})
	a.stderr = queue
	return queue
}

func (a *app) logger(w io.Writer, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level}
	if a.json {
		return slog.New(slog.NewJSONHandler(w, options))
	}
	return slog.New(slog.NewTextHandler(w, options))
}

// flushLog must be called before the process ends.
func (a *app) flushLog() {
	if queue, ok := a.stderr.(*logqueue.Queue); ok {
		queue.Flush(lastLinesPatience)
	}
}
