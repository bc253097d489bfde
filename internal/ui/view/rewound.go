package view

import "github.com/ebbkv/ebb/client"

// Rewound returns a key as the list of a rewind's changes shows it, and whether it is in that list. A conflict
// that is not rewound is no change, and whoever replays the list must not apply it.
func Rewound(c client.Change) (_ client.Change, listed bool) {
	listed, c.Conflict = !c.Conflict || c.Rewound, false
	return c, listed
}
