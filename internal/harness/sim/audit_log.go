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
)

const auditLogRule = "audit log"

// auditors make changes, each under a name that is also its reason, and hold the audit log to what they were told and to what the cluster has.
type auditors struct {
	*cluster
	asked []*askedChange
	// seen are the entries of the last listing.
	seen []client.AuditEntry
}

type askedChange struct {
	action, name string
	err          error
}

// auditedStorm checks the audit log after each of two storms, whose own traffic has rewinds and splits.
func (c *cluster) auditedStorm(length, gap time.Duration) {
	u := &auditors{cluster: c}
	for range 2 {
		group, stopped := sched.NewGroup(c.driver), false
		for range 2 {
			a := c.newActor()
			group.Go(func() {
				for !stopped {
					a.timeout = pick(c.world, 30*time.Millisecond, time.Second, 3*time.Second)
					_ = u.change(a, pick(c.world, "user add", "pin add", "user add", "pin add", "split")) // its outcome is on record
					a.process.Sleep(c.world.Between(0, length/10))
				}
			})
		}
		c.driver.Go(func() {
			c.driver.Sleep(length)
			stopped = true
		})
		c.storm(length, gap)
		group.Wait()
		c.settle()
		u.review()
	}
}

func (u *auditors) change(a *actor, action string) error {
	ctx, cancel := a.context()
	defer cancel()
	c := &askedChange{action: action, name: fmt.Sprint("zz-audited-", len(u.asked))}
	u.asked = append(u.asked, c)
	switch ctx = client.WithReason(ctx, c.name); action {
	case "user add":
		c.err = a.client.AddUser(ctx, client.User{Name: c.name}, fmt.Sprint(u.driver.Uint64()))
	case "pin add":
		_, c.err = a.client.Pin(ctx, c.name, teamSpans, 0, 0)
	case "split":
		c.err = a.client.Split(ctx, []byte(c.name))
	}
	a.logf(a.address, "%s %s: %v", action, c.name, c.err)
	return c.err
}

func collect[T any](items func(func(T, error) bool)) (all []T, _ error) {
	for item, err := range items {
		if err != nil {
			return nil, err
		}
		all = append(all, item)
	}
	return all, nil
}

// review reads the cluster's records between two equal listings of the log, and compares them.
func (u *auditors) review() {
	u.eventually("a review of the audit log", func() error {
		ctx, db := context.Background(), u.admin.client
		log, logErr := collect(db.AuditLog(ctx, client.AuditOptions{ChangesOnly: true}))
		users, usersErr := db.Users(ctx)
		policy, policyErr := db.Policy(ctx)
		rewinds, rewindsErr := collect(db.Rewinds(ctx))
		again, againErr := collect(db.AuditLog(ctx, client.AuditOptions{ChangesOnly: true}))
		if err := errors.Join(logErr, usersErr, policyErr, rewindsErr, againErr); err != nil || policy.Stale || !slices.Equal(log, again) {
			return errors.Join(err, errors.New("the records could not be read at rest"))
		}
		exists := map[string]bool{}
		for _, user := range users {
			exists[user.Name] = true
		}
		for _, pin := range policy.Pins {
			exists[pin.Name] = true
		}
		u.checkUnaltered(log)
		u.checkRewinds(log, rewinds)
		return u.checkChanges(log, exists)
	})
}

// checkChanges returns an error if an entry may still be on a node's disk.
func (u *auditors) checkChanges(log []client.AuditEntry, exists map[string]bool) error {
	for _, c := range u.asked {
		entries := slices.DeleteFunc(slices.Clone(log), func(e client.AuditEntry) bool { return e.Reason != c.name })
		sure := len(entries) == 1 && !entries[0].OutcomeUnknown
		switch {
		case len(entries) > 1 || len(entries) == 1 && (entries[0].Action != c.action || !strings.Contains(entries[0].Details, c.name)):
			u.fail(auditLogRule, "%s %s has the entries %+v", c.action, c.name, entries)
		case sure && c.err != nil && !errors.Is(c.err, client.ErrUnknownOutcome):
			u.fail(auditLogRule, "%s %s has an entry, but failed: %v", c.action, c.name, c.err)
		case c.action != "split" && (sure != exists[c.name] || c.err == nil && !sure):
			u.fail(auditLogRule, "%s %s ended with %v, was made: %t, and has the entries %+v", c.action, c.name, c.err, exists[c.name], entries)
		case c.err == nil && !sure:
			return fmt.Errorf("the split at %s was acknowledged, and has the entries %+v", c.name, entries)
		}
	}
	return nil
}

func (u *auditors) checkRewinds(log []client.AuditEntry, rewinds []client.Rewind) {
	var logged, wanted []string
	for _, e := range log {
		if step, ok := strings.CutPrefix(e.Action, "rewind "); ok {
			if step == "failed" || step == "cancelled" {
				step = "given up"
			}
			subject, _, _ := strings.Cut(e.Details, ":")
			logged = append(logged, subject+" "+step)
		}
	}
	for _, r := range rewinds {
		if wanted = append(wanted, fmt.Sprintf("rewind %d started", r.ID)); r.At != 0 {
			wanted = append(wanted, fmt.Sprintf("rewind %d committed", r.ID))
		} else if r.Ended() {
			wanted = append(wanted, fmt.Sprintf("rewind %d given up", r.ID))
		}
	}
	slices.Sort(logged)
	if slices.Sort(wanted); !slices.Equal(logged, wanted) {
		u.fail(auditLogRule, "the log has %q, and the rewinds' records %q", logged, wanted)
	}
}

// checkUnaltered allows only that an outcome has become known.
func (u *auditors) checkUnaltered(log []client.AuditEntry) {
	for _, e := range u.seen {
		known := e
		if known.OutcomeUnknown = false; !slices.Contains(log, e) && !slices.Contains(log, known) {
			u.fail(auditLogRule, "the entry %+v has changed or gone", e)
		}
	}
	u.seen = log
}
