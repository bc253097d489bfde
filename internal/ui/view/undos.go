package view

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// Undo is a committed undo of a rewind, or of one of that rewind's undos.
type Undo struct {
	client.Rewind
	// Redoes says that it put the first rewind back in force.
	Redoes bool
	// of is the kind of repair that it undoes.
	of string
}

// Kind returns "fix" or "rewind".
func Kind(r client.Rewind) string {
	if r.Fix != nil {
		return "fix"
	}
	return "rewind"
}

// Effect follows the undo's name in a sentence.
func (u Undo) Effect() string {
	effect := fmt.Sprintf("has since undone %s %d", u.of, u.Undoes)
	if n := u.Account.Kept; n > 0 {
		effect += ", but for " + text.Count(n, "transaction")
	}
	return effect
}

// Undos returns those of a rewind that changed anything, in commit order. The last says whether the rewind stands.
func Undos(ctx context.Context, db *client.Client, r client.Rewind) ([]Undo, error) {
	later, err := laterRewinds(ctx, db, r)
	return undosAmong(later, r), err
}

// laterRewinds returns those that were started after one and have committed, in commit order.
func laterRewinds(ctx context.Context, db *client.Client, r client.Rewind) (later []client.Rewind, _ error) {
	for other, err := range db.Rewinds(ctx) { // newest first
		if err != nil {
			return nil, err
		}
		if other.ID <= r.ID {
			break
		}
		if other.Committed() && other.Fix == nil {
			later = append(later, other)
		}
	}
	slices.SortFunc(later, func(a, b client.Rewind) int { return cmp.Compare(a.At, b.At) })
	return later, nil
}

func undosAmong(later []client.Rewind, r client.Rewind) (undos []Undo) {
	inForce := map[uint64]bool{r.ID: true} // after each of the rewinds that descend from r
	for _, u := range later {
		idle := u.Counted && u.Account.Undone+u.Account.Cut == 0
		if was, descends := inForce[u.Undoes]; descends && !idle {
			undo := Undo{u, !was, "rewind"}
			if u.Undoes == r.ID {
				undo.of = Kind(r)
			}
			inForce[u.ID], undos = !was, append(undos, undo)
		}
	}
	return undos
}
