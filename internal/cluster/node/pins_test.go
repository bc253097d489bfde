package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestScansAndOneTenantCannotUseUpThePins(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(1, client.Settings{})
		pin := func(user, name string) error {
			put := &pb.PutPin{Pin: &pb.Pin{Name: name, Spans: []*pb.Span{keys.All()}, At: machines[0].node.Router().Seen()}, Ttl: time.Hour.Microseconds(), NoWait: true}
			_, err := machines[0].node.Router().Any(ctx, &pb.Request{User: user, Op: &pb.Request_PutPin{PutPin: put}})
			return err
		}
		fill := func(user, prefix string) {
			name := func(i int) string { return fmt.Sprintf("%s%016x", prefix, i) }
			for i := range 1000 {
				l.must(pin(user, name(i)))
			}
			l.driver.Sleep(3 * time.Second)
			l.check(pb.Is(pin(user, name(1000)), pb.Code_LIMIT), "there is no limit on %s", prefix)
			l.must(pin(user, name(1)))
		}
		fill("", "scan/")
		l.must(pin("", "preview/0000000000000001"))
		fill("tenant", "mine-")
		l.must(pin("support", "INC-88"))
		l.must(pin("support", "scan/ffffffffffffffff"))
	})
}

func TestPolicyFromANodeThatIsCutOffSaysSo(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{})
		c := l.client(machines[0])
		policy, err := c.Policy(ctx)
		l.check(err == nil && !policy.Stale, "got %+v, %v", policy, err)
		l.isolate(machines[0])
		l.driver.Sleep(2 * time.Second)
		policy, err = c.Policy(ctx)
		l.check(err == nil && policy.Stale, "got %+v, %v", policy, err)
	})
}
