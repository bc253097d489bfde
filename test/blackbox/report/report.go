// Package report says what a run of the black-box test checked, and saves what a failure needs to be understood.
package report

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/test/blackbox/check"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// Totals counts what a run has done, by a name for people.
type Totals map[string]int

// Add counts a round, and returns a line about it.
func (t Totals) Add(round *record.Round, verdict *check.Verdict) string {
	for name, n := range verdict.Tally {
		t[name] += n
	}
	for name, n := range verdict.Worst {
		t[name] = max(t[name], n)
	}
	for _, f := range round.Faults {
		t["faults: "+f.Kind]++
		if name := "longest time to serve, in ms, " + f.Kind; f.Served > 0 {
			t[name] = max(t[name], int(f.Served.Milliseconds()))
		}
	}
	n := verdict.Tally
	rewinds := n["rewinds committed: plain"] + n["rewinds committed: filtered"] + n["rewinds committed: undo"]
	t["rewinds committed"] += rewinds
	t["faults"] += len(round.Faults)
	t["calls"] += len(round.Ops)
	t["rounds"]++
	t["violations"] += len(verdict.Violations)
	return fmt.Sprintf("round %d: %d calls, %d checked, %d unknown outcomes, %d rewinds, %d faults, %d violations", round.Number, len(round.Ops),
		n["operations checked"], n["unknown outcomes applied"]+n["unknown outcomes not applied"], rewinds, len(round.Faults), len(verdict.Violations))
}

// Print lists the totals.
func (t Totals) Print(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(t)) {
		fmt.Fprintf(w, "%12d  %s\n", t[name], name)
	}
}

// Describe returns a violation in a line.
func Describe(v check.Violation) string {
	if v.Op == nil {
		return fmt.Sprintf("%s: %s", v.Rule, v.Detail)
	}
	return fmt.Sprintf("%s: %s %d, called at %v: %s", v.Rule, v.Op.Kind, v.Op.ID, v.Op.Call, v.Detail)
}

// SaveRound writes a round to dir as JSON Lines: all but its calls on the first line, and then a call on each.
func SaveRound(dir string, round *record.Round) error {
	head := *round
	head.Ops = nil
	var text bytes.Buffer
	lines := json.NewEncoder(&text)
	err := lines.Encode(head)
	for _, op := range round.Ops {
		err = errors.Join(err, lines.Encode(op))
	}
	return errors.Join(err, os.WriteFile(filepath.Join(dir, fmt.Sprintf("round-%d.jsonl", round.Number)), text.Bytes(), 0o644))
}

// SaveViolations writes the violations to dir, with a picture of the first.
func SaveViolations(dir string, round *record.Round, verdict *check.Verdict) error {
	var list, picture bytes.Buffer
	for _, v := range verdict.Violations {
		fmt.Fprintln(&list, Describe(v))
	}
	return errors.Join(
		verdict.Picture(&picture, verdict.Violations[0], round.Faults),
		os.WriteFile(filepath.Join(dir, "violations.txt"), list.Bytes(), 0o644),
		os.WriteFile(filepath.Join(dir, "violation.html"), picture.Bytes(), 0o644))
}

// SaveCluster writes the cluster's status and ranges to dir, as far as it gives them.
func SaveCluster(dir string, c *client.Client) error {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	var text bytes.Buffer
	for r, err := range c.Ranges(ctx, client.All()) {
		fmt.Fprintf(&text, "%+v %v\n", r, err)
	}
	status, err := c.Status(ctx)
	fmt.Fprintf(&text, "%+v %v\n", status.Policy, err)
	for _, p := range status.Problems {
		fmt.Fprintf(&text, "%+v\n", p)
	}
	for _, n := range status.Nodes {
		fmt.Fprintf(&text, "%+v\n", n)
	}
	return os.WriteFile(filepath.Join(dir, "cluster.txt"), text.Bytes(), 0o644)
}
