package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// stored moves an iterator among the stored versions of one key.
type stored struct {
	it     iterator
	prefix []byte
	// The iterator is on the key's version at timestamp at, or past the key if at is 0.
	// The key has no version in (at, clear]. A negative clear means that the position is unknown.
	at, clear int64
	// detached means that the version at at is decoded, but the iterator has gone on to the key before.
	detached bool
	// point is set when the iterator will not go on to other keys, so seeks can use bloom filters.
	point   bool
	decoded Stored
	// decodedAt is the version whose value is in decoded, or 0.
	decodedAt   int64
	tags, users recentNames
	seekKey     []byte
	// room is set in a pass.
	room *valueRoom
	// work counts moves of the iterator; a seek counts for seekWork steps.
	work  int
	seeks int
	err   error
}

const (
	// maxSteps is how many versions are stepped over before a seek is the better bet.
	maxSteps = 6
	seekWork = 10
)

// find moves to the newest stored version at or below ts, and returns its timestamp or 0.
func (s *stored) find(ts int64) int64 {
	if ts <= 0 || s.err != nil {
		return 0
	}
	if ts <= s.clear {
		for steps := 0; s.at > ts && steps < maxSteps && !s.detached; steps++ {
			s.work++
			s.arrive(s.it.Next(), s.at-1)
		}
		if s.at <= ts {
			return s.at
		}
	}
	s.work += seekWork
	s.seeks++
	s.seekKey = appendSuffix(append(s.seekKey[:0], s.prefix...), ts)
	if s.point {
		s.arrive(s.it.SeekPrefixGE(s.seekKey), ts)
	} else {
		s.arrive(s.it.SeekGE(s.seekKey), ts)
	}
	return s.at
}

// arrive notes where a move has left the iterator.
func (s *stored) arrive(valid bool, clear int64) {
	s.at, s.clear, s.decodedAt, s.detached = 0, clear, 0, false
	if prefix, at := s.position(s.it, valid); bytes.Equal(prefix, s.prefix) {
		s.at = at
	}
}

// position returns the version that an iterator is on, or nil at its end or on failure.
func (s *stored) position(it iterator, valid bool) (prefix []byte, at int64) {
	if !valid {
		s.fail(it.Error())
		return nil, 0
	}
	prefix, at, ok := splitVersion(it.Key())
	if !ok {
		s.fail(errMalformed)
		return nil, 0
	}
	return prefix, at
}

func (s *stored) fail(err error) {
	if s.err == nil {
		s.err = err
	}
}

// decode reads the value of the version that the iterator is on.
func (s *stored) decode() bool {
	if s.decodedAt == s.at {
		return true
	}
	if err := s.room.admit(s.it); err != nil {
		s.fail(err)
		return false
	}
	value, err := s.it.ValueAndErr()
	if err == nil && !s.decoded.decodeAmong(value, &s.tags, &s.users) {
		err = errMalformed
	}
	if err != nil {
		s.fail(err)
		return false
	}
	s.decodedAt = s.at
	s.work += len(value) >> 10
	return true
}

// valueSize returns the stored length of the iterator's value without fetching it.
func valueSize(it interface{ LazyValue() pebble.LazyValue }) int {
	value := it.LazyValue()
	return value.Len()
}
