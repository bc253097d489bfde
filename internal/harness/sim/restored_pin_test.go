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
