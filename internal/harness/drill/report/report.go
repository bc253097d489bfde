// Package report is the result of a drill: its JSON fields, its short text and its plot.
package report

import (
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// The phases of a run. The incident is every phase but Warmup, Calm, NewClients, Checksum, Wait and Verify, which is the drill's own work.
const (
	Warmup      = "warmup"
	Calm        = "calm"
	NewClients  = "new clients"
	Checksum    = "checksum"
	Deploy      = "deploy"
	Find        = "find"
	LateRepair  = "late repair"
	Read        = "read"
	Wait        = "wait"
	Rewind      = "rewind"
	Settle      = "settle"
	Verify      = "verify"
	Undo        = "undo"
	RewindAgain = "rewind again"
)

var (
	rewinding = []string{LateRepair, Rewind, Undo, RewindAgain}
	repairing = append([]string{Find, Read, Settle}, rewinding...)
	incident  = append([]string{Deploy}, repairing...)
)

// Report is the result of a drill, over all its workers. Scripts depend on the JSON names.
type Report struct {
	Seed     uint64  `json:"seed,string"`
	Workers  int     `json:"workers"`
	Mix      string  `json:"mix"`
	Invoices int     `json:"invoices"`
	Corrupt  int     `json:"corrupt"`
	LoadS    float64 `json:"load_s"`

	record.Verdict
	// Failure says why the drill did not finish. The report then has only what one worker saw until then.
	Failure string `json:"failure,omitempty"`

	Began      time.Time `json:"began"` // the start of the timeline
	Offered    float64   `json:"offered_per_s"`
	DurationS  float64   `json:"duration_s"`
	Ops        int64     `json:"ops"` // served, of the mix; the deploy and the scans do not count
	Failed     int64     `json:"failed"`
	FirstError string    `json:"first_error,omitempty"`
	OpsPerS    float64   `json:"ops_per_s"`

	CalmP50       float64 `json:"calm_p50_ms"`
	CalmP99       float64 `json:"calm_p99_ms"`
	IncidentP99   float64 `json:"incident_p99_ms"`  // from the deploy to the second rewind, without the verify phases
	RepairP99     float64 `json:"repair_p99_ms"`    // the incident without the bad deploy
	OutsideP99    float64 `json:"outside_p99_ms"`   // during the incident, outside the damaged spans
	LongestStall  float64 `json:"longest_stall_ms"` // inside the spans, during any of the rewinds or the 250 ms after one
	CalmOpsPerCPU float64 `json:"calm_ops_per_server_cpu_s"`
	Usage                 // while traffic ran
	Nodes         []Node  `json:"nodes"`
	Repair
	*Ledger
	Kills     []Kill         `json:"kills,omitempty"`
	Checksums []Sum          `json:"checksums,omitempty"`
	Peak      float64        `json:"peak_ops_per_s,omitempty"`
	PeakLimit float64        `json:"peak_p99_limit_ms,omitempty"`
	Ladder    []traffic.Step `json:"ladder,omitempty"`

	// Machines has each worker's own view of the calm, since one that is short of CPU can set the p99 of all.
	Machines []Phase  `json:"calm_by_worker,omitempty"`
	Phases   []Phase  `json:"phases"`
	Marks    []Mark   `json:"marks"`
	Timeline []Second `json:"timeline"`
}

// Usage totals counters that the nodes keep themselves.
type Usage struct {
	CPUSeconds float64 `json:"server_cpu_s"`
	Elections  float64 `json:"elections"`
	Handovers  float64 `json:"handovers"` // the elections that a leader asked for
	Packets    float64 `json:"packets_sent"`
	LogSyncs   float64 `json:"log_syncs"`
}

// Node is one node's footprint.
type Node struct {
	ID         uint32 `json:"id"`
	PeakMemory uint64 `json:"peak_memory_bytes"`
	DiskBytes  uint64 `json:"disk_bytes"`
}

// Repair describes the incident. All of it is zero in a run without one.
type Repair struct {
	Filtered      bool    `json:"filtered"`
	DamagedRanges int     `json:"damaged_ranges"`
	DamagedSpans  int     `json:"damaged_spans"`
	ActivityS     float64 `json:"activity_s,omitempty"`
	PreviewS      float64 `json:"preview_s,omitempty"`
	DiffS         float64 `json:"diff_summary_s,omitempty"`
	LateRepairS   float64 `json:"late_repair_s,omitempty"` // of the hard case's scattered damage, after its preview
	ScanRows      int64   `json:"asof_scan_rows"`
	ScanS         float64 `json:"asof_scan_s"` // to the last row, with a check of each value's bytes
	RewindS       float64 `json:"rewind_s"`    // until the client learns that it has committed
	RepairS       float64 `json:"repair_s"`    // ScanS + RewindS; for a ledger, the preview and the rewind
	Splits        int64   `json:"splits_during_rewind,omitempty"`
	SettleS       float64 `json:"settle_s,omitempty"` // until no replica has a marker; zero if the drill stopped waiting
	UndoS         float64 `json:"undo_s"`
	UndoFailure   string  `json:"undo_failure,omitempty"` // the hard case goes on after one, and fails at its end
	RewindAgainS  float64 `json:"rewind_again_s"`
	// The nodes' part in the activity, as their logs give it for the other steps.
	ActivityEnded  time.Time `json:"activity_ended,omitzero"`
	ActivityRounds string    `json:"activity_rounds_ms,omitempty"`
	// The first rewind's effect by the drill's record. Ebb's own list of it has been checked against that.
	record.Effect
}

// Ledger describes a drill on a ledger. The counts of transactions are by the service's journal, and Ebb's own have been checked against them.
type Ledger struct {
	Dependents string  `json:"dependents"`
	DeployS    float64 `json:"deploy_s"`
	FreezeS    float64 `json:"freeze_s"`
	// Where the deploy has no tag: choosing its transactions by a predicate, and reading the books as the preview would leave them.
	ChooseS float64 `json:"choose_s,omitempty"`
	AuditS  float64 `json:"preview_audit_s,omitempty"`
	// Summing the invoices on the nodes as they were before the first repair, and reading them all through one client.
	Summed int64   `json:"invoices_summed"`
	SumS   float64 `json:"sum_s"`
	ReadS  float64 `json:"read_invoices_s"`
	// Of the first repair.
	Undone    int `json:"transactions_undone"`
	Kept      int `json:"transactions_kept"`
	Discarded int `json:"transactions_discarded"`
	// Over all the rewinds, and all the readings of the books.
	Cut        uint64 `json:"transactions_cut"`
	Unbalanced int    `json:"accounts_unbalanced"`
	Reissued   int    `json:"numbers_reissued"`
}

// Kill is a node killed on purpose.
type Kill struct {
	During string `json:"during"`
	Node   uint32 `json:"node"`
	Inside bool   `json:"landed_inside"`   // false if the work was over before the node died
	Phase  string `json:"phase,omitempty"` // of the rewind, when last seen
	Detail string `json:"detail"`
}

// Sum is one reading of the whole dataset.
type Sum struct {
	At            int64   `json:"at,string"`
	Replica       int     `json:"replica"` // 0: any
	Rows          int64   `json:"rows"`
	Checksum      string  `json:"checksum"`
	Seconds       float64 `json:"seconds"`
	OutsideWindow bool    `json:"outside_window"` // only a pin kept it readable
}

// Mark is the start of a phase, which lasts until the next mark.
type Mark struct {
	Phase string  `json:"phase"`
	AtS   float64 `json:"at_s"`
}

// Phase describes the requests sent in all the stretches of one phase.
type Phase struct {
	Name        string  `json:"name"`
	Seconds     float64 `json:"seconds"`
	Reads       int64   `json:"reads"`
	Writes      int64   `json:"writes"`
	Failed      int64   `json:"failed"`
	P99         float64 `json:"p99_ms"`
	ReadP50     float64 `json:"read_p50_ms"`
	WriteP50    float64 `json:"write_p50_ms"`
	ReadP99     float64 `json:"read_p99_ms"`
	WriteP99    float64 `json:"write_p99_ms"`
	TransferP50 float64 `json:"transfer_p50_ms"`
	TransferP99 float64 `json:"transfer_p99_ms"`
	OutsideP99  float64 `json:"outside_p99_ms"`
	InsideMax   float64 `json:"inside_max_ms"`
	Max         float64 `json:"max_ms"`
	Kinds
}

// Second describes the requests that ended in one second.
type Second struct {
	Ops    int64   `json:"ops"`
	Failed int64   `json:"failed"`
	P99    float64 `json:"p99_ms"`
	Max    float64 `json:"max_ms"`
	Kinds
}

// Kinds has the latency of each kind of request, and how late the generator itself was in sending them.
type Kinds struct {
	Get      Percentiles `json:"get"`
	List     Percentiles `json:"list"`
	Put      Percentiles `json:"put"`
	Create   Percentiles `json:"create"`
	Transfer Percentiles `json:"transfer"`
	Late     Percentiles `json:"generator_late"`
}

// Percentiles are zero if there was no such request.
type Percentiles struct {
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
}

func kindsOf(k latency.Kinds) Kinds {
	of := func(h latency.Histogram) Percentiles { return Percentiles{h.Millis(50), h.Millis(99)} }
	return Kinds{of(k.Gets), of(k.Lists), of(k.Puts), of(k.Creates), of(k.Transfers), of(k.Late)}
}

// Seconds gives a duration to the microsecond.
func Seconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1e6 }

// SetTraffic fills in everything that follows from the latencies. Marks and DurationS must be set.
func (r *Report) SetTraffic(log *latency.Log) {
	over := func(phases ...string) *latency.Stats {
		var sum latency.Stats
		for _, name := range phases {
			sum.Add(log.Phases[name])
		}
		return &sum
	}
	r.CalmP50, r.CalmP99 = over(Calm).All().Millis(50), over(Calm).All().Millis(99)
	r.IncidentP99, r.OutsideP99 = over(incident...).All().Millis(99), over(incident...).Outside.Millis(99)
	r.RepairP99, r.LongestStall = over(repairing...).All().Millis(99), over(rewinding...).Inside.Millis(100)
	for i, mark := range r.Marks {
		n := slices.IndexFunc(r.Phases, func(p Phase) bool { return p.Name == mark.Phase })
		if n < 0 {
			s := over(mark.Phase)
			n, r.Phases = len(r.Phases), append(r.Phases, Describe(mark.Phase, s))
			r.Ops, r.Failed = r.Ops+s.Served(), r.Failed+s.Failed
		}
		r.Phases[n].Seconds = math.Round((r.Phases[n].Seconds+r.end(i)-mark.AtS)*1e6) / 1e6
	}
	r.OpsPerS = math.Round(float64(r.Ops) / r.DurationS)
	for _, s := range log.Seconds {
		all := s.All()
		r.Timeline = append(r.Timeline, Second{all.Count() - s.Failed, s.Failed, all.Millis(99), all.Millis(100), kindsOf(s.Kinds)})
	}
}

// end returns when the phase of the ith mark ended.
func (r *Report) end(i int) float64 {
	if i+1 < len(r.Marks) {
		return r.Marks[i+1].AtS
	}
	return r.DurationS
}

// Describe returns a phase's figures, but for its length.
func Describe(name string, s *latency.Stats) Phase {
	return Phase{
		Name: name, Reads: s.Reads.Count(), Writes: s.Writes.Count(), Failed: s.Failed,
		P99: s.All().Millis(99), Max: s.All().Millis(100),
		ReadP50: s.Reads.Millis(50), WriteP50: s.Writes.Millis(50), ReadP99: s.Reads.Millis(99), WriteP99: s.Writes.Millis(99),
		TransferP50: s.Transfers.Millis(50), TransferP99: s.Transfers.Millis(99),
		OutsideP99: s.Outside.Millis(99), InsideMax: s.Inside.Millis(100), Kinds: kindsOf(s.Kinds),
	}
}
