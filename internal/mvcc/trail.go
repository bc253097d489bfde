package mvcc

// trail remembers the stored versions of one key that the iterator has left.
//
// Each undo in a stack goes back to what the one before it replaced, so resolving the stack swings
// between the same two or three versions. The iterator can step only to older ones: each return to a
// newer one would be a seek in every level, which costs as much as several rows of a scan.
type trail []landmark

// landmark is a stored version, or the lack of one if at is 0. The key has no other in (at, clear].
type landmark struct {
	at, clear int64
	// copied says that Stored is set. Most landmarks are wanted only for their timestamp.
	copied bool
	Stored
}

const (
	maxLandmarks = 8
	// maxLandmarkBytes is where copying a value costs about as much as the seek that it may save.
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

// mark adds the version that s is on. It reuses the memory of earlier keys.
func (t *trail) mark(s *stored) {
	n := len(*t)
	if n == maxLandmarks || s.clear < 0 || t.asOf(s.at) != nil {
		return
	}
	if *t == nil {
		*t = make(trail, 0, maxLandmarks)
	}
	*t = (*t)[:n+1]
	l := &(*t)[n]
	l.at, l.clear = s.at, s.clear
	// An older version's value is often in a block of its own, which is not worth loading on the off chance.
	atHand := s.at != 0 && (s.decodedAt == s.at || s.it.LazyValue().Fetcher == nil)
	if l.copied = atHand && s.decode() && len(s.decoded.Value) <= maxLandmarkBytes; l.copied {
		spare := l.Value[:0]
		l.Stored = s.decoded
		l.Value = append(spare, l.Value...)
	}
}
