package mvcc

// versionCache remembers the stored versions of one key that the iterator has left.
//
// Each undo in a stack goes back to what the one before it replaced, so resolving the stack swings
// between the same two or three versions. The iterator can step only to older ones: each return to a
// newer one would be a seek in every level, which costs as much as several rows of a scan.
type versionCache []cachedVersion

// cachedVersion is a stored version, or the lack of one if at is 0. The key has no other in (at, clear].
type cachedVersion struct {
	at, clear int64
	// copied says that Stored is set. Most cached versions are wanted only for their timestamp.
	copied bool
	Stored
}

const (
	maxCachedVersions = 8
	// maxCachedVersionBytes is where copying a value costs about as much as the seek that it may save.
	maxCachedVersionBytes = 4 << 10
)

// asOf returns the newest stored version at or below ts, or nil if the versionCache does not know it.
func (t versionCache) asOf(ts int64) *cachedVersion {
	for i := range t {
		if l := &t[i]; l.at <= ts && ts <= l.clear {
			return l
		}
	}
	return nil
}

// mark adds the version that s is on. It reuses the memory of earlier keys.
func (t *versionCache) mark(s *stored) {
	n := len(*t)
	if n == maxCachedVersions || s.clear < 0 || t.asOf(s.at) != nil {
		return
	}
	if *t == nil {
		*t = make(versionCache, 0, maxCachedVersions)
	}
	*t = (*t)[:n+1]
	l := &(*t)[n]
	l.at, l.clear = s.at, s.clear
	// An older version's value is often in a block of its own, which is not worth loading on the off chance.
	atHand := s.at != 0 && (s.decodedAt == s.at || s.it.LazyValue().Fetcher == nil)
	if l.copied = atHand && s.decode() && len(s.decoded.Value) <= maxCachedVersionBytes && len(s.decoded.Links) == 0; l.copied {
		spare := l.Value[:0]
		l.Stored = s.decoded
		l.Value, l.Switched, l.Premises = append(spare, l.Value...), nil, nil
	}
}

// Remember keeps copies of the present key's first few versions as they are passed, for a caller that will come back to them.
// They lack Switched and Premises.
func (h *History) Remember() {
	if h.trailing != h.serial {
		h.trailing, h.versionCache = h.serial, h.versionCache[:0]
	}
}
