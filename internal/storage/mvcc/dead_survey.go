package mvcc

import (
	"bytes"
	"math"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Each deletion pays for a survey to pass livePerDeletion live keys. That is enough to find the runs that are left
// when a range is emptied in any order, and keeps a few scattered deletions from costing a walk over it all.
const (
	livePerDeletion = 2
	mostCredit      = 1 << 24
)

// Deletions sums up the keys that have been deleted.
type Deletions struct {
	first, last []byte
	count       int
}

// Note adds a key.
func (d *Deletions) Note(key []byte) { d.Add(Deletions{key, key, 1}) }

// Add adds other deletions.
func (d *Deletions) Add(other Deletions) {
	if other.count == 0 {
		return
	}
	if d.count == 0 || bytes.Compare(other.first, d.first) < 0 {
		d.first = append(d.first[:0], other.first...)
	}
	if d.count == 0 || bytes.Compare(other.last, d.last) > 0 {
		d.last = append(d.last[:0], other.last...)
	}
	d.count += other.count
}

// Surveyor finds the dead spans that a replica's deletions leave, so that no reader has to be the first to walk them.
// It goes back from the first deleted key to a live one, and from there forward to a live one after the last.
type Surveyor struct {
	// Deletions are those that await the next pass. credited is how many of them have been paid into credit.
	Deletions
	credited int
	pass     Survey
}

// Survey is where a pass has got to. It is a value, so a step can work on a copy.
type Survey struct {
	active, forward bool
	from, last      []byte
	credit          int
}

// Due reports whether there is a step to take, if each should be worth some number of deletions.
func (s *Surveyor) Due(deletions int) bool {
	if s.pass.active {
		return s.pass.credit > 0 || s.count-s.credited >= deletions
	}
	return s.count >= deletions
}

// Everything makes the next pass one over every key.
func (s *Surveyor) Everything() {
	*s = Surveyor{Deletions: Deletions{last: bytes.Clone(pastEveryKey), count: mostCredit}}
}

// Begin returns the pass, for a step. End must follow before the next.
func (s *Surveyor) Begin() Survey {
	credit := min(s.pass.credit+livePerDeletion*(s.count-s.credited), mostCredit)
	if s.credited = s.count; !s.pass.active {
		*s = Surveyor{pass: Survey{active: true, from: keys.Next(s.first), last: s.last}}
	}
	s.pass.credit = credit
	return s.pass
}

// End takes the pass back.
func (s *Surveyor) End(pass Survey) { s.pass = pass }

// Survey takes one step of a pass, which reads about budget stored versions.
func (r *Reader) Survey(p *Survey, budget int) (err error) {
	walk := Walk{Spans: everything, From: p.from, UpTo: math.MaxInt64, Live: true, Budget: budget}
	if p.forward {
		p.from, err = r.Each(walk, func(c *Cursor) bool {
			p.credit--
			p.active = bytes.Compare(c.Key(), p.last) < 0
			return p.active && p.credit >= 0
		})
		p.active = p.active && p.from != nil
		return err
	}
	var live []byte
	walk.Spans, walk.From, walk.Reverse = []*pb.Span{{End: p.from}}, nil, true
	p.from, err = r.Each(walk, func(c *Cursor) bool {
		live = keys.Next(c.Key())
		return false
	})
	if p.forward = live != nil || p.from == nil; p.forward {
		p.from = live
	}
	return err
}
