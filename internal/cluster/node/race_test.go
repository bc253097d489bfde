package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// rivals is two nodes that each take another voter of one range for dead, though both voters run.
type rivals struct {
	at     [2]*machine
	voters [2]uint32
}

// rivals makes a cluster of nine, in which neither the two nodes nor the two voters have a part in the meta range.
func (l *lab) rivals() (r rivals, _ *client.Client) {
	machines, c := l.cluster(9, client.Settings{}, alphabet()...)
	l.healthy(c, active(9)...)
	const metaVoters = 5
	for _, rg := range l.ranges(c) {
		if voters := slices.DeleteFunc(rg.Voters, func(id uint32) bool { return id <= metaVoters }); len(voters) == 2 {
			rest := slices.DeleteFunc([]uint32{6, 7, 8, 9}, func(id uint32) bool { return slices.Contains(voters, id) })
			for _, id := range voters { // or their ranges would go unreported
				l.must(c.SetNodeState(ctx, id, client.Draining))
			}
			l.driver.Sleep(10 * time.Second)
			return rivals{[2]*machine{machines[rest[0]-1], machines[rest[1]-1]}, [2]uint32(voters)}, c
		}
	}
	l.check(false, "no range has two voters outside the meta range")
	return r, c
}

// misses reports whether a message is a rival's greeting to the voter that it takes for dead.
func (r rivals) misses(from string, message any) bool {
	req, _ := message.(*pb.Request)
	return req.GetHello() != nil && (from == r.at[0].address && req.Node == r.voters[0] || from == r.at[1].address && req.Node == r.voters[1])
}

// ask has a rival give its voter up, in one try.
func (r rivals) ask(l *lab, i int, abandon bool) *pb.Error {
	var resp *pb.Response
	set := &pb.SetNode{Node: r.voters[i], State: pb.Node_LOST, AbandonRanges: abandon}
	r.at[i].node.Handle(&pb.Request{TimeoutMs: 30_000, Op: &pb.Request_SetNode{SetNode: set}}, func(answer *pb.Response) { resp = answer })
	l.asSoonAs(func() bool { return resp != nil })
	return resp.Error
}

// Either loss passes alone. Together, each has its proof before either is declared.
func TestRacingLossesLeaveEveryMajority(t *testing.T) {
	for _, calls := range [][]int{{0}, {1}, {0, 1}} {
		t.Run(fmt.Sprint(calls), func(t *testing.T) {
			inLab(t, func(l *lab) {
				r, c := l.rivals()
				l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
					if req, _ := message.(*pb.Request); req.GetMeta() && req.GetTxn() != nil && (from == r.at[0].address || from == r.at[1].address) {
						return time.Second, false
					}
					return 0, r.misses(from, message)
				}
				passed, running := 0, sched.NewGroup(l.driver)
				for _, i := range calls {
					running.Go(func() {
						if err := r.ask(l, i, false); err == nil {
							passed++
						} else {
							l.check(err.Code == pb.Code_CONFLICT && strings.Contains(err.Message, "range"), "loss %d gave %v", i, err)
						}
					})
				}
				running.Wait()
				l.check(passed == 1 || passed == 0 && len(calls) == 2, "%d of %d losses have passed", passed, len(calls))
				l.network.Divert = nil
				l.driver.Sleep(10 * time.Second)
				for _, n := range l.status(c).Nodes {
					if n.State == client.Lost {
						passed--
						l.stop(l.machines[n.ID-1])
						l.machines[n.ID-1].fatal = nil
					}
				}
				l.check(passed == 0, "a loss that was refused has been declared")
				for _, key := range alphabet() {
					l.expect(c, key, key)
				}
			})
		})
	}
}

// A loss that abandons ranges gives no notice. It commits while another, which has passed every other check, is on its way to the meta range.
func TestLossIsCheckedAgainAsItCommits(t *testing.T) {
	inLab(t, func(l *lab) {
		r, c := l.rivals()
		var committing bool
		l.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			if from == r.at[0].address && req.GetMeta() && req.GetTxn() != nil { // every try, or a second one overtakes the first
				committing = true
				return time.Second, false
			}
			return 0, r.misses(from, message)
		}
		var first *pb.Error
		running := sched.NewGroup(l.driver)
		running.Go(func() { first = r.ask(l, 0, false) })
		l.asSoonAs(func() bool { return committing })
		l.stop(l.machines[r.voters[1]-1])
		second := r.ask(l, 1, true)
		l.check(second == nil, "the second loss gave %v", second)
		running.Wait()
		l.check(strings.Contains(first.GetMessage(), "could never serve again"), "the first loss gave %v", first)
		l.network.Divert = nil
		for _, key := range alphabet() {
			l.expect(c, key, key)
		}
	})
}
