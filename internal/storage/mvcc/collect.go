package mvcc

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// longRun is the number of one key's versions from which one range deletion replaces point
// deletions. Readers skip the first with a seek, but must step over each of the others.
const longRun = 128

// Collect takes one step towards deleting the versions that no read at or above upTo can see, and that no
// rewind or pin holds, and then the receipts that have expired.
// A pass starts with from nil and goes on from resume, with the same since and upTo, until resume
// is nil. A step reads about budget stored versions. A pass may be abandoned after any step.
//
// since is the upTo of the last finished pass, or 0: only a key written after it can have new
// garbage. A marker or a pin that has gone since then lowers it to what that held. upTo must not be above the threshold.
func (r *Reader) Collect(from []byte, since, upTo int64, budget int) (edits *Edits, resume []byte, err error) {
	if upTo > r.view.Threshold {
		return nil, nil, fmt.Errorf("cannot collect up to %d: history is needed from %d", upTo, r.view.Threshold)
	}
	from, begun := bytes.CutPrefix(from, amongReceipts)
	if edits = new(Edits); !begun {
		if edits, resume, err = r.collectVersions(from, since, upTo, budget); resume != nil || err != nil {
			return edits, resume, err
		}
		from = nil
	}
	if resume, err = r.collectReceipts(edits, from, budget); resume != nil {
		edits.standalone, resume = begun, slices.Concat(amongReceipts, resume)
	}
	return edits, resume, err
}

// amongReceipts begins the place of a pass that has only receipts left. No encoded place begins so.
var amongReceipts = append(slices.Clip(pastEveryKey), 0xfe)

func (r *Reader) collectVersions(from []byte, since, upTo int64, budget int) (edits *Edits, resume []byte, err error) {
	start, err := decodePlace(from)
	if err != nil {
		return nil, nil, err
	}
	edits = &Edits{}
	k := collector{edits: edits}
	var stopped place
	walk := Walk{Spans: []*pb.Span{{}}, From: start.key, After: since, UpTo: upTo, Budget: budget, StoredOnly: true, inSteps: true}
	held := min(upTo, r.key.oldestTo, r.view.thresholds().Lowest())
	walk.SeesLater = r.view.Rewound > held
	resume, err = r.Each(walk, func(c *Cursor) bool {
		stopped = start
		if start.below == 0 || string(start.key) != string(c.Key()) {
			stopped = place{cover: c.cover(min(upTo, c.threshold()))}
			stopped.below = stopped.cover
			stopped.keep = slices.ContainsFunc(c.view.Fixes, func(f *pb.StagedFix) bool {
				return f.At != 0 && f.At <= stopped.cover && keys.Contains(f.Span, c.Key())
			})
		}
		stopped.below = k.collectKey(c, stopped)
		return stopped.below == 0
	})
	edits.standalone = resume != nil && r.view.Space == User
	if stopped.key = resume; err == nil && resume == nil {
		if bytes.Equal(start.key, pastEveryKey) {
			since = start.cover
		}
		if stopped.cover, err = r.collectSpanDeletes(edits, since, held, upTo, budget); stopped.cover != 0 {
			stopped.key, stopped.below = slices.Clip(pastEveryKey), 0
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return edits, stopped.encode(), nil
}

// cover returns the timestamp of the present key's oldest stored version that is needed if reads start at upTo,
// or 0 if all are. A marker needs the key from its To, unless a stored version hides its own.
func (h *History) cover(upTo int64) int64 {
	for {
		upTo = h.floor(upTo)
		cover, needed := h.find(upTo), upTo
		for i, m := range h.view.Markers {
			if m.At > cover && h.covered(i) {
				needed = min(needed, m.To)
			}
		}
		if needed == upTo {
			return cover
		}
		upTo = needed
	}
}

// floor returns the timestamp from which the present key's history is needed, if reads start at upTo.
// A rewind can be undone, or built on, for as long as it can be read. That takes the chain beneath it.
func (h *History) floor(upTo int64) int64 {
	if h.view.Rewound > upTo {
		for at := h.find(h.view.Rewound); at > upTo && h.decode(); at = h.find(at - 1) {
			upTo = min(upTo, cmp.Or(h.decoded.RewoundTo, upTo))
		}
	}
	return upTo
}

// place is where a pass resumes: at key, and if below is set, at its versions below that.
// cover is then the oldest version that is still needed. At pastEveryKey, it is the time of the last span delete looked at.
type place struct {
	key          []byte
	cover, below int64
	// keep says that cover must stay even if it is a deletion. A fix's staged version may lie beneath it. Deleting that does
	// nothing, and settling may store it behind the pass.
	keep bool
}

func (p place) encode() []byte {
	if p.key == nil {
		return nil
	}
	if p.keep {
		p.cover = -p.cover
	}
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(p.key, uint64(p.cover)), uint64(p.below))
}

func decodePlace(buf []byte) (place, error) {
	if len(buf) == 0 {
		return place{}, nil
	}
	n := len(buf) - 16
	if n < 0 || int64(binary.BigEndian.Uint64(buf[n+8:])) < 0 {
		return place{}, errors.New("malformed place to resume collection")
	}
	cover := int64(binary.BigEndian.Uint64(buf[n:]))
	return place{buf[:n], max(cover, -cover), int64(binary.BigEndian.Uint64(buf[n+8:])), cover < 0}, nil
}

type collector struct {
	edits      *Edits
	run        []garbage
	start, end []byte
}

// garbage is a version to delete.
type garbage struct {
	at        int64
	valueSize int
}

// collectKey deletes the present key's garbage that is older than from.below. It returns 0 if it has
// finished, or else where to go on.
//
// The cover hides all older versions. If it is a deletion it is garbage too, but it goes last, so that
// stopping never uncovers an older version.
func (k *collector) collectKey(c *Cursor, from place) int64 {
	if from.cover == 0 || c.find(from.cover) != from.cover || !c.decode() {
		return 0
	}
	cover, exists := garbage{from.cover, valueSize(c.it)}, !c.decoded.Collectable()
	exists = exists || from.keep
	k.run = k.run[:0]
	for at := c.find(from.below - 1); at != 0; at = c.find(at - 1) {
		if len(k.run) > 0 && c.work >= c.walk.Budget {
			k.deleteRun(c)
			return k.run[len(k.run)-1].at
		}
		k.run = append(k.run, garbage{at, valueSize(c.it)})
	}
	k.deleteRun(c)
	if !exists {
		k.run = append(k.run[:0], cover)
		k.deleteRun(c)
	}
	return 0
}

func (k *collector) deleteRun(c *Cursor) {
	if len(k.run) > 0 && c.view.Space == User {
		c.reader.engine.postings.noteGarbage(c.Key(), len(k.run))
	}
	for _, g := range k.run {
		k.edits.Freed += uint64(len(c.prefix) + suffixBytes + g.valueSize)
		if len(k.run) < longRun {
			k.start = appendSuffix(append(k.start[:0], c.prefix...), g.at)
			c.fail(k.edits.batch.DeleteSized(k.start, uint32(g.valueSize), nil))
		}
	}
	if len(k.run) >= longRun {
		k.start = appendSuffix(append(k.start[:0], c.prefix...), k.run[0].at)
		k.end = appendSuffix(append(k.end[:0], c.prefix...), k.run[len(k.run)-1].at-1)
		c.fail(k.edits.batch.DeleteRange(k.start, k.end, nil))
	}
}
