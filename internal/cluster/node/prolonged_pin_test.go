package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestReadUnderAProlongedPinWaitsForTheMetaRange(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(9, client.Settings{Retention: 5 * time.Second}, alphabet()...)
		ranges := l.ranges(c)[1:]
		var down []*machine
		for _, member := range machines[0].node.Router().Directory().Meta().Range.Members[:3] {
			down = append(down, machines[member.Node-1])
			ranges = slices.DeleteFunc(ranges, func(r client.Range) bool { return slices.Contains(r.Voters, member.Node) })
		}
		spans := []client.Span{ranges[0].Span}
		at, err := c.Put(ctx, spans[0].Start, []byte("v"))
		l.must(err)
		_, err = c.Pin(ctx, "incident", spans, at, 30*time.Second)
		l.must(err)
		readAfter := func(pause time.Duration) error {
			l.driver.Sleep(pause)
			_, err := c.Scan(ctx, spans, client.ScanOptions{At: at}).Collect()
			return err
		}
		l.stop(down...)
		l.must(readAfter(20 * time.Second))
		knownbug.Shows(t, "cannot learn whether the window or a pin holds it", readAfter(15*time.Second))
		l.start(down...)
		l.must(readAfter(10 * time.Second))
	})
}
