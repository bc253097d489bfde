package mvcc

// trail holds copies of the stored versions of one key that the iterator has left.
//
// Each undo in a stack goes back to what the one before it replaced, so resolving the stack swings
// between the same two or three versions. The iterator can step only to older ones: each return to a
// newer one would be a seek in every level, which costs as much as ten rows of a scan.
type trail []landmark

// landmark is a stored version, or the lack of one if at is 0. The key has no other in (at, clear].
type landmark struct {
	at, clear int64
	Stored
}

const (
	maxLandmarks = 8
	// maxLandmarkBytes is where fetching and copying a value costs more than the seek that it may save.
	maxLandmarkBytes = 4 << 10
)

// asOf returns the newest stored version at or below ts, or nil if the trail does not know it.
func (t trail) asOf(ts int64) *landmark {
	for i := range t {
		if l := &t[i]; l.at <= ts && ts <= l.clear {
			return l
		}
	}
	return nil
}

// mark adds the version that s is on, if it is worth keeping. It reuses the memory of earlier keys.
func (t *trail) mark(s *stored) {
	n := len(*t)
	if n == maxLandmarks || s.clear < 0 || t.asOf(s.at) != nil {
		return
	}
	if s.at != 0 && (!s.detached && valueSize(s.it) > maxLandmarkBytes || !s.decode()) {
		return
	}
	if *t == nil {
		*t = make(trail, 0, maxLandmarks)
	}
	*t = (*t)[:n+1]
	l := &(*t)[n]
	if l.at, l.clear = s.at, s.clear; s.at != 0 {
		spare := l.Value[:0]
		l.Stored = s.decoded
		l.Value = append(spare, l.Value...)
	}
}
