package sim

import (
	"fmt"
	"log/slog"
	"strings"
)

// printable spells out the odd bytes of keySpace, which would make grep take the log for a binary file.
var printable = strings.NewReplacer("\x00", `\x00`, "\xff", `\xff`)

// logf writes a line to the run's log, if it has one.
func (c *cluster) logf(who, format string, args ...any) {
	if c.opts.Log != nil {
		_, _ = fmt.Fprintf(c.opts.Log, "%10.6f %-7s %s\n", c.world.Now().Seconds(), who, printable.Replace(fmt.Sprintf(format, args...)))
	}
}

// nodeLogger returns a logger that writes to the run's log for as long as l lasts, and notes l's first revert.
func (c *cluster) nodeLogger(m *machine, l *incarnation) *slog.Logger {
	level := slog.LevelInfo
	if c.opts.Log != nil {
		level = slog.LevelDebug
	}
	out := lineWriter(func(line string) {
		if l.revertNoticed == "" && strings.Contains(line, "may have been reverted") {
			l.revertNoticed = line
		}
		if strings.Contains(line, "its run record shows") {
			c.counts["starts with a run record"]++
		}
		if c.opts.Log != nil && m.incarnation == l {
			c.logf(m.address, "%s", line)
		}
	})
	return slog.New(slog.NewTextHandler(out, &slog.HandlerOptions{
		Level: level,
		ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			if a.Key == slog.MessageKey && c.onLog != nil {
				c.onLog(l, a.Value.String())
			}
			if a.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return a
		},
	}))
}

type lineWriter func(line string)

func (w lineWriter) Write(p []byte) (int, error) {
	w(strings.TrimSuffix(string(p), "\n"))
	return len(p), nil
}
