package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// An automatic idempotency key may say when it was made, and no leader lets a copy through before that time. So if it is later
// than a leader began, every copy that has run has passed that leader, which remembers such keys for a while.
// The first copy, which is nearly always the only one, therefore needs no lookup of a receipt.

// datedKeys has the ids of the dated keys that a leader has let through, unless they are dated at forgotten or before.
type datedKeys struct {
	// No key in older is dated after turned.
	newer, older      map[[keys.HashBytes]byte]struct{}
	turned, forgotten int64
}

// firstCopy reports whether no other copy of a transaction can have run, and notes that this one may.
func (d *dedup) firstCopy(t *pb.Txn, id [keys.HashBytes]byte) (bool, error) {
	k, date := &d.dated, keys.DateOfKey(t.Idempotency.Key)
	if date > d.r.env.Clock.Now() {
		return false, pb.Errorf(pb.Code_FUTURE, "the idempotency key is dated %d, which is in the future", date)
	}
	if _, seen := k.older[id]; seen || date <= max(d.r.lead.began, k.forgotten) {
		return false, nil
	}
	if k.newer == nil {
		k.newer = map[[keys.HashBytes]byte]struct{}{}
	}
	before := len(k.newer)
	k.newer[id] = struct{}{}
	return len(k.newer) > before, nil
}

func (k *datedKeys) forget(now int64) {
	if now-k.turned > memory/2 {
		k.newer, k.older, k.turned, k.forgotten = nil, k.newer, now, k.turned
	}
}
