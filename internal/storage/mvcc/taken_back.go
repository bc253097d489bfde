package mvcc

import (
	"bytes"
	"math"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// TakenBack reports whether rewinds have left out of force any of the writes that were made to some spans at a timestamp.
// It fails with TOO_OLD if there has been a rewind since, and the history that would tell is gone.
func (r *Reader) TakenBack(spans []*pb.Span, at int64) (bool, error) {
	if r.view.Rewound < at {
		return false, nil
	}
	if r.Confine(spans); r.Readable(at-1) != nil {
		return false, r.Readable(at - 1)
	}
	r.BoundChains()
	for _, span := range spans {
		written, err := r.writtenAt(span, at)
		for i, off := 0, false; i < len(written) && err == nil; i++ {
			if err = r.Visit(written[i], func(h *History) { off = h.isOff(at) }); off && err == nil {
				return true, nil
			}
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

// writtenAt returns the keys of a span that may have a version at a timestamp.
func (r *Reader) writtenAt(span *pb.Span, at int64) (written [][]byte, err error) {
	if bytes.Equal(span.End, keys.Next(span.Start)) {
		return [][]byte{span.Start}, nil
	}
	_, err = r.Each(Walk{Spans: []*pb.Span{span}, After: at - 1, UpTo: at, Budget: math.MaxInt, StoredOnly: true}, func(c *Cursor) bool {
		written = append(written, bytes.Clone(c.Key()))
		return true
	})
	return written, err
}

// isOff reports whether the key has a write at a timestamp that is not in force after the range's latest rewind.
func (h *History) isOff(at int64) bool {
	c := h.Abridged(at-1, h.view.Rewound, Need{After: at - 1, UpTo: at})
	i := c.After(at - 1)
	return i < len(c.Writes) && c.Writes[i].At == at && !c.Writes[i].On
}
