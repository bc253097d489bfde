package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Staging takes a second, and two of the fix's rows are erased in each.
func TestFixCommitsBesideSteadyErasures(t *testing.T) {
	inLab(t, func(l *lab) {
		const rows = 60
		c := l.besideOneRange()
		row := func(i int) []byte { return fmt.Appendf(nil, "row/%02d", i) }
		var writes []client.Write
		for i := range rows + 2 {
			writes = append(writes, client.Put(row(i), []byte(`{"tax":0}`)))
		}
		l.tagged(c, "app", writes...)
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetFixWork() != nil || req.GetStage() != nil {
				return time.Second, false
			}
			return 0, false
		}
		job, err := c.Fixes().Start(ctx, client.FixPlan{Spans: []client.Span{client.Prefix([]byte("row/"))}, Set: &client.Set{Assignments: []string{"tax=1"}}})
		l.must(err)
		for i := 1; i <= rows; i++ {
			l.driver.Sleep(500 * time.Millisecond)
			_, err = c.Erase(ctx, []client.Span{client.Key(row(i))}, "asked")
			l.must(err)
		}
		job, err = c.GetRewind(ctx, job.ID)
		l.must(err)
		if job.At == 0 {
			t.Fatalf("it has not committed: %v", job.Setbacks)
		}
		l.expect(c, string(row(0)), `{"tax":1}`)
	})
}
