package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// deafen keeps a machine from hearing the settings, by losing its reports.
func (l *lab) deafen(m *machine) {
	l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		return 0, from == m.address && req.GetReport() != nil
	}
}

func TestNodeWithAnOldDiskKeepsACounterFromFalling(t *testing.T) {
	for _, declared := range []string{"by a request", "by a request that was cut short", "before a split"} {
		t.Run(declared, func(t *testing.T) {
			inLab(t, func(l *lab) {
				c, rg, prefix := l.atRest()
				voters, counter := l.machinesOf(rg.Voters), prefix+"/n"
				old := voters[0]
				l.stop(old)
				disk := l.copyDisk(old)
				l.start(old)
				l.driver.Sleep(5 * time.Second)
				l.tagged(c, "app", addTo(counter, 1000))
				if declared == "by a request that was cut short" {
					l.loseLogCounters(voters)
					l.declarationIsUnsure(l.client(l.machines[0]), prefix+"/", fmt.Sprint("range ", rg.ID))
				} else {
					l.declareCounters(c, prefix+"/")
				}
				if declared == "before a split" {
					l.must(c.Split(ctx, []byte(prefix+"/")))
				}

				l.stop(old)
				old.disk = disk
				l.deafen(old)
				l.start(old)
				for round := range 8 { // which passes the leadership around
					l.driver.Sleep(5 * time.Second)
					_, err := c.Put(ctx, []byte(counter), []byte("1"))
					l.refused(err, client.ErrInvalid)
					l.stop(voters[1+round%2])
					l.driver.Sleep(3 * time.Second)
					l.start(voters[1+round%2])
				}
			})
		})
	}
}

// Transactions on a busy key commit in groups. Their home judges them all, and need not have the counter's rules.
func TestNodeThatHasNotHeardADeclarationLetsNoNumberBeDrawnTwice(t *testing.T) {
	for deaf := range 2 {
		t.Run([]string{"it leads the counter", "it leads the invoices"}[deaf], func(t *testing.T) {
			inLab(t, func(l *lab) {
				c, first, _ := l.atRest()
				ranges := l.ranges(c)[1:]
				apart := func(r client.Range) bool { return r.Leader != first.Leader && r.Leader > 5 }
				first = ranges[slices.IndexFunc(ranges, apart)]
				second := ranges[slices.IndexFunc(ranges, apart)]
				counter, invoice := string(first.Span.Start)+"/n", string(second.Span.Start)+"/invoice"
				l.deafen(l.machinesOf([]uint32{first.Leader, second.Leader})[deaf])
				l.declareCounters(c, counter)

				won, racers := map[int]int{}, sched.NewGroup(l.driver)
				for racer := range 8 {
					racers.Go(func() {
						for n := 1; n <= 100; n++ {
							_, err := c.Txn(ctx, client.Txn{Then: []client.Write{setTo(invoice, racer), setTo(counter, n)}})
							l.check(err == nil || errors.Is(err, client.ErrInvalid), "%v", err)
							if err == nil {
								won[n]++
							}
							l.check(won[n] <= 1, "%d was drawn twice", n)
						}
					})
				}
				racers.Wait()
				l.expect(c, counter, "100")
			})
		})
	}
}

// loseLogCounters keeps the range on some machines from being asked to log the rules.
func (l *lab) loseLogCounters(voters []*machine) {
	l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		return 0, req.GetLogCounters() != nil || req.GetConfigure() != nil && slices.Contains(addresses(voters), to)
	}
}

func (l *lab) declarationIsUnsure(c *client.Client, prefix, why string) {
	l.t.Helper()
	_, err := c.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{[]byte(prefix)}})
	l.check(errors.Is(err, client.ErrUnknownOutcome) && strings.Contains(err.Error(), "is recorded") && strings.Contains(err.Error(), why), "it ended in %v", err)
}

// Below cluster version 7 no range logs the rules, so every node must have saved them.
func TestDeclarationInAnUpgradeNamesANodeThatHasNotHeardIt(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		l.stop(machines[0])
		machines[0].versions = &pb.Versions{Oldest: pb.Version6, Newest: pb.Version6}
		l.start(machines[0])
		c := l.client(machines...)
		l.must(c.Init(ctx, client.InitOptions{}))
		l.stop(machines[2])
		l.driver.Sleep(5 * time.Second)
		l.declarationIsUnsure(c, "n/", "not confirmed")
		l.start(machines[2])
		l.driver.Sleep(5 * time.Second)
		l.declareCounters(c, "n/")
	})
}
