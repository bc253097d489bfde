package mvcc

import (
	"bytes"
	"errors"

	"github.com/ebbkv/ebb/internal/base/keys"
)

// maxEditBytes ends a step of settling, whatever its budget, since other batches wait while it is committed.
const maxEditBytes = 128 << 10

// pastEveryKey is where a pass resumes once it has only span deletes left.
var pastEveryKey = bytes.Repeat([]byte{0xff}, keys.MaxKey+1)

// Settle takes one step towards storing the versions that the view's oldest marker makes.
// A pass starts with from nil and goes on from resume until that is nil; then the marker can be
// dropped. A step reads about budget stored versions. Repeating a step or a pass is harmless.
//
// Every such version is written, even if its value is the one that it replaces or the key has been
// overwritten since: timestamps, tags and reads of the past all show it. Only one that is already garbage is not.
func (r *Reader) Settle(from []byte, budget int) (edits *Edits, resume []byte, err error) {
	if len(r.view.Markers) == 0 {
		return nil, nil, errors.New("there is no marker to settle")
	}
	edits, resume, err = r.storeVersions(0, from, budget)
	if err == nil && resume == nil {
		var done bool
		if done, err = r.settleSpanDeletes(edits, max(budget, 1)); !done {
			resume = pastEveryKey
		}
	}
	if err != nil {
		return nil, nil, err
	}
	return edits, resume, nil
}

// SettleAhead is Settle for a later marker, and for only those keys whose threshold has passed it. It cannot be dropped
// afterwards. But its versions hide the earlier markers', so that those need no room and hold no history.
func (r *Reader) SettleAhead(marker int, from []byte, budget int) (edits *Edits, resume []byte, err error) {
	return r.storeVersions(marker, from, budget)
}

func (r *Reader) storeVersions(marker int, from []byte, budget int) (edits *Edits, resume []byte, err error) {
	m := r.view.Markers[marker]
	edits = &Edits{}
	walk := Walk{Spans: m.Spans, From: from, After: m.At - 1, UpTo: m.At, SeesLater: r.view.Threshold > m.At, Budget: budget, inSteps: true}
	if p := r.settlePass; marker == 0 && p != nil && p.at == m.At && r.view.Threshold < m.At {
		walk.Chains, walk.pass, walk.Only = true, p, []Selection{{After: walk.After, UpTo: walk.UpTo, Undone: true}}
	}
	resume, err = r.Each(walk, func(c *Cursor) bool {
		var version *Stored
		if c.HasChain() {
			version = c.settledFromChain()
		} else if v := c.Newest(); v.marker == marker+1 && (marker == 0 || c.threshold() >= m.At) && !c.buried(m.At) {
			version = c.LoadSettled(v)
		}
		if version == nil {
			return true
		}
		c.fail(putVersion(&edits.batch, r.view.Space, c.Key(), m.At, version))
		if edits.Added += Size(c.Key(), *version); !version.Exists {
			edits.Deletions.Note(c.Key())
		}
		if edits.Added >= maxEditBytes {
			c.walk.Budget = 0
		}
		return true
	})
	// A large value ends the step, since the next must first see whether the engine has room for another.
	edits.standalone = resume != nil && r.view.Space == User && edits.Added < largeValue
	return edits, resume, err
}

// buried reports whether a stored version hides the present key's at ts from every read and every marker.
// Once true it stays so, since the threshold only rises and no new marker reaches below it.
func (h *History) buried(ts int64) bool {
	return h.view.Threshold > ts && h.cover(h.threshold()) > ts
}
