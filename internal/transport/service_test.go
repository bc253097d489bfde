package transport

import (
	"errors"
	"testing"
	"time"
)

func TestWhoIsPutOut(t *testing.T) {
	pings := func(c *conn) { c.reads.Add(1); c.writes.Add(1) }
	awaited := func(c *conn) { c.in.awaited.Store(1) }
	owed := func(c *conn) { c.backlog.Store(1 << 20) }
	for name, test := range map[string]struct {
		sweep []func(*conn)
		short bool
		after time.Duration
		want  error
	}{
		"gone":                         {nil, true, goneAfter, errIdle},
		"only pinging":                 {[]func(*conn){pings}, true, 0, nil},
		"silent, with room":            {[]func(*conn){awaited}, false, stalledAfter, errStalled},
		"pinging, with room":           {[]func(*conn){awaited, pings}, false, withheldAfter, errStalled},
		"sending slowly":               {[]func(*conn){awaited, pings, func(c *conn) { c.chunksIn.Add(1) }}, true, 0, nil},
		"giving no credit":             {[]func(*conn){owed, pings}, true, evictAfter, errNotReading},
		"that, with memory to spare":   {[]func(*conn){owed, pings}, false, 0, nil},
		"taking a long answer slowly":  {[]func(*conn){owed, pings, func(c *conn) { c.chunksOut.Add(1) }}, true, 0, nil},
		"leaving short answers unread": {[]func(*conn){owed, func(c *conn) { c.unsent.Store(1 << 20) }}, true, evictAfter, errNotReading},
	} {
		memory := NewMemory(plenty)
		if test.short {
			memory.HoldAnswer(plenty)
		}
		c, h := newSession(memory, Caller{}, false).conn, new(habits)
		var err error
		var after time.Duration
		for ; err == nil && after < 2*goneAfter; after += SweepEvery {
			for _, do := range test.sweep {
				do(c)
			}
			err = h.look(c, memory)
		}
		if !errors.Is(err, test.want) || err != nil && after != test.after {
			t.Errorf("%s: %v after %v", name, err, after)
		}
	}
}
