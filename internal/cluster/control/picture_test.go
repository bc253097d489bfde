package control

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

const start = time.Hour

func state(id uint64, from, to string, generation uint64, leader uint32, term uint64) *pb.RangeState {
	return &pb.RangeState{Route: &pb.Route{Leader: leader, Term: term, Range: &pb.Range{
		Id: id, Span: &pb.Span{Start: []byte(from), End: []byte(to)}, Generation: generation,
		Members: []*pb.Member{{Node: 1}, {Node: 2}, {Node: 3}},
	}}}
}

func report(node uint32, full bool, states ...*pb.RangeState) *pb.Report {
	status := &pb.NodeStatus{Node: &pb.Node{Id: node, Token: uint64(node)}, Store: &pb.StoreState{Leaders: uint32(len(states))}}
	return &pb.Report{Status: status, Ranges: states, Full: full}
}

// show gives each range as id:start-end@leader, and ends with ? if the listing has not settled.
func show(p *picture, now time.Duration, from, to string) string {
	states, settled := p.ranges(now, &pb.Span{Start: []byte(from), End: []byte(to)}, 0)
	var parts []string
	for _, s := range states {
		rg := s.Route.Range
		parts = append(parts, fmt.Sprintf("%d:%s-%s@%d", rg.Id, rg.Span.Start, rg.Span.End, s.Route.Leader))
	}
	if !settled {
		parts = append(parts, "?")
	}
	return strings.Join(parts, " ")
}

func TestDirectory(t *testing.T) {
	p := newPicture()
	for _, step := range []struct {
		what   string
		report *pb.Report
		want   string
	}{
		{"nothing", report(1, true), "0:-@0"},
		{"a range in the middle", report(1, false, state(3, "c", "m", 2, 1, 1)), "0:-c@0 3:c-m@1 0:m-@0 ?"},
		{"the rest", report(2, false, state(2, "", "c", 2, 2, 1), state(4, "m", "", 2, 2, 1)), "2:-c@2 3:c-m@1 4:m-@2"},
		{"a split, right half first", report(3, false, state(5, "t", "", 3, 3, 1)), "2:-c@2 3:c-m@1 4:m-t@2 5:t-@3 ?"},
		{"its left half", report(2, false, state(4, "m", "t", 3, 2, 1)), "2:-c@2 3:c-m@1 4:m-t@2 5:t-@3"},
		{"a new leader", report(3, false, state(3, "c", "m", 2, 3, 2)), "2:-c@2 3:c-m@3 4:m-t@2 5:t-@3"},
		{"a deposed leader", report(1, true, state(3, "c", "m", 2, 1, 1)), "2:-c@2 3:c-m@3 4:m-t@2 5:t-@3"},
		{"a follower cut off", report(1, true, state(3, "c", "m", 2, 0, 9)), "2:-c@2 3:c-m@3 4:m-t@2 5:t-@3"},
		{"an old disk", report(1, true, state(2, "", "", 1, 1, 9)), "2:-c@2 3:c-m@3 4:m-t@2 5:t-@3"},
		{"a restart", report(2, true), "2:-c@0 3:c-m@3 4:m-t@0 5:t-@3 ?"},
	} {
		p.take(start, step.report)
		if got := show(p, start, "", ""); got != step.want {
			t.Fatalf("after %s: %s, want %s", step.what, got, step.want)
		}
	}
	if got, want := show(p, 2*start, "d", "t"), "3:c-m@3 4:m-t@0"; got != want {
		t.Fatalf("part of the directory, later: %s, want %s", got, want)
	}
}

// A candidate's term may vanish with its disk, and the range then goes on in a lower one.
func TestLeaderIsBelievedAfterACandidateOfAHigherTerm(t *testing.T) {
	p := newPicture()
	p.take(start, report(1, true, state(2, "", "", 1, 0, 5)))
	p.take(start, report(2, true, state(2, "", "", 1, 1, 3)))
	if got, want := show(p, 2*start, "", ""), "2:-@0"; got != want {
		t.Fatalf("after a follower's guess: %s, want %s", got, want)
	}
	p.take(start, report(3, true, state(2, "", "", 1, 3, 4)))
	if got, want := show(p, 2*start, "", ""), "2:-@3"; got != want {
		t.Fatalf("after the leader's report: %s, want %s", got, want)
	}
}

func TestStatusPutsTheWorstFirst(t *testing.T) {
	p := newPicture()
	facts := Facts{
		Now: 100e6, Nodes: []*pb.Node{{Id: 1}, {Id: 2}, {Id: 3}, {Id: 4}}, Meta: state(1, "", "", 1, 1, 1).Route,
		Policy: &pb.Policy{Settings: meta.WithDefaults(&pb.Settings{Retention: 30e6}), Horizon: 70e6}, Epoch: firstEpoch,
	}
	stranded := state(3, "m", "", 1, 4, 1)
	stranded.Route.Range.Members[0].Node = 4
	kinds := func(now time.Duration) (kinds []string) {
		for _, problem := range p.diagnose(now, facts).status.Problems {
			kinds = append(kinds, fmt.Sprintf("%v r%d n%d", problem.Kind, problem.Range, problem.Node))
		}
		return kinds
	}
	for _, r := range []*pb.Report{report(1, true, state(2, "", "m", 1, 1, 1)), report(2, true), report(3, true), report(4, true, stranded)} {
		p.take(start, r)
	}
	if got := kinds(start); len(got) > 0 {
		t.Fatalf("a healthy cluster has problems %q", got)
	}

	lagging := report(2, false)
	lagging.Status.Store = &pb.StoreState{ClosedLag: 9e6, ClosedLagRange: 3, ClockOffset: -60e6}
	p.take(2*start, report(1, false))
	p.take(2*start, lagging)
	facts.Policy.Pins = []*pb.Pin{{Name: "old", At: 5e6}, {Name: "young", At: 90e6}}
	want := []string{
		"RANGE_UNAVAILABLE r3 n0", "NODE_DOWN r0 n3", "NODE_DOWN r0 n4", "UNDER_REPLICATED r1 n0", "UNDER_REPLICATED r0 n0", "UNDER_REPLICATED r2 n0",
		"CLOSED_LAG r3 n2", "CLOCK_OFFSET r0 n2", "COLLECTION_HELD r0 n0",
	}
	if got := kinds(2 * start); !slices.Equal(got, want) {
		t.Fatalf("problems %q, want %q", got, want)
	}
}

// crowd returns the full reports of 1,000 nodes that lead 80,000 ranges.
func crowd() (reports []*pb.Report, facts Facts) {
	const nodes, ranges = 1000, 80_000
	facts.Policy = &pb.Policy{Settings: meta.WithDefaults(nil)}
	for id := range uint32(nodes) {
		reports, facts.Nodes = append(reports, report(id+1, true)), append(facts.Nodes, &pb.Node{Id: id + 1})
	}
	for i := range ranges {
		r := reports[i%nodes]
		r.Ranges = append(r.Ranges, state(uint64(i+2), fmt.Sprintf("%08d", i), fmt.Sprintf("%08d", i+1), 1, r.Status.Node.Id, 1))
	}
	return reports, facts
}

func BenchmarkRebuildPicture(b *testing.B) {
	reports, _ := crowd()
	for b.Loop() {
		p := newPicture()
		for _, r := range reports {
			p.take(start, r)
		}
	}
}

func BenchmarkStatus(b *testing.B) {
	reports, facts := crowd()
	p := newPicture()
	for _, r := range reports {
		p.take(start, r)
	}
	for b.Loop() {
		p.diagnose(start, facts)
	}
}

func BenchmarkLookup(b *testing.B) {
	reports, _ := crowd()
	p := newPicture()
	for _, r := range reports {
		p.take(start, r)
	}
	for b.Loop() {
		p.ranges(start, keys.All(), 0)
	}
}
