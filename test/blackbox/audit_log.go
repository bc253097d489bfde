package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
)

// After each round, the local cluster's audit log must have one entry for the start and the end of each rewind, and one for each
// of some pins that are added through every fault. The entries of the round before must be as they were.

// auditedPins is about how many are added while a round's faults last.
const auditedPins = 30

// change is what one entry says was done, such as "rewind committed" of "rewind 7".
type change struct{ action, subject string }

// auditor holds what the log is compared with.
type auditor struct {
	// alsoVia is how a change may come if not natively.
	alsoVia string
	// prefix begins the names of this round's pins, and answers has what adding each ended in.
	prefix  string
	answers map[string]error
	// The rewinds up to lastRewind have been judged. judged has the entries of the last round.
	lastRewind uint64
	judged     []client.AuditEntry
}

// startAudited adds pins, with one try each. A pin's name is also its reason.
func (r *runner) startAudited(ctx context.Context) (finish func() error) {
	const total = "audited calls"
	a := &r.auditor
	a.prefix, a.answers = fmt.Sprintf("audited-%d-", r.totals[total]), map[string]error{}
	return r.repeat(ctx, total, func(number int) error {
		name := fmt.Sprint(a.prefix, number)
		_, a.answers[name] = r.admin.Pin(client.WithReason(ctx, name), name, []client.Span{client.Key([]byte(name))}, 0, r.round+time.Hour)
		time.Sleep(max(r.round/auditedPins, 250*time.Millisecond))
		return nil
	})
}

var fixEndings = map[client.Phase]string{client.Done: "fix committed", client.Cancelled: "fix cancelled", client.Failed: "fix failed"}

// changesMade reads the round's changes from the cluster's own records.
func (a *auditor) changesMade(ctx context.Context, c *client.Client) (made []change, lastRewind uint64, _ error) {
	policy, err := c.Policy(ctx)
	if err != nil || policy.Stale {
		return nil, 0, errors.Join(err, client.ErrUnavailable)
	}
	for _, pin := range policy.Pins {
		if strings.HasPrefix(pin.Name, a.prefix) {
			made = append(made, change{"pin add", pin.Name})
		}
	}
	for rewind, err := range c.Rewinds(ctx) {
		if lastRewind = max(lastRewind, rewind.ID); err != nil || rewind.ID <= a.lastRewind {
			return made, lastRewind, err
		}
		subject := fmt.Sprint("rewind ", rewind.ID)
		if rewind.Fix != nil {
			subject = fmt.Sprint("fix ", rewind.ID)
			if made = append(made, change{"fix started", subject}); rewind.Ended() {
				made = append(made, change{fixEndings[rewind.Phase], subject})
			}
		} else if made = append(made, change{"rewind started", subject}); rewind.Committed() {
			made = append(made, change{"rewind committed", subject})
		} else if rewind.Phase == client.Failed {
			made = append(made, change{"rewind failed", subject})
		} else if rewind.Ended() {
			made = append(made, change{"rewind cancelled", subject})
		}
	}
	return made, lastRewind, nil
}

// changeOf returns what an entry says, if that is for this round to judge.
func (a *auditor) changeOf(e client.AuditEntry) (_ change, ok bool) {
	var id uint64
	for _, kind := range []string{"rewind ", "fix "} {
		if _, err := fmt.Sscanf(e.Details, kind+"%d", &id); err == nil {
			return change{e.Action, fmt.Sprint(kind, id)}, id > a.lastRewind
		}
	}
	return change{e.Action, e.Reason}, strings.HasPrefix(e.Reason, a.prefix)
}

// judge is given the records from before and after the log was read, since a change of unknown outcome may land in between.
func (a *auditor) judge(before []change, log []client.AuditEntry, after []change, logins bool) (judged []client.AuditEntry, _ error) {
	logged, present := map[change]bool{}, map[client.AuditEntry]bool{}
	for _, e := range log {
		present[e] = true
		c, ok := a.changeOf(e)
		switch called := c.action == "pin add" || c.action == "rewind started" || c.action == "fix started"; {
		case !ok:
			continue
		case logged[c]:
			return nil, fmt.Errorf("%v has a second entry, %+v", c, e)
		case !slices.Contains(after, c):
			return nil, fmt.Errorf("no change was made for the entry %+v", e)
		case called && (e.Address == "" || e.Via != "native" && e.Via != cmp.Or(a.alsoVia, "native") || logins != (e.User != "")):
			return nil, fmt.Errorf("the entry %+v does not name its caller", e)
		}
		logged[c], judged = true, append(judged, e)
	}
	if i := slices.IndexFunc(before, func(c change) bool { return !logged[c] }); i >= 0 {
		return nil, fmt.Errorf("%v has no entry", before[i])
	}
	for name, err := range a.answers {
		if has := logged[change{"pin add", name}]; has != (err == nil) && !errors.Is(err, client.ErrUnknownOutcome) {
			return nil, fmt.Errorf("adding the pin %s ended in %s, and it has an entry: %t", name, fmt.Sprint(err), has)
		}
	}
	if i := slices.IndexFunc(a.judged, func(e client.AuditEntry) bool { return !present[e] }); i >= 0 {
		return nil, fmt.Errorf("the entry %+v has changed or gone", a.judged[i])
	}
	return judged, nil
}

// checkAuditLog judges the round's entries, and releases its pins.
func (r *runner) checkAuditLog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	a := &r.auditor
	err := persist(ctx, func() error {
		before, lastRewind, err := a.changesMade(ctx, r.admin)
		var log []client.AuditEntry
		for e, failure := range r.admin.AuditLog(ctx, client.AuditOptions{ChangesOnly: true}) {
			log, err = append(log, e), cmp.Or(err, failure)
		}
		after, _, failure := a.changesMade(ctx, r.admin)
		if err = cmp.Or(err, failure); err == nil {
			a.judged, err = a.judge(before, log, after, r.secure)
			a.lastRewind = lastRewind
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("audit log: %w", err)
	}
	r.totals["entries of the audit log judged"] += len(a.judged)
	for name := range a.answers {
		_ = r.admin.Unpin(ctx, name) // or else it expires
	}
	return nil
}
