package traffic

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// Several administrators change one user's grants, and the pins, at once. Each adds an item of a new name, lists
// the items, and removes its own.
const (
	administrators = 4
	// managed is the user. Nobody logs in as it.
	managed = "blackbox-managed"
)

// shelf is a list that administrators share. Its items' names start with its own.
type shelf struct {
	name        string
	add, remove func(ctx context.Context, n native, item string) error
	list        func(ctx context.Context, n native) ([]string, error)
}

func grantOf(item string) client.Grant {
	return client.Grant{Prefix: []byte(item), Rights: []client.Right{client.CanRead}}
}

var adminShelves = []shelf{{
	name: "grant/",
	add: func(ctx context.Context, n native, item string) error {
		_, err := n.Grant(ctx, managed, grantOf(item))
		return err
	},
	remove: func(ctx context.Context, n native, item string) error {
		_, err := n.Revoke(ctx, managed, grantOf(item))
		return err
	},
	list: func(ctx context.Context, n native) (items []string, err error) {
		users, err := n.Users(ctx)
		for _, u := range users {
			if u.Name == managed {
				items = convert(u.Grants, func(g client.Grant) string { return string(g.Prefix) })
			}
		}
		return items, err
	},
}, {
	name: "pin/",
	add: func(ctx context.Context, n native, item string) error {
		_, err := n.Pin(ctx, item, []client.Span{client.Key([]byte(item))}, 0, 0)
		return err
	},
	remove: func(ctx context.Context, n native, item string) error { return n.Unpin(ctx, item) },
	list: func(ctx context.Context, n native) ([]string, error) {
		policy, err := n.Policy(ctx)
		if policy.Stale { // and so promises nothing
			err = client.ErrUnavailable
		}
		return convert(policy.Pins, func(p client.Pin) string { return p.Name }), err
	},
}}

// administer returns an administrator's act.
func administer(s shelf) func(*worker) {
	var mine string
	return func(w *worker) {
		prefix := w.Space.items() + s.name
		change := func(kind record.Kind, do func(context.Context, native, string) error) record.Outcome {
			op := w.newOp(kind)
			op.Items = []string{mine}
			w.call(op, func(ctx context.Context, _ *record.Op) error {
				err := do(ctx, w.native, mine)
				if kind == record.RemoveItem && (errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrInvalid)) {
					mine, err = "", fmt.Errorf("%w: %s", client.ErrUnavailable, err.Error()) // it is not there, at least not yet
				}
				return err
			})
			return op.Outcome
		}
		if mine == "" {
			mine = fmt.Sprint(prefix, w.lastID.Add(1))
			change(record.AddItem, s.add)
		} else if change(record.RemoveItem, s.remove) == record.OK {
			mine = ""
		}
		op := w.newOp(record.ListItems)
		op.Tag = prefix
		w.call(op, func(ctx context.Context, op *record.Op) error {
			items, err := s.list(ctx, w.native)
			for _, item := range items {
				if strings.HasPrefix(item, prefix) {
					op.Items = append(op.Items, item)
				}
			}
			return err
		})
	}
}
