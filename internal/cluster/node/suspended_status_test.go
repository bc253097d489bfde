package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestStatusNamesWhatARecoveryLeftToConfirm(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(6, client.Settings{})
		l.must(c.AddUser(ctx, client.User{Name: "support"}, client.NewToken()))
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2, 4}, AllowEmpty: true})
		l.names(c, "users_suspended", "ebb ranges confirm users")
		l.names(c, "backups_unconfirmed", "ebb ranges confirm backups")
		l.names(c, "checks_unconfirmed", "ebb ranges confirm checks")
		l.must(c.ConfirmUsers(ctx))
		l.must(c.ConfirmChecks(ctx))
		l.must(c.ConfirmBackups(ctx))
		l.within(time.Minute, func() error {
			if left := l.status(c).Problems; len(left) > 0 {
				return fmt.Errorf("status has %v", left)
			}
			return nil
		})
	})
}
