package freeze

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// recordedWithin is how long after a freeze was added its record may have committed.
const recordedWithin = int64(time.Minute / time.Microsecond)

// Unite puts together the parts of freezes that replicas have. Of each name, it returns the latest.
// The spans of a released one are those in which some replica still has it in force.
func Unite(parts []*pb.Freeze) (whole []*pb.Freeze) {
	places := map[string]int{}
	for _, part := range parts {
		if part = part.CloneVT(); part.Released {
			part.Spans = nil
		}
		switch i, seen := places[part.Name]; {
		case !seen:
			places[part.Name], whole = len(whole), append(whole, part)
		case part.Added > whole[i].Added:
			whole[i] = part
		case part.Added == whole[i].Added:
			f := whole[i]
			f.Spans, f.Released = append(f.Spans, part.Spans...), f.Released || part.Released
			f.Prolong(part)
		}
	}
	for _, f := range whole {
		f.Spans = keys.Normalize(f.Spans)
	}
	return whole
}

// Rebuild brings the records of a recovered meta range up to the freezes that the ranges have logged.
// One that only they know of has no owner, and counts as unfinished, since lost ranges may have had more of its keys.
func Rebuild(b *meta.Rebuilding, logged []*pb.Freeze) error {
	for _, f := range logged {
		key := prefix + f.Name
		survived, err := meta.Decode[pb.Freeze](b.Survived(key))
		if err != nil {
			return err
		}
		wasRecorded := survived.Added >= f.Added || f.Added+recordedWithin < b.KnownUntil(key)
		switch stored, err := meta.Decode[pb.Freeze](b.Get(key)); {
		case err != nil:
			return err
		case stored.Added > f.Added, stored.Added < f.Added && wasRecorded: // a replica has missed its end
		case len(f.Spans) == 0:
			b.Tx.Delete(key)
		case stored.Added < f.Added:
			b.Tx.PutMessage(key, f)
		case f.Released:
			stored.Released = true
			b.Tx.PutMessage(key, stored)
		case stored.Expires < f.Expires:
			stored.At = 0
			stored.Prolong(f)
			b.Tx.PutMessage(key, stored)
		}
	}
	return nil
}
