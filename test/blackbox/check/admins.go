package check

import (
	"slices"
	"strings"

	"github.com/ebbkv/ebb/test/blackbox/record"
)

// checkAdmins wants each listing of grants or pins to have every item that had been added and that nobody had yet
// tried to remove, and none that had been removed or whose adding had failed.
func (t *trial) checkAdmins() {
	added, removing, removed := map[string]*record.Op{}, map[string]*record.Op{}, t.removed
	for _, op := range t.round.Ops { // each item's calls are in order
		switch op.Kind {
		case record.AddItem:
			if added[op.Items[0]] = op; op.Outcome != record.OK && op.Outcome != record.Unknown {
				removed[op.Items[0]] = op.Return
			}
		case record.RemoveItem:
			if removing[op.Items[0]] == nil {
				removing[op.Items[0]] = op
			}
			if op.Outcome == record.OK {
				removed[op.Items[0]] = op.Return
			}
		}
	}
	for _, op := range t.round.Ops {
		if op.Kind != record.ListItems || op.Outcome != record.OK {
			continue
		}
		t.Tally["listings of grants and pins"]++
		for _, item := range op.Items {
			if when, gone := removed[item]; gone && when < op.Call {
				t.violate(LostChange, op, 0, "it lists %q, which had gone by %v", item, when)
			}
		}
		for item, add := range added {
			due := strings.HasPrefix(item, op.Tag) && add.Outcome == record.OK && add.Return < op.Call && (removing[item] == nil || removing[item].Call > op.Return)
			if due && !slices.Contains(op.Items, item) {
				t.violate(LostChange, op, 0, "it lacks %q, which had been added by %v", item, add.Return)
			}
		}
	}
}
