package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// Grace is how far the edge of the retention window may be from where the test's clock puts it.
const Grace = 3 * time.Second

// checkWindow checks that a time is refused once it has left the window, and not before or under a pin.
// It measures age on the test's monotonic clock, since a step of the wall clocks must not erase history.
func (t *trial) checkWindow(op *record.Op) {
	retention, known := t.round.Retention, op.Born != record.Interval{}
	switch {
	case op.Outcome == record.TooOld && op.Pinned:
		t.violate(WrongRefusal, op, firstKey(op), "a pin held it: %s", op.Error)
	case op.Outcome == record.TooOld && known && op.Return-op.Born.Call < retention-Grace:
		t.violate(WrongRefusal, op, firstKey(op), "it was at most %v old: %s", op.Return-op.Born.Call, op.Error)
	case op.Outcome == record.TooOld && op.Kind == record.Expired && op.Earliest <= op.AsOf:
		t.violate(WrongRefusal, op, firstKey(op), "the refusal of %d names %d as the earliest readable time", op.AsOf, op.Earliest)
	case op.Outcome == record.TooOld:
		t.Tally["refused past retention"]++
	case op.Outcome == record.OK && op.Kind == record.Expired:
		if age := min(op.Call-op.Born.Return, time.Duration(op.Seen-op.AsOf)*time.Microsecond); age > retention+Grace {
			t.violate(NotRefused, op, 0, "it was at least %v old, the retention is %v, and nothing pinned it", age, retention)
		}
	case op.Outcome == record.OK && op.Pinned && known && op.Call-op.Born.Return > retention:
		t.Tally["served past retention under a pin"]++
	}
}

// checkOrder checks what is promised of timestamps and real time: "now" covers every acknowledged
// write, and one client's writes are stamped in order.
func (t *trial) checkOrder() {
	acknowledged := slices.DeleteFunc(slices.Clone(t.commits), func(c *commit) bool { return c.op.Outcome != record.OK })
	slices.SortFunc(acknowledged, func(a, b *commit) int { return cmp.Compare(a.op.Return, b.op.Return) })
	ops := slices.SortedFunc(slices.Values(t.round.Ops), func(a, b *record.Op) int { return cmp.Compare(a.Call, b.Call) })

	var latest record.Timestamp
	byKey, byWorker := map[record.Key]record.Timestamp{}, map[int]record.Timestamp{}
	for _, op := range ops {
		for ; len(acknowledged) > 0 && acknowledged[0].op.Return < op.Call; acknowledged = acknowledged[1:] {
			c := acknowledged[0]
			latest = max(latest, c.at)
			if !c.op.Etcd {
				byWorker[c.op.Worker] = max(byWorker[c.op.Worker], c.at)
			}
			for k := range c.versions {
				byKey[k] = max(byKey[k], c.at)
			}
		}
		switch {
		case op.Outcome != record.OK:
		case op.Kind == record.Now && op.At < latest:
			t.violate(OutOfOrder, op, 0, "now is %d, and a write at %d had been acknowledged", op.At, latest)
		case op.Kind == record.Txn && !op.Etcd && len(op.Branch(op.Succeeded)) > 0 && op.At <= byWorker[op.Worker]:
			t.violate(OutOfOrder, op, firstKey(op), "it committed at %d, after its client's write at %d", op.At, byWorker[op.Worker])
		case op.AsOf == record.AsOfNow:
			keys := keysOf(op.Spans...)
			if i := slices.IndexFunc(keys, func(k record.Key) bool { return byKey[k] > op.At }); i >= 0 {
				t.violate(OutOfOrder, op, keys[i], "it read as of now at %d, and a write to key %d at %d had been acknowledged", op.At, keys[i], byKey[keys[i]])
			}
		}
	}
}
