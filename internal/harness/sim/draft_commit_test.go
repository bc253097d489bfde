package sim

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// The first call of Commit is cut off later each time, from before its first fix starts until after its second has ended.
func TestInterruptedCommitListsEveryFixAndSaysWhatItMayHaveDone(t *testing.T) {
	playCalmOffice(t, func(o *office) {
		for round, patience := 0, 100*time.Microsecond; ; round, patience = round+1, patience+patience/6 {
			d, calm, busy := o.admin.client.Fixes().Draft(), fmt.Sprint("c-", round), fmt.Sprint("g-", round)
			for _, key := range []string{calm, busy} {
				o.must("a draft", func(ctx context.Context, _ *client.Client) error {
					return d.Update(ctx, toBytes([]string{key}), func([]client.Version) ([]client.Write, error) {
						return []client.Write{putSheet(key, sheet{F: 1})}, nil
					})
				})
			}
			o.commit("good", putSheet(busy, sheet{}))
			ctx, cancel := o.admin.process.WithTimeout(context.Background(), patience)
			fixes, cutOff := d.Commit(ctx, unrecorded)
			cancel()
			o.driver.Sleep(time.Second)
			if errors.Is(cutOff, client.ErrUnavailable) && o.scan(nil, false)[calm] != "" {
				o.fail("fix", "part of the draft has committed, and the error was: %v", cutOff)
			}
			o.must("a commit", func(ctx context.Context, _ *client.Client) error {
				more, err := d.Commit(ctx, unrecorded)
				fixes = append(fixes, more...)
				return err
			})
			listed := map[uint64]bool{}
			for _, fix := range fixes {
				if fix.Fix.Account.Fixed == 1 {
					listed[fix.ID] = true
				}
			}
			if len(listed) != 2 {
				o.fail("fix", "after the error %v, the commits listed %d of the 2 fixes that wrote", cutOff, len(listed))
				return
			} else if cutOff == nil {
				return
			}
		}
	})
}
