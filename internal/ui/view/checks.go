package view

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
)

// behindAfter is the lag at which a check no longer counts as keeping up.
const behindAfter = 10 * time.Second

// CheckState returns the one word that says most about a check.
func CheckState(c client.Check) string {
	switch {
	case c.Breaks > 0:
		return "broken"
	case c.Suspended:
		return "suspended"
	case c.Lag > behindAfter:
		return "behind"
	case c.Surveyed == 0:
		return "starting"
	}
	return "watching"
}

// CheckRule says what a check requires.
func CheckRule(c client.Check) string {
	if len(c.Terms) == 0 {
		return fmt.Sprintf("%s, for each row in %s", c.Require, Spans(c.Spans, len(c.Spans)))
	}
	terms := make([]string, len(c.Terms))
	for i, t := range c.Terms {
		if terms[i] = t.Amount + " of " + text.Value(t.Prefix); t.Group != "" {
			terms[i] += " by " + t.Group
		}
	}
	return "a sum of zero: " + strings.Join(terms, "; ")
}

// CheckFreezing says when a check freezes.
func CheckFreezing(c client.Check) string {
	if c.FreezeAfter == 0 || c.Withheld {
		return "never"
	}
	whom := "a tag"
	if c.FreezeUntagged {
		whom = "a tag, or the writes without one,"
	}
	return fmt.Sprintf("%s after %s, for %s", whom, text.Count(c.FreezeAfter, "break"), when.Duration(c.FreezeFor))
}

// CheckExisting says what broke a check when it was declared, or is empty.
func CheckExisting(c client.Check) string {
	switch {
	case c.Existing == 0:
		return ""
	case len(c.Terms) == 0:
		return text.Count(c.Existing, "row") + " failed it, or could not be judged, when it was declared"
	}
	return "when it was declared, at least " + text.Count(c.Existing, "group") + " did not add up to zero, or had a row that could not be judged"
}

// CheckProblems says what keeps a check from doing all that it was asked to.
func CheckProblems(c client.Check, show func(client.Timestamp) string) (problems []string) {
	if c.Suspended {
		problems = append(problems, fmt.Sprintf("it waits, since its owner %s no longer has the history right over its keys; grant that again, or have an administrator declare it again", text.Value(c.Owner)))
	} else if c.Lag > behindAfter {
		problems = append(problems, fmt.Sprintf("it is %s behind; it waits while a range of its keys is down, and while it reads the existing rows", when.Duration(c.Lag.Round(time.Second))))
	}
	if c.Withheld {
		problems = append(problems, "it freezes nobody, since "+CheckExisting(c)+", so it may be mistaken; correct it or the data and declare it again, or have it accept the existing data (--accept-existing, or in the console “Freeze even if the data breaks it already”)")
	}
	if c.SkippedUntil != 0 {
		problems = append(problems, fmt.Sprintf("some changes from %s to %s were never judged, since this cluster lacks their history", show(c.SkippedAfter), show(c.SkippedUntil)))
	}
	unnamed := c.Breaks
	for _, w := range c.Writers {
		if unnamed -= w.Breaks; w.FreezeError != "" {
			problems = append(problems, fmt.Sprintf("it could not freeze %s: %s", Tag(w.Tag), w.FreezeError))
		}
	}
	if unnamed > 0 {
		problems = append(problems, fmt.Sprintf("it has more writers than it can name, so it has forgotten who made %s, which count towards no freeze; "+
			"list its breaks to see them all", text.Count(unnamed, "earlier break")))
	}
	return problems
}

// RepairOfWriter returns the rewind or the fix that a check's writer is, or 0.
func RepairOfWriter(w client.CheckWriter) uint64 {
	return max(pb.RewindOfTag(w.Tag), pb.FixOfTag(w.Tag))
}

// BreakWords says what a break was.
func BreakWords(b client.Break) string {
	switch {
	case b.Key == nil && strings.HasPrefix(b.Amount, "-"):
		return b.Group + " moved by " + b.Amount
	case b.Key == nil:
		return b.Group + " moved by +" + b.Amount
	case b.Reason != "":
		return text.Value(b.Key) + " cannot be judged: " + b.Reason
	}
	return text.Value(b.Key) + " fails"
}

// Breakers returns those of a check's writers that have broken it.
func Breakers(c client.Check) []client.CheckWriter {
	return slices.DeleteFunc(slices.Clone(c.Writers), func(w client.CheckWriter) bool { return w.Breaks == 0 })
}

// BrokenChecks returns those that the user may see. It gives up soon, since the status is wanted most when things fail.
func BrokenChecks(ctx context.Context, db *client.Client, status client.Status) []client.Check {
	if status.MayBeStale() || !pb.GateChecks.OpenAt(uint32(status.ClusterVersion)) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	checks, _ := client.ChecksOf(db).List(ctx)
	return slices.DeleteFunc(checks, func(c client.Check) bool { return c.Breaks == 0 })
}

// Broken says how often a check has been broken, and by whom first.
func Broken(c client.Check, show func(client.Timestamp) string) string {
	words := text.Count(c.Breaks, "break")
	if breakers := Breakers(c); len(breakers) > 0 {
		words += fmt.Sprintf(", the first by %s at %s", Tag(breakers[0].Tag), show(breakers[0].First))
	}
	return words
}
