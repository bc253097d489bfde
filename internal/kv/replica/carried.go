package replica

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Most locks last for milliseconds. A record for each would cost two insertions in the engine, which is more than
// the transaction's versions cost. So the applied record, which every batch rewrites anyway, carries them.
// One that lasts, or does not fit, moves to a record of its own.
//
// Each is in exactly one of the two places after every batch. So the engine always holds a whole state of the
// range, and a restart or a snapshot needs nothing else. Whatever adds or drops a carried lock must save the applied record.

const (
	// The applied record carries at most carriedBytes, and no lock that is larger than a quarter of that.
	carriedBytes = 32 << 10
	// carriedFor is how long, in microseconds of the log's time, it carries one at most.
	carriedFor = int64(time.Second / time.Microsecond)
)

// stillCarried returns the locks for the applied record, and moves the others that it had to records of their own.
func (t *lockRecords) stillCarried(w recordWriter, stamp int64) (carried []*pb.Lock) {
	room := carriedBytes
	for _, l := range t.table.All() {
		switch in := intentOf(l); {
		case !in.carried:
		case in.size <= room && l.Stamp >= stamp-carriedFor:
			carried, room = append(carried, l.Lock), room-in.size
		default:
			in.carried = false
			w.set(keyOfAttempt(lockKey, l.Id), l.Lock)
		}
	}
	return carried
}

// loadApplied decodes the applied record, and gives the tables what it carries.
func (s *state) loadApplied(value []byte) error {
	a := s.applied
	err := pb.DecodeStored(a, value)
	for _, l := range a.Locks {
		loaded := newLock(l)
		intentOf(loaded).size, intentOf(loaded).carried = l.SizeVT(), true
		s.locks.table.Add(loaded)
	}
	for _, d := range a.Decisions {
		s.decisions.table.Add(d)
	}
	s.decisions.carried, a.Locks, a.Decisions = a.Decisions, nil, nil
	return err
}
