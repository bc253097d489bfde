package mvcc

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/expr"
)

// Every invoice is open for a while, so most postings under "open" are stale, and each would cost every lookup a read.
// A lookup therefore reports those that it meets, and they are moved to the past part.

const (
	// maxStale bounds the postings that wait to be tidied. A segment that fills half of that at once is built again instead.
	maxStale, maxStaleBytes = 1 << 14, 2 << 20
	// tidyStep is how many are moved in one batch.
	tidyStep = 256
)

type stalePosting struct {
	segment    *segment
	tuple, key []byte
}

type staleQueue struct {
	mu       sync.Mutex
	postings []stalePosting
	bytes    int
	has      map[string]bool // by Pebble key
}

func (q *staleQueue) add(s *segment, p Posting) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.postings) == maxStale || q.bytes >= maxStaleBytes || q.has[string(p.stored)] {
		return
	} else if q.has == nil {
		q.has = map[string]bool{}
	}
	position := bytes.Clone(p.Position)
	n := len(position) - len(p.Key)
	q.bytes += len(position)
	q.postings, q.has[string(p.stored)] = append(q.postings, stalePosting{s, position[:n], position[n:]}), true
}

// Tidy deals with the postings that lookups have found stale so far. It calls yield between its steps.
func (p *Postings) Tidy(yield func()) error {
	p.stale.mu.Lock()
	stale := p.stale.postings
	p.stale.postings, p.stale.has, p.stale.bytes = nil, nil, 0
	p.stale.mu.Unlock()
	moved := map[*segment]int{}
	for some := range slices.Chunk(stale, tidyStep) {
		if err := p.tidy(some, moved, yield); err != nil {
			return err
		}
	}
	return nil
}

// tidy moves those of some postings that their keys' newest versions lack, unless the keys are written meanwhile.
func (p *Postings) tidy(some []stalePosting, moved map[*segment]int, yield func()) error {
	watched := map[string]*atomic.Bool{}
	for _, s := range some {
		watched[string(s.key)] = new(atomic.Bool)
	}
	_ = p.change(true, func(*Batch) { p.watched = watched }) // it commits nothing
	untils, err := p.staleSince(some, yield)
	return errors.Join(err, p.change(true, func(b *Batch) {
		p.watched = nil
		var changed []*segment
		for i, until := range untils {
			s, tuple, key := some[i].segment, some[i].tuple, some[i].key
			if until == 0 || s.dropped || watched[string(key)].Load() {
				continue
			}
			b.check(b.batch.Delete(s.appendKey(nil, livePart, tuple, key), nil))
			s.post(b, tuple, key, until)
			if s.garbage.Add(1); !slices.Contains(changed, s) {
				changed = append(changed, s)
			}
			if moved[s]++; moved[s] == maxStale/2 {
				s.garbage.Add(s.versions.Load())
			}
		}
		for _, s := range changed {
			s.save(b)
		}
	}))
}

// staleSince returns for each posting a time from which its key has not had its tuple, or 0 if there is none.
func (p *Postings) staleSince(some []stalePosting, yield func()) (untils []int64, err error) {
	it, err := p.engine.db.NewIter(&pebble.IterOptions{})
	if err != nil {
		return nil, err
	}
	var version poster
	for _, s := range some {
		yield()
		hasTuple := func() (has bool) {
			exists, malformed := version.load(s.key, it.Value())
			if err = errors.Join(err, malformed); exists {
				version.row.EachTuple(s.segment.family.columns, func(tuple []byte) { has = has || bytes.Equal(tuple, s.tuple) })
			}
			return has
		}
		until := int64(1) // if all the key's versions have been collected
		if it.SeekPrefixGE(appendPrefix(nil, regionUser, s.key)) {
			if _, until, _ = splitVersion(it.Key()); hasTuple() {
				until = 0
			}
		}
		err = errors.Join(err, it.Error())
		for staged := it.SeekPrefixGE(appendPrefix(nil, regionStaged, s.key)); staged; staged = it.Next() {
			if hasTuple() { // a fix may yet bring it back
				until = 0
			}
		}
		if err = errors.Join(err, it.Error()); err != nil {
			return nil, errors.Join(err, it.Close())
		}
		untils = append(untils, until)
	}
	return untils, it.Close()
}

// appendTuples packs those of the present version, for eachField.
func (p *poster) appendTuples(dst []byte, columns *expr.Expr) []byte {
	p.row.EachTuple(columns, func(tuple []byte) { dst = rows.AppendField(dst, tuple) })
	return dst
}

func eachField(packed []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for in := (rows.Fields{Rest: packed}); len(in.Rest) > 0 && yield(in.Bytes()); {
		}
	}
}
