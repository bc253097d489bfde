package sim

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func TestPinIsRefusedATimeThatARestoreLeftOut(t *testing.T) {
	playDisaster(t, 30*time.Second, func(c *cluster) {
		at := c.admin.put("", "a").At
		c.admin.put("", "a")
		c.backUp()
		c.inRestored(at, func(heir *cluster) {
			_, err := heir.admin.client.Pin(context.Background(), "lost", []client.Span{client.All()}, client.Timestamp(at+1), time.Second)
			if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.RestoredTo != client.Timestamp(at) {
				t.Errorf("the pin got %v", err)
			}
		})
	})
}

func TestPinThatStartsLikeAReadersIsAPersons(t *testing.T) {
	playDisaster(t, 30*time.Second, func(c *cluster) {
		ctx, names, all := context.Background(), []string{"preview/launch", "scan/audit"}, []client.Span{client.All()}
		for _, name := range names {
			if _, err := c.admin.client.Pin(ctx, name, all, 0, 0); err != nil {
				t.Errorf("%s got %v", name, err)
			}
		}
		at := c.admin.put("", "a").At
		c.admin.put("", "a")
		c.backUp()
		c.inRestored(at, func(heir *cluster) {
			for _, name := range names {
				if err := heir.admin.client.Unpin(ctx, name); err != nil {
					t.Errorf("%s was not restored: %v", name, err)
				}
				_, err := heir.admin.client.Pin(ctx, name, all, client.Timestamp(at+1), time.Second)
				if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.RestoredTo != client.Timestamp(at) {
					t.Errorf("at a time that the restore left out, %s got %v", name, err)
				}
			}
		})
	})
}
