package report

import (
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/internal/base/text"
)

// Duration shows seconds to a precision that suits their size.
func Duration(seconds float64) string {
	switch {
	case seconds < 0.01:
		return fmt.Sprintf("%.1f ms", seconds*1000)
	case seconds < 1:
		return fmt.Sprintf("%.0f ms", seconds*1000)
	}
	return fmt.Sprintf("%.2f s", seconds)
}

// Millis is Duration of milliseconds.
func Millis(ms float64) string { return Duration(ms / 1000) }

// Rate shows a rate as a whole number.
func Rate(perSecond float64) string { return text.Number(int64(perSecond + 0.5)) }

// String gives the short report, most important figures first.
func (r *Report) String() string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-16s %s\n", label, fmt.Sprintf(format, args...))
	}
	if r.Failure != "" {
		line("Unfinished", "the figures are this worker's, up to the failure")
	}
	line("Wrong answers", "%s of %s checked", text.Number(r.Wrong), text.Number(r.Checked))
	for _, example := range r.Examples {
		line("", "%s", example)
	}
	switch {
	case r.Corrupt == 0 || r.Failure != "":
	case r.Ledger != nil:
		r.ledgerLines(line)
	default:
		r.repairLines(line)
	}
	for _, k := range r.Kills {
		landed := "inside"
		if !k.Inside {
			landed = "too late for"
		}
		line("Killed", "node %d, %s the %s: %s", k.Node, landed, k.During, k.Detail)
	}
	if len(r.Ladder) > 0 {
		line("Peak", "%s operations a second at p99 <= %s", Rate(r.Peak), Millis(r.PeakLimit))
	}
	line("Traffic", "%s operations, %s a second; %s failed", text.Number(r.Ops), Rate(r.OpsPerS), text.Number(r.Failed))
	if r.FirstError != "" {
		line("", "the first failure: %s", r.FirstError)
	}
	if r.Corrupt > 0 && r.Ledger != nil {
		line("p99", "%s calm; %s through the incident", Millis(r.CalmP99), Millis(r.IncidentP99))
	} else if r.Corrupt > 0 {
		line("p99", "%s calm; %s through the incident, %s outside the spans", Millis(r.CalmP99), Millis(r.IncidentP99), Millis(r.OutsideP99))
	} else {
		line("Latency", "p50 %s, p99 %s", Millis(r.CalmP50), Millis(r.CalmP99))
	}
	for _, p := range r.Phases {
		if p.Name == Calm && p.Late.P99 > p.P99/2 && p.Late.P99 > 5 {
			line("Generator", "itself sent requests up to %s late (p99), so give it more cores or machines", Millis(p.Late.P99))
		}
		if p.Name == NewClients {
			line("New clients", "p99 %s, slowest %s, %s failed", Millis(p.P99), Millis(p.Max), text.Number(p.Failed))
		}
	}
	var memory uint64
	for _, n := range r.Nodes {
		memory = max(memory, n.PeakMemory)
	}
	if len(r.Nodes) > 0 {
		line("Servers", "%.1f CPU-seconds; %s operations a CPU-second when calm; at most %s a node",
			r.CPUSeconds, Rate(r.CalmOpsPerCPU), text.Bytes(memory))
	}
	line("Seed", "%d", r.Seed)
	return strings.TrimSuffix(b.String(), "\n")
}

func (r *Report) repairLines(line func(label, format string, args ...any)) {
	line("Repair", "%s for %s in %s", Duration(r.RepairS), text.Count(r.Corrupt, "invoice"), text.Count(r.DamagedRanges, "range"))
	line("  as-of read", "%s (%s rows a second)", Duration(r.ScanS), Rate(float64(r.ScanRows)/r.ScanS))
	r.rewindLines(line)
	if r.Filtered {
		line("Finding it", "activity %s, preview %s, diff summary %s", Duration(r.ActivityS), Duration(r.PreviewS), Duration(r.DiffS))
		line("Damaged keys", "%s restored, %s listed as conflicts", text.Number(r.Changed), text.Number(r.Conflicts))
	}
	if r.GoodDiscarded > 0 && r.Wrong == 0 && r.LateRepairS == 0 {
		line("Good writes", "%s discarded, and Ebb listed every one (--filtered discards none)", text.Number(r.GoodDiscarded))
	} else {
		line("Good writes", "%s discarded", text.Number(r.GoodDiscarded))
	}
	if r.Splits > 0 {
		line("Split", "%s during the rewind", text.Count(r.Splits, "range"))
	}
}

func (r *Report) ledgerLines(line func(label, format string, args ...any)) {
	line("Books", "%s out of balance, %s cut, %s issued twice",
		text.Count(r.Unbalanced, "account"), text.Count(r.Cut, "transaction"), text.Count(r.Reissued, "invoice number"))
	if r.ChooseS > 0 {
		line("Finding it", "choosing by a predicate %s, auditing the preview %s", Duration(r.ChooseS), Duration(r.AuditS))
	} else {
		line("Finding it", "freeze %s, activity %s", Duration(r.FreezeS), Duration(r.ActivityS))
	}
	line("Repair", "%s for %s in %s", Duration(r.RepairS), text.Count(r.Corrupt, "bad invoice"), text.Count(r.DamagedRanges, "range"))
	line("  preview", "%s", Duration(r.PreviewS))
	r.rewindLines(line)
	line("As they were", "%s summed in %s, and read in %s", text.Count(r.Summed, "invoice"), Duration(r.SumS), Duration(r.ReadS))
	line("Transactions", "%s undone, %s kept, %s discarded (--dependents %s)", text.Number(r.Undone), text.Number(r.Kept), text.Number(r.Discarded), r.Dependents)
}

func (r *Report) rewindLines(line func(label, format string, args ...any)) {
	if r.LateRepairS > 0 {
		line("  rewind", "%s (undo %s)", Duration(r.RewindS), map[bool]string{true: "failed after "}[r.UndoFailure != ""]+Duration(r.UndoS))
		line("  late, by tag", "activity %s, preview %s, rewind %s", Duration(r.ActivityS), Duration(r.PreviewS), Duration(r.LateRepairS))
	} else if r.UndoS > 0 {
		line("  rewind", "%s (undo %s, again %s)", Duration(r.RewindS), Duration(r.UndoS), Duration(r.RewindAgainS))
	} else {
		line("  rewind", "%s", Duration(r.RewindS))
	}
	line("  longest stall", "%s inside the spans", Millis(r.LongestStall))
}
