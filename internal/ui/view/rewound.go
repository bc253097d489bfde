package view

import (
	"iter"

	"github.com/ebbkv/ebb/client"
)

// Rewound yields those of a rewind's changes that give a key a version. A conflict that is not
// rewound is no change, and whoever replays the list must not apply it.
func Rewound(changes iter.Seq2[client.Change, error]) iter.Seq2[client.Change, error] {
	return func(yield func(client.Change, error) bool) {
		for c, err := range changes {
			if err == nil && c.Conflict && !c.Rewound {
				continue
			}
			if c.Conflict = false; !yield(c, err) {
				return
			}
		}
	}
}
