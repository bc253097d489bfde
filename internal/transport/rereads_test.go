package transport

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestADroppedAnswerIsNotReadAgainUntilThereIsRoom(t *testing.T) {
	const size = 2 << 20
	var reading []func(*pb.Response)
	s := newSession(NewMemory(plenty), Caller{Handle: func(_ *pb.Request, done func(*pb.Response)) { reading = append(reading, done) }}, false)
	// ask sends ten tries at once, and counts those that are read and the long answers that are kept.
	ask := func(what, key string, bytes, wantRead, wantKept int) {
		t.Helper()
		before := s.conn.backlog.Load()
		reading = nil
		for range 10 {
			if err := s.receive(marshal(get([]byte(key)))); err != nil {
				t.Fatal(err)
			}
		}
		for _, done := range reading {
			done(valueResponse(1, make([]byte, bytes)))
		}
		if kept := int((s.conn.backlog.Load() - before) / size); len(reading) != wantRead || kept != wantKept {
			t.Errorf("%s: %d were read and %d kept, want %d and %d", what, len(reading), kept, wantRead, wantKept)
		}
	}
	s.conn.addBacklog(maxBacklog)
	ask("first tries, with no room", "long", size, 10, 0)
	ask("later tries", "long", size, 0, 0)
	ask("a short read beside them", "short", 10, 10, 0)
	s.conn.addBacklog(-3 * size)
	ask("room for three", "long", size, 3, 3)
	s.conn.addBacklog(-3 * size)
	ask("the same room, once the value has grown", "long", 3*size, 3, 3)
	s.conn.drop()
	ask("the caller has caught up", "long", size, 10, 10)
	if s.conn.drop(); s.owed() != 0 || s.memory.Held() != 0 || len(s.rereads.sizes) != 0 {
		t.Errorf("in the end %d bytes are owed and %d held, and %d sizes are remembered", s.owed(), s.memory.Held(), len(s.rereads.sizes))
	}
}
