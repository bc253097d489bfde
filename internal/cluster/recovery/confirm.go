package recovery

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/backup"
	"github.com/ebbkv/ebb/internal/cluster/check"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
)

// Confirm reopens what a recovery of the meta range has left closed. It refuses a URL that has no backup of this cluster, as a mistyped one,
// and one that lists an erasure which the cluster has lost.
func (s *Service) Confirm(ctx context.Context, call *pb.Call, c *pb.ConfirmRecovery) error {
	for _, url := range c.Urls {
		plan, err := s.latestBackup(ctx, url)
		if err == nil {
			err = backup.CheckErasures(ctx, s.Meta, url, plan.Inheritance.Erasures)
		}
		if err != nil {
			return err
		}
	}
	return s.Meta.For(call).Once(ctx, nil, func(tx *meta.Tx) error {
		if c.Backups {
			backup.ConfirmDestinations(tx, c.Urls)
		}
		if c.Resends {
			rewind.ConfirmResends(tx)
			if err := tx.ConfirmResends(); err != nil {
				return err
			}
		}
		if c.Repairs {
			if err := rewind.ConfirmRepairs(tx); err != nil {
				return err
			}
		}
		if c.Checks {
			check.Confirm(tx)
		}
		if c.Users {
			return tx.ConfirmUsers()
		}
		return nil
	})
}
