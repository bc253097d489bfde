package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestDraftsCommitFindsAFixWhoseStartWentUnanswered(t *testing.T) {
	playChecks(t, func(o *office) {
		var d *client.Draft
		o.must("a draft", func(ctx context.Context, c *client.Client) error {
			d = c.Fixes().Draft()
			return d.Transact(ctx, func(*client.DraftReader) ([]client.Write, error) { return []client.Write{putNumber("k/1", 1)}, nil })
		})
		o.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			resp, _ := message.(*pb.Response)
			return 0, resp.GetJob() != nil
		}
		o.must("a commit that is not answered", func(ctx context.Context, _ *client.Client) error {
			if fixes, err := d.Commit(ctx, unrecorded); len(fixes) > 0 || !errors.Is(err, client.ErrUnknownOutcome) {
				o.fail("scenario", "the commit returned %v, %v", fixes, err)
			}
			return nil
		})
		o.network.Divert = nil
		o.must("another commit", func(ctx context.Context, _ *client.Client) error {
			fixes, err := d.Commit(ctx, unrecorded)
			if err == nil && (len(fixes) != 1 || fixes[0].ID != 1 || fixes[0].Fix.Account.Fixed != 1) {
				o.fail("fix", "the commit lists %+v, and not the fix that did the work", fixes)
			}
			return err
		})
	})
}
