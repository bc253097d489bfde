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
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func (l *lab) allBut(some []*machine) []*machine {
	return slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return slices.Contains(some, m) })
}

// latestClient stands for that client's machine in a partition.
func (l *lab) latestClient() []*machine {
	return []*machine{{address: fmt.Sprint("client", l.clients)}}
}

func (l *lab) eraseKey(c *client.Client, key string) {
	l.t.Helper()
	_, err := c.Erase(ctx, []client.Span{client.Key([]byte(key))}, "asked")
	l.must(err)
}

// givesHistory reports whether a machine gives a key's old value to a client that has heard from no other.
func (l *lab) givesHistory(m *machine, key string, at client.Timestamp) (given bool) {
	get := &pb.Get{Keys: [][]byte{[]byte(key)}, At: int64(at)}
	m.node.Handle(&pb.Request{TimeoutMs: 100, Pinned: true, Op: &pb.Request_Get{Get: get}}, func(resp *pb.Response) { given = resp.Error == nil })
	l.driver.Sleep(200 * time.Millisecond)
	return given
}

func TestLostNodeThatRunsOnGivesNoErasedData(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(4, client.Settings{})
		at := l.put(c, "k", "secret")
		id := l.ranges(c)[0].Leader
		stray := machines[id-1 : id]
		rest := l.allBut(stray)
		reader := l.client(rest...)
		readers := l.latestClient()
		l.expect(reader, "k", "secret")
		l.driver.Sleep(2 * time.Second)

		operator := l.client(rest...)
		l.part(stray, slices.Concat(rest, l.latestClient()))
		l.must(operator.SetNodeState(ctx, id, client.Lost))
		l.eraseKey(operator, "k")
		l.check(!l.givesHistory(stray[0], "k", at), "a client that has reached no other node was given the erased value")
		l.driver.Sleep(2 * time.Second)

		_, err := reader.Policy(ctx) // any call that a member answers
		l.must(err)
		heal := l.part(readers, rest)
		_, err = reader.GetAt(ctx, []byte("k"), at)
		l.refused(err, client.ErrUnavailable)
		l.check(strings.Contains(err.Error(), "has missed an erasure"), "the refusal is %v", err)
		heal()
		_, err = reader.GetAt(ctx, []byte("k"), at)
		l.refused(err, client.ErrErased)
	})
}

// They elect a leader among themselves, whose record of erasures must not pass for complete.
func TestLostNodesThatRestartTogetherGiveNoErasedHistory(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		at := l.put(c, key, "secret")
		for range 2 { // which stores that the first is committed
			l.driver.Sleep(2 * time.Second)
			l.put(c, key, "later")
		}
		back := l.machinesOf(dead.Voters)
		l.check(l.givesHistory(back[0], key, at), "a member gives no history")
		l.recover(c, client.RecoverOptions{Lost: dead.Voters, AllowEmpty: true})
		l.eraseKey(c, key)
		l.part(back, l.allBut(back))
		l.start(back...)
		for i := range 90 {
			l.check(!l.givesHistory(back[i%3], key, at), "%s gave erased history", back[i%3].address)
		}
	})
}

// They cannot tell this from an outage of the meta range, through which they must serve.
func TestLostNodesThatRunOnTogetherGiveErasedHistory(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.apartFromMeta()
		at := l.put(c, key, "secret")
		l.driver.Sleep(2 * time.Second)
		strays := l.machinesOf(dead.Voters)
		operator := l.client(l.allBut(strays)...)
		l.part(strays, slices.Concat(l.allBut(strays), l.latestClient()))
		l.driver.Sleep(10 * time.Second)
		_, err := operator.Recover(ctx, client.RecoverOptions{Lost: dead.Voters, AllowEmpty: true})
		l.must(err)
		l.eraseKey(operator, key)
		var verdict error
		if l.givesHistory(strays[0], key, at) {
			verdict = errors.New("a lost node has given the erased value")
		}
		knownbug.Shows(l.t, "given the erased value", verdict)
	})
}

func TestNodeThatWasOnceTrustedStopsGivingHistoryWhenCutOff(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{})
		at := l.put(c, "k", "secret")
		l.stop(machines...)
		l.start(machines[0])
		l.driver.Sleep(5 * time.Second)
		status, err := c.NodeStatus(ctx, 1)
		l.must(err)
		l.must(c.Trust(ctx, *status.Waiting))
		l.start(machines[1:]...)
		l.healthy(c, active(3)...)
		l.check(l.givesHistory(machines[0], "k", at), "a member gives no history")
		l.isolate(machines[0])
		l.check(!l.givesHistory(machines[0], "k", at), "it gives history alone")
	})
}
