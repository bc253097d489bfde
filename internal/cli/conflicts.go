package cli

import (
	"iter"

	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// listConflicts prints a rewind's conflicts as they stand, and leaves out those that later rewinds have settled.
func (a repairCommands) listConflicts(all iter.Seq2[view.Conflict, error]) error {
	settled := 0
	open := func(yield func(view.Conflict, error) bool) {
		for c, err := range all {
			if err == nil && c.Settled {
				settled++
			} else if !yield(c, err) {
				return
			}
		}
	}
	appendLine := appendConflict
	if a.json {
		appendLine = result.AppendConflict
	}
	n, err := list(a.app, open, func(c view.Conflict) int { return 2 * changeSize(c.Change) }, appendLine)
	if err == nil && settled > 0 {
		a.notef("%s, and %s more that later rewinds have settled", text.Count(n, "key"), text.Number(settled))
	} else if err == nil {
		a.notef("%s", text.Count(n, "key"))
	}
	return err
}

func appendConflict(dst []byte, c view.Conflict) []byte {
	start := len(dst)
	dst = append(append(appendKey(dst, c.Key), '\t'), rewindStyle.Kind(c.Change)...)
	if dst = append(appendVersionValue(append(dst, '\t'), c.Holds), "\t->\t"...); c.Repaired != nil {
		dst = appendVersionValue(dst, *c.Repaired)
	} else {
		dst = append(dst, "(not known)"...)
	}
	return bulk.Unmistakable(append(append(dst, '\t'), view.Tag(rewindStyle.Tag(c.Change))...), start)
}
