package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The release of a reader's pin has no entry in the audit log, so no pin that has one for its adding may bear such a name.
func TestLastingPinIsRefusedAReadersName(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(1, client.Settings{})
		router := machines[0].node.Router()
		for _, name := range []string{"scan/0123456789abcdef", "preview/0123456789abcdef"} {
			pin := func(ttl time.Duration) error {
				put := &pb.PutPin{Pin: &pb.Pin{Name: name, Spans: []*pb.Span{keys.All()}, At: router.Seen()}, Ttl: ttl.Microseconds(), NoWait: true}
				_, err := router.Any(ctx, &pb.Request{Op: &pb.Request_PutPin{PutPin: put}})
				return err
			}
			for _, ttl := range []time.Duration{0, 25 * time.Hour} {
				err := pin(ttl)
				l.check(pb.Is(err, pb.Code_INVALID), "%s for %v got %v", name, ttl, err)
			}
			l.must(pin(time.Minute))
		}
	})
}
