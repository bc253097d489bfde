package report

import (
	"encoding/json"
	"encoding/xml"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/drill/latency"
)

// twoWorkers returns the report of two workers whose logs have travelled as JSON.
func twoWorkers(t *testing.T) *Report {
	t.Helper()
	var logs [2]latency.Log
	for i := range 1000 {
		log := &logs[i%2]
		log.Record(Calm, 0, latency.Sample{Took: time.Millisecond})
		log.Record(Rewind, time.Second, latency.Sample{Took: 2 * time.Millisecond, Write: true})
		log.Record(Verify, 2*time.Second, latency.Sample{Took: time.Second, Inside: true, Failed: i < 3})
	}
	for range 20 {
		logs[1].Record(Undo, time.Second, latency.Sample{Took: 80 * time.Millisecond, Inside: true})
	}
	var sum latency.Log
	for _, log := range logs {
		var received latency.Log
		sent, err := json.Marshal(log)
		if err == nil {
			err = json.Unmarshal(sent, &received)
		}
		if err != nil {
			t.Fatal(err)
		}
		sum.Add(&received)
	}
	r := &Report{DurationS: 3, Marks: []Mark{{Calm, 0}, {Rewind, 1}, {Verify, 1.25}, {Undo, 1.5}, {Verify, 2}}}
	r.SetTraffic(&sum)
	return r
}

func TestFiguresComeFromTheRightPhases(t *testing.T) {
	r := twoWorkers(t)
	for name, c := range map[string][2]float64{
		"calm p99": {r.CalmP99, 1}, "incident p99": {r.IncidentP99, 80}, "outside p99": {r.OutsideP99, 2}, "stall": {r.LongestStall, 80},
		"seconds of verifying": {r.Phases[2].Seconds, 1.25}, "p99 of the second second": {r.Timeline[1].P99, 80},
	} {
		if math.Abs(c[0]/c[1]-1) > 0.01 {
			t.Errorf("%s is %v, want %v", name, c[0], c[1])
		}
	}
	if r.Ops != 3017 || r.Failed != 3 || r.Timeline[2].Ops != 997 {
		t.Errorf("%d served, %d failed, timeline %v", r.Ops, r.Failed, r.Timeline)
	}
}

func TestJSONHasThePromisedFields(t *testing.T) {
	encoded, err := json.Marshal(twoWorkers(t))
	if err != nil {
		t.Fatal(err)
	}
	var fields map[string]any
	if err := json.Unmarshal(encoded, &fields); err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq("ops_per_s server_cpu_s ops calm_p99_ms incident_p99_ms asof_scan_s rewind_s repair_s answers_checked wrong_answers failed") {
		if _, ok := fields[name].(float64); !ok {
			t.Errorf("%s is %v", name, fields[name])
		}
	}
}

func TestPlotIsWellFormedEvenWhenEmpty(t *testing.T) {
	for _, r := range []*Report{twoWorkers(t), {}} {
		var svg struct {
			Lines []struct {
				Points string `xml:"points,attr"`
			} `xml:"polyline"`
		}
		if err := xml.Unmarshal(r.SVG(), &svg); err != nil || len(svg.Lines) != 2 || strings.Contains(string(r.SVG()), "NaN") {
			t.Fatalf("%v in %s", err, r.SVG())
		}
		if points := len(strings.Fields(svg.Lines[0].Points)); points != len(r.Timeline) {
			t.Errorf("%d points for %d seconds", points, len(r.Timeline))
		}
	}
}
