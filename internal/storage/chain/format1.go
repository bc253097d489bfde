package chain

import (
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Disk format 1 left out three things that the rule needs: what a rewind switched, that an import's rows stand
// alone, and the spans of span deletes. The methods here find where a decided chain depends on one of them.

// importTagPrefix starts the tag that an import has by default.
const importTagPrefix = "import:"

// Format1Doubt returns why a filtered rewind that keeps transactions whole cannot be sure of the key, or nil. Of several reasons it gives the latest.
func (c *Chain) Format1Doubt() (doubt *pb.Error) {
	// concerned says that the rewind switches a write so far, or sets out to.
	concerned, covered := false, -1
	for i := range c.Writes {
		if w := &c.Writes[i]; w.On != w.Flips && w.Kind != Add {
			covered = i
		}
	}
	for i := range c.Writes {
		w := &c.Writes[i]
		if w.Count == Unknown && w.On {
			if id, ok := strings.CutPrefix(w.By.Tag, pb.RewindTagPrefix); ok && concerned {
				doubt = pb.Errorf(pb.Code_REFUSED, "rewind %s was made before Ebb recorded which writes a rewind takes back, and may have taken back some that this one "+
					"concerns: go back no further than its commit, %d, rewind its keys without a filter, or let the rewind cut transactions, "+
					"which leaves those keys as they are", id, w.At)
			}
			// Nothing in its own key is why the row stays, or goes.
			dragged := w.Role == Leaves && !w.Flips && i >= covered || w.Role == Returns && w.Flips && !concerned
			if dragged && strings.HasPrefix(w.By.Tag, importTagPrefix) {
				doubt = pb.Errorf(pb.Code_REFUSED, "the import of %d was made before Ebb recorded that rows stand alone, so some of its rows would "+
					"share the fate of others: let the rewind cut transactions, which decides each row by itself", w.At)
			}
		}
		concerned = concerned || w.Role == Leaves || w.Flips
	}
	return doubt
}

// Format1Exposure returns why an undo that keeps transactions whole cannot be sure of the key, or nil. The undone rewind may have
// switched a version of an earlier one together with the writes that this had taken back. If the version is to be off,
// nothing says which of those should be on. covers reports whether the key has such a version, whatever becomes of it.
func (c *Chain) Format1Exposure() (covers bool, doubt *pb.Error) {
	concerned, on := false, false
	for i := range c.Writes {
		w := &c.Writes[i]
		if !w.Role.Open() {
			continue
		}
		if id, ok := strings.CutPrefix(w.By.Tag, pb.RewindTagPrefix); ok && w.Count == Unknown && concerned {
			if covers = true; on && w.On == w.Flips {
				doubt = pb.Errorf(pb.Code_REFUSED, "rewind %s was made before Ebb recorded which writes a rewind takes back, and some of its keys have changed since, "+
					"so the undo could bring back what it repaired: let the undo cut transactions, which decides each key by itself", id)
			}
		}
		concerned, on = true, on || w.On != w.Flips
	}
	return covers, doubt
}

// Format1Revival returns the first deletion of format 1 that a rewind takes back, if the key exists afterwards, or else nil.
// A span delete may have passed over the key since then, and left no trace in it.
func (c *Chain) Format1Revival() *Write {
	i := slices.IndexFunc(c.Writes, func(w Write) bool { return w.Count == Unknown && w.Kind == Absent && w.On && w.Flips })
	if i < 0 || c.Replay(0).Kind == Absent {
		return nil
	}
	return &c.Writes[i]
}
