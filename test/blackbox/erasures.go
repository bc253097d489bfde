package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/secret"
)

// The local cluster erases tenants of its own through every fault, beside the keys that are judged. All hold one secret.

// tenantLife lets a tenant's secret get into backups, snapshots and copies of disks.
const tenantLife = 3 * time.Second

func (r *runner) secret() secret.Secret { return secret.New(rand.New(rand.NewPCG(r.seed, 0))) }

// startErasing erases one tenant after another. Its result waits for the last, so the cluster should have healed.
func (r *runner) startErasing(ctx context.Context) (finish func() error) {
	return r.repeat(ctx, "tenants erased", func(number int) error { return r.writeAndErase(ctx, fmt.Appendf(nil, "tenant/%d/", number)) })
}

func (r *runner) writeAndErase(ctx context.Context, tenant []byte) error {
	ctx, cancel := context.WithTimeout(ctx, r.round+2*r.patience)
	defer cancel()
	var written client.Timestamp
	err := persist(ctx, func() (err error) { written, err = r.admin.Put(ctx, tenant, r.secret().Value); return err })
	if err == nil {
		time.Sleep(tenantLife)
		err = persist(ctx, func() error { _, err := r.admin.Erase(ctx, []client.Span{client.Prefix(tenant)}, "a test"); return err })
	}
	if err == nil {
		err = persist(ctx, func() error { return checkHidden(ctx, r.admin, tenant, written) })
	}
	if err != nil {
		return fmt.Errorf("erasing %s: %w", tenant, err)
	}
	return nil
}

// checkHidden reads a tenant as of a timestamp, which may have left the window by now.
func checkHidden(ctx context.Context, c *client.Client, tenant []byte, at client.Timestamp) error {
	listing := c.Scan(ctx, []client.Span{client.Prefix(tenant)}, client.ScanOptions{At: at})
	rows, err := listing.Collect()
	if err == nil && (len(rows) > 0 || len(listing.Erased()) == 0) {
		err = fmt.Errorf("a scan has %d rows, and names %d erased spans", len(rows), len(listing.Erased()))
	}
	if err != nil && !errors.Is(err, client.ErrTooOld) {
		return err
	}
	if _, err := c.Get(ctx, tenant); !errors.Is(err, client.ErrErased) {
		return errors.Join(errors.New("a get does not answer that the key is erased"), err)
	}
	return nil
}

// checkPurged waits for every erasure to be purged, and then searches the nodes' files.
func (r *runner) checkPurged(ctx context.Context) error {
	err := r.await(ctx, "purge", func(ctx context.Context) error {
		erasures, err := r.admin.Erasures(ctx)
		for _, e := range erasures {
			if e.State != client.Purged {
				return fmt.Errorf("erasure %d waits for %s", e.ID, e.WaitingFor)
			}
		}
		return err
	})
	for node := 0; err == nil && node < r.nodes; node++ {
		var files []string
		if files, err = r.secret().Files(vfs.Default, r.cluster.DataDir(node)); len(files) > 0 {
			err = fmt.Errorf("a value that was purged is in %v", files)
		}
	}
	return err
}
