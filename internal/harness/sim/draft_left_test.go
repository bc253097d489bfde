package sim

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// The key sorts after the draft's other one.
func TestDraftNeverDropsATransactionInSilence(t *testing.T) {
	const key = "p0"
	commit := func(o *office, why string) (fixes []client.Rewind) {
		ctx, d := context.Background(), o.admin.client.Fixes().Draft()
		for _, key := range []string{"c0", key} {
			o.eventually("a drafted transaction", func() error {
				return d.Transact(ctx, func(*client.DraftReader) ([]client.Write, error) {
					return []client.Write{putSheet(key, sheet{F: 1})}, nil
				})
			})
		}
		fixes, err := d.Commit(ctx, unrecorded)
		if !strings.Contains(fmt.Sprint(err), why) || len(fixes) == 0 || fixes[0].Fix.Account.Kept != 1 {
			o.fail("fix", "the commit made %d fixes, and ended in %v", len(fixes), err)
		}
		return fixes
	}
	t.Run("of a left key", func(t *testing.T) {
		playCalmOffice(t, func(o *office) {
			o.must("the settings", func(ctx context.Context, c *client.Client) error {
				_, err := c.AlwaysLeave(ctx, [][]byte{[]byte(key)}, nil)
				return err
			})
			id := commit(o, "leave these keys")[0].ID
			o.must("the conflicts", func(ctx context.Context, c *client.Client) error {
				listed, err := c.Fixes().Changes(ctx, id, client.FixChangeOptions{ConflictsOnly: true}).Collect()
				if err == nil && (len(listed) != 1 || listed[0].Conflict.Reason != client.LeftKey) {
					o.fail("fix", "the conflicts are %+v", listed)
				}
				return err
			})
		})
	})
	t.Run("of an erased key", func(t *testing.T) {
		playCalmOffice(t, func(o *office) {
			o.erased = key
			o.eventually("the erasure", o.erase)
			commit(o, "have been erased")
		})
	})
}
