package node_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

func (m *machine) grants() bool {
	grants, _ := m.node.UsersStanding()
	return grants
}

// part cuts some machines off from the rest, but not from each other or from clients.
func (l *lab) part(side, rest []*machine) (heal func()) {
	var mends []func()
	for _, a := range side {
		for _, b := range rest {
			mends = append(mends, l.network.Cut(a.address, b.address), l.network.Cut(b.address, a.address))
		}
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

func TestNoNodeGoesByARemovedUser(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(8, client.Settings{}, "k")
		for _, cutFor := range []time.Duration{0, 4 * time.Second, 20 * time.Second} {
			l.must(c.AddUser(ctx, client.User{Name: "eve"}, client.NewToken()))
			heal := l.part(machines[6:], machines[:6])
			l.driver.Sleep(cutFor)
			l.must(c.DropUser(ctx, "eve"))
			for range 2 {
				for _, m := range machines {
					l.check(m.grants() == (len(m.node.Users()) == 0), "%s grants: %t, by %v", m.address, m.grants(), m.node.Users())
				}
				l.stop(machines[7])
				l.start(machines[7])
				l.driver.Sleep(10 * time.Second)
			}
			l.check(machines[6].node.CutOff() && !machines[0].node.CutOff(), "the wrong side counts as cut off")
			heal()
			l.asSoonAs(func() bool { return machines[6].grants() && machines[7].grants() })
			l.check(len(machines[7].node.Users()) == 0, "the user is back")
			l.healthy(c, active(8)...)
		}
	})
}

// So many could vouch for each other.
func TestARemovalNamesTheNodesThatItCannotDoWithout(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(8, client.Settings{}, "k")
		l.must(c.AddUser(ctx, client.User{Name: "eve"}, client.NewToken()))
		l.part(machines[5:], machines[:5])
		err := l.client(machines[:5]...).DropUser(ctx, "eve")
		l.refused(err, client.ErrUnknownOutcome)
		l.check(strings.Contains(err.Error(), machines[6].address+")"), "%v", err)
	})
}

func TestUsersAreServedWhileTheMetaRangeIsDown(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(8, client.Settings{}, "k")
		behind := machines[7]
		l.stop(behind)
		l.must(c.AddUser(ctx, client.User{Name: "ann"}, client.NewToken()))
		l.stop(machines[:4]...)
		l.start(behind)
		l.asSoonAs(behind.grants)
		l.check(len(behind.node.Users()) == 1, "a restarted node goes by the users on its disk")
		for range 300 {
			l.driver.Sleep(100 * time.Millisecond)
			for _, m := range machines[4:] {
				l.check(m.grants() && !m.node.CutOff(), "%s refuses users", m.address)
			}
		}
	})
}

func TestNoNodeDeniesANewUser(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "k")
		for i, m := range machines {
			l.driver.Sleep(5 * time.Second)
			heal := l.isolate(m)
			l.must(l.client(machines[(i+1)%3]).AddUser(ctx, client.User{Name: m.address}, client.NewToken()))
			_, denies := m.node.UsersStanding()
			l.check(!denies, "%s has not heard of the user, and would deny it", m.address)
			heal()
		}
	})
}

func TestNodesThatAreCutOffTogetherDoNotDenyANewUser(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(5, client.Settings{}, "k")
		heal := l.part(machines[3:], machines[:3])
		l.driver.Sleep(6 * time.Second)
		l.must(l.client(machines[:3]...).AddUser(ctx, client.User{Name: "ann"}, client.NewToken()))
		for i, m := range machines {
			grants, denies := m.node.UsersStanding()
			l.check(grants && denies == (i < 3), "%s grants: %t, and denies: %t, by %v", m.address, grants, denies, m.node.Users())
		}
		heal()
		l.asSoonAs(func() bool {
			_, denies := machines[4].node.UsersStanding()
			return denies
		})
		l.check(len(machines[4].node.Users()) == 1, "it denies before it has heard of the user")
	})
}

// After a restart, it and the stopped node would vouch for each other's old users.
func TestANodeDoesNotConfirmARemovalThatItCannotSave(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "k")
		c, full := l.client(machines[0]), machines[1]
		for _, name := range []string{"eve", "ivy"} {
			l.must(c.AddUser(ctx, client.User{Name: name}, client.NewToken()))
		}
		full.full = true
		l.must(c.AddUser(ctx, client.User{Name: "ann"}, client.NewToken()))
		l.healthy(c, active(3)...)
		l.must(c.DropUser(ctx, "ivy")) // it can do without one node

		l.stop(machines[2])
		err := c.DropUser(ctx, "eve")
		l.refused(err, client.ErrUnknownOutcome)
		l.check(strings.Contains(err.Error(), full.address+")"), "%v", err)

		full.full = false
		l.must(c.DropUser(ctx, "ann"))
		l.stop(machines...)
		l.start(machines[1:]...)
		for _, m := range machines[1:] {
			l.asSoonAs(m.grants)
			l.check(len(m.node.Users()) == 0, "%s goes by %v", m.address, m.node.Users())
		}
	})
}
