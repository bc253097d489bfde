package node_test

import (
	"context"
	"errors"
	"iter"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Each caller starts its fix unless it sees one with the same reason. Plain starts go on beside them, so that ids are reserved too.
func TestStartsInTurnSeeEachOthersJobs(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{})
		l.put(c, "once", `{"n":0}`)
		l.put(c, "each", `{"n":0}`)
		raise := func(key string) client.FixPlan {
			return client.FixPlan{Spans: []client.Span{client.Key([]byte(key))}, NoCounters: true, Reason: key, Set: &client.Set{Assignments: []string{"n=value.n+1"}}}
		}
		callers, decisions := sched.NewGroup(l.driver), 0
		for i := range 6 {
			own := l.client(machines[i%3])
			callers.Go(func() {
				_, err := own.Fixes().Run(ctx, raise("each"))
				l.must(err)
			})
			callers.Go(func() {
				l.must(client.StartInTurn(ctx, own, func(ctx context.Context, jobs iter.Seq2[client.Rewind, error]) error {
					decisions++
					for job, err := range jobs {
						if err != nil || job.Reason == "once" {
							return err
						}
					}
					_, err := own.Fixes().Run(ctx, raise("once"))
					return err
				}))
			})
		}
		callers.Wait()
		started := map[string]int{}
		for job, err := range c.Rewinds(ctx) {
			l.must(err)
			started[job.Reason]++
		}
		l.check(started["once"] == 1 && started["each"] == 6, "the jobs are %v", started)
		l.check(decisions > 6, "no start was refused")
	})
}

func TestStartInTurnPassesOnOtherConflicts(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{})
		decisions := 0
		err := client.StartInTurn(ctx, c, func(context.Context, iter.Seq2[client.Rewind, error]) error {
			decisions++
			return client.ErrConflict
		})
		l.check(errors.Is(err, client.ErrConflict) && decisions == 1, "%d decisions ended in %v", decisions, err)
	})
}
