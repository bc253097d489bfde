package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func init() {
	faults = append(faults, fault{2, "concurrent administrators", func(c *cluster, _ *machine) func() {
		if c.counts["administrators"] > 0 { // a second team would know nothing of the first's changes
			return nil
		}
		t := c.newTeam()
		stop := t.work(60 * time.Millisecond)
		return func() {
			stop()
			_ = t.review(c.admin) // it may fail, like any call
		}
	}})
}

// team is administrators who work on the same records at once. Each has facts of its own in them, which
// the others' changes must leave alone: a right of one shared user, a user, a pin, and perhaps a setting.
type team struct {
	*cluster
	members   []*actor
	registers map[string]*check.Register
	// held is all that the pin which they all renew has been known to hold.
	held client.Pin
	// serial makes each value of a setting new.
	serial int
}

const (
	sharedName = "shared"
	present    = "present"
)

// teamSpans are keys that no run writes, so the team's pins keep no history that a check waits to see go.
var teamSpans = []client.Span{client.Key([]byte("team"))}

func (c *cluster) newTeam() *team {
	t := &team{cluster: c, registers: map[string]*check.Register{}}
	register := func(name string, value any) { t.registers[name] = check.NewRegister(name, fmt.Sprint(value)) }
	register("range size", c.settings.RangeBytes)
	register("repair after", c.settings.RepairAfter.Truncate(time.Microsecond))
	for range 3 {
		a := c.newActor()
		for _, fact := range []string{"right ", "user ", "pin "} {
			register(fact+a.address, "")
		}
		t.members = append(t.members, a)
		c.counts["administrators"]++
	}
	return t
}

// work keeps every member busy, with a pause between its calls, until stop is called.
func (t *team) work(pause time.Duration) (stop func()) {
	group, stopped := sched.NewGroup(t.driver), false
	for _, a := range t.members {
		group.Go(func() {
			for !stopped {
				a.timeout = pick(t.world, 100*time.Millisecond, time.Second, time.Second)
				pick(t.world, t.changeRight, t.changeRight, t.changeUser, t.changeToken, t.changePin, t.renewPin, t.changeSetting)(a)
				if t.world.OneIn(2) {
					_ = t.review(a) // it may fail, like any call
				}
				a.process.Sleep(t.world.Between(0, 2*pause))
			}
		})
	}
	return func() { stopped = true; group.Wait() }
}

// set makes a call that sets a register to a value.
func (t *team) set(a *actor, name, value string, call func(ctx context.Context) error) {
	ctx, cancel := a.context()
	defer cancel()
	change := &check.Assignment{Value: value, Began: t.witness.clock}
	a.begin(&change.Call)
	t.registers[name].Add(change)
	err := call(ctx)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrInvalid) {
		err = errors.Join(client.ErrUnavailable, err) // it was so already, and nothing was changed
	}
	if a.finish(&change.Call, err); err == nil {
		t.counts["records changed"]++
	}
	a.show(&change.Call, []any{name, value, err})
}

// toggle makes a fact present or absent.
func (t *team) toggle(a *actor, fact string, add, remove func(ctx context.Context) error) {
	if t.world.OneIn(2) {
		t.set(a, fact+a.address, present, add)
	} else {
		t.set(a, fact+a.address, "", remove)
	}
}

func (t *team) token() string { return fmt.Sprint(t.driver.Uint64()) }

func (t *team) changeRight(a *actor) {
	right := client.Grant{Prefix: []byte(a.address), Rights: []client.Right{client.CanWrite}}
	t.toggle(a, "right ", func(ctx context.Context) error {
		_, err := a.client.Grant(ctx, sharedName, right)
		if errors.Is(err, client.ErrNotFound) {
			return a.client.AddUser(ctx, client.User{Name: sharedName, Grants: []client.Grant{right}}, t.token())
		}
		return err
	}, func(ctx context.Context) error {
		_, err := a.client.Revoke(ctx, sharedName, right)
		return err
	})
}

func (t *team) changeUser(a *actor) {
	t.toggle(a, "user ",
		func(ctx context.Context) error { return a.client.AddUser(ctx, client.User{Name: a.address}, t.token()) },
		func(ctx context.Context) error { return a.client.DropUser(ctx, a.address) })
}

// changeToken sets no register: it must neither bring a user back nor touch its rights.
func (t *team) changeToken(a *actor) {
	ctx, cancel := a.context()
	defer cancel()
	err := a.client.SetToken(ctx, pick(t.world, sharedName, pick(t.world, t.members...).address), t.token())
	a.logf(a.address, "new token: %v", err)
}

func (t *team) changePin(a *actor) {
	t.toggle(a, "pin ", func(ctx context.Context) error {
		_, err := a.client.Pin(ctx, a.address, teamSpans, 0, 0)
		return err
	}, func(ctx context.Context) error { return a.client.Unpin(ctx, a.address) })
}

func (t *team) renewPin(a *actor) {
	ctx, cancel := a.context()
	defer cancel()
	before := t.held
	// Every lifetime outlasts a step of the clocks.
	pin, err := a.client.Pin(ctx, sharedName, teamSpans, 0, t.world.Between(1000*time.Hour, 2000*time.Hour))
	if err != nil {
		return
	}
	if before.At != 0 && (pin.At != before.At || pin.Expires < before.Expires) {
		t.fail("renewed pin holds less", "%+v became %+v", before, pin)
	}
	t.held.At, t.held.Expires = pin.At, max(t.held.Expires, pin.Expires)
}

func (t *team) changeSetting(a *actor) {
	configure := func(name string, value any, s client.Settings) {
		t.set(a, name, fmt.Sprint(value), func(ctx context.Context) error {
			_, err := a.client.Configure(ctx, s)
			return err
		})
	}
	if t.serial++; t.world.OneIn(2) {
		size := t.settings.RangeBytes + uint64(t.serial)
		configure("range size", size, client.Settings{RangeBytes: size})
	} else {
		after := t.settings.RepairAfter.Truncate(time.Microsecond) + time.Duration(t.serial)*time.Microsecond
		configure("repair after", after, client.Settings{RepairAfter: after})
	}
}

// review reads the records, and fails the run unless every fact in them can be explained.
func (t *team) review(a *actor) error {
	ctx, cancel := a.context()
	defer cancel()
	began := t.moment()
	users, err := a.client.Users(ctx)
	if err != nil {
		return err
	}
	policy, err := a.client.Policy(ctx)
	if err != nil || policy.Stale {
		return errors.Join(err, errors.New("the policy could not be read"))
	}
	found := map[string]string{"range size": fmt.Sprint(policy.RangeBytes), "repair after": fmt.Sprint(policy.RepairAfter)}
	for _, u := range users {
		found["user "+u.Name] = present
		for _, g := range u.Grants {
			found["right "+string(g.Prefix)] = present
		}
	}
	for _, p := range policy.Pins {
		found["pin "+p.Name] = present
	}
	var violations []string
	for name, r := range t.registers {
		if err := r.Check(began, found[name]); err != nil {
			violations = append(violations, err.Error())
		}
	}
	if len(violations) > 0 {
		t.fail("records", "%s", strings.Join(slices.Sorted(slices.Values(violations)), "\n"))
	}
	t.counts["records reviewed"]++
	return nil
}
