package mvcc

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// A walk that follows the index reads one block at a time, and on a cold disk it spends nearly all its time waiting. But it knows
// its next keys. So while reads are slow, several goroutines bring those keys' blocks into the cache first. That changes no answer.
// Background work does not, since it would take the disk from requests.

const (
	// aheadKeys is how many keys are read ahead at a time, and aheadWidth by how many goroutines.
	aheadKeys, aheadWidth = 32, 32
	// aheadVersions is how many versions of each key are.
	aheadVersions = 8
	// probeKeys is how many keys a walk that is not reading ahead passes between looks at its waits.
	probeKeys = 16
	// seekBytes is how much of its blocks a walk steps through for each read that it is taken to make.
	seekBytes = 4 << 10
	// slowKey is the wait for each key from which reading ahead gains more than its second seek costs.
	slowKey = 40 * time.Microsecond
)

// readingAhead is the part of a Cursor that decides when to.
type readingAhead struct {
	// The last decision was for so many keys, of which some are left. The walk had then waited so long, and gone to the versions so often.
	keys, left int
	waited     time.Duration
	reads      int
	// warm says that it was to read ahead, so that the walk's own wait shows nothing.
	warm bool
}

func waitOf(it *pebble.Iterator) time.Duration {
	if it == nil {
		return 0
	}
	return it.Stats().InternalStats.BlockReadDuration
}

// readAhead is called before the walk reads the next of its changed keys.
func (c *Cursor) readAhead() {
	a, e := &c.ahead, c.reader.engine
	if a.left--; a.left > 0 || !c.walk.Awaited || c.walk.OnlyWindow || e.options.ManualFlush {
		return
	}
	waited, reads, floor := waitOf(c.it.Iterator), c.seeks+int(c.it.Stats().InternalStats.BlockBytes/seekBytes), c.walk.After
	if c.chains != nil {
		waited, floor = waited+waitOf(c.chains.older.Iterator), c.chains.floor
	}
	// A range may have too few keys to learn from, so a walk starts with what the last one found.
	slow, most := e.slowReads.Load(), aheadKeys
	switch {
	case a.keys == 0:
		most, slow = aheadWidth, slow && (c.chains == nil || !c.walk.FewBases)
	case c.chains != nil && reads-a.reads < a.keys/2: // for most keys the index is enough, or the block of the one before
		slow = false
	case !a.warm:
		slow = waited-a.waited > probeKeys*slowKey
		e.slowReads.Store(slow)
	}
	*a = readingAhead{keys: probeKeys, waited: waited, reads: reads, warm: slow}
	if next := c.changed.ahead[c.changed.passed:]; slow {
		a.keys = min(len(next), most)
		e.slowReads.Store(c.warm(next[:a.keys], floor) > time.Duration(a.keys)*slowKey)
	}
	a.left = a.keys
	e.options.Budget.SetSlowDisk(e.slowReads.Load())
}

// warm reads some keys down to a timestamp, and returns the sum of the waits.
func (c *Cursor) warm(keys []changedKey, floor int64) time.Duration {
	var waited atomic.Int64
	var group sync.WaitGroup
	// Neighbours go to one goroutine, since they may share a block.
	share := (len(keys) + aheadWidth - 1) / aheadWidth
	errs := make([]error, aheadWidth)
	for i := 0; i*share < len(keys); i++ {
		it, err := c.reader.clone(nil, c.upper)
		if err != nil {
			c.fail(err)
			break
		}
		group.Go(func() {
			var prefix []byte
			for _, k := range keys[i*share : min((i+1)*share, len(keys))] {
				// The index may name keys beyond the span, and Pebble fails a seek of a prefix that is out of bounds.
				if prefix = appendPrefix(prefix[:0], c.view.Space.region(), k.key); compare(prefix, c.upper) < 0 {
					warmKey(it, prefix, floor, c.point)
				}
			}
			waited.Add(int64(waitOf(it)))
			errs[i] = it.Close()
		})
	}
	group.Wait()
	c.fail(errors.Join(errs...))
	return time.Duration(waited.Load())
}

// warmKey leaves any failure to the walk, which meets it too.
func warmKey(it *pebble.Iterator, prefix []byte, floor int64, point bool) {
	seek := it.SeekGE
	if point {
		seek = it.SeekPrefixGE
	}
	for valid, n := seek(prefix), 0; valid && n < aheadVersions; valid, n = it.Next(), n+1 {
		found, at, _ := splitVersion(it.Key())
		if !bytes.Equal(found, prefix) {
			return
		}
		if valueSize(it) < largeValue {
			_, _ = it.ValueAndErr()
		}
		if at <= floor {
			return
		}
	}
}
