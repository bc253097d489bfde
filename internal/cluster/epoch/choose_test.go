package epoch

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// site has a node in the zone of each letter, each on its own host. All have just answered.
type site struct {
	view
	facts
	current *pb.Epoch
}

func newSite(zones string) *site {
	s := &site{view: view{}, facts: facts{now: time.Minute, soleVoter: func() bool { return false }}}
	for _, zone := range zones {
		s.add(string(zone))
	}
	return s
}

func (s *site) add(zone string) {
	id := uint32(len(s.members) + 1)
	s.members = append(s.members, &pb.Node{Id: id, Zone: zone, Address: fmt.Sprintf("host%d:7100", id)})
	s.note(id, s.now, &pb.KeeperState{Fit: true, Incarnation: 1})
}

// expect makes the change that is due, and compares the epoch with a description of it.
func (s *site) expect(t *testing.T, want string) {
	t.Helper()
	got := "no change"
	if next := s.propose(s.current, s.facts); next != nil {
		next.Floor, next.Previous, s.current = 1, nil, next
		got = fmt.Sprint(next.KeeperIDs()) + strings.Repeat(" small", flag(next.Small)) + strings.Repeat(" undated", flag(!next.Dated))
		if again := s.propose(next, s.facts); again != nil {
			t.Fatalf("%v would be followed at once by %v", next, again)
		}
	}
	if got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
}

func TestKeepersSurviveAnyZone(t *testing.T) {
	for zones, want := range map[string]string{
		"aaaa": "[4]", "abcd": "[1 1 1 1]", "aaaaa": "[5]", "aaaaaaaa": "[6]", "aaabbb": "[2 3]", "aabc": "[1 1 1]", "aabbc": "[1 2 2]",
		"aaabc": "[1 1 1]", "aaabbbccc": "[2 2 2]", "aaaabbbbc": "[1 2 2]", "aaaabcde": "[1 1 1 1 2]",
	} {
		s := newSite(zones)
		_, live := s.candidates(nil, s.facts)
		if got := fmt.Sprint(slices.Sorted(maps.Values(tally(choose(live), candidate.zone)))); got != want {
			t.Errorf("zones %s have %s keepers, want %s", zones, got, want)
		}
	}
}

func TestKeepersAreSpreadOverHostsAndAwayFromTheMetaRange(t *testing.T) {
	s := newSite("aaaaaaaaa")
	for i, n := range s.members {
		n.Address = fmt.Sprintf("host%d:%d", i/3, 7100+i)
	}
	s.meta = &pb.Range{Members: []*pb.Member{{Node: 1}, {Node: 5}, {Node: 9}}}
	s.expect(t, "[2 3 4 6 7 8]")
}

func TestKeepersLeaveAZoneAndReturnToIt(t *testing.T) {
	s := newSite("abcabcabc")
	s.expect(t, "[1 2 3 4 5 6]")
	for _, id := range []uint32{3, 6, 9} {
		s.note(id, s.now, nil)
	}
	s.expect(t, "no change")
	s.now += silenceLimit
	s.expect(t, "[1 2 4 5 7]")
	for _, id := range []uint32{3, 6, 9} {
		s.note(id, s.now, &pb.KeeperState{Fit: true, Incarnation: 2})
	}
	s.expect(t, "[1 2 3 4 5 6]")
}

func TestKeeperThatRestartsOrLeavesEndsTheEpoch(t *testing.T) {
	s := newSite("aaaaaaa")
	s.expect(t, "[1 2 3 4 5 6]")
	s.note(7, s.now, &pb.KeeperState{Fit: true, Incarnation: 2})
	s.expect(t, "no change")
	s.note(2, s.now, &pb.KeeperState{Fit: true, Incarnation: 2})
	s.expect(t, "[1 2 3 4 5 6]")
	s.members[0].State = pb.Node_DRAINING
	s.expect(t, "[2 3 4 5 6 7]")
	s.members[1].State = pb.Node_DECOMMISSIONING
	s.expect(t, "[1 3 4 5 6 7]")
}

// Fewer keepers would all have to return from the stop.
func TestFullStopLeavesSixKeepers(t *testing.T) {
	s := newSite("aaaaaa")
	s.expect(t, "[1 2 3 4 5 6]")
	for _, n := range s.members {
		s.note(n.Id, s.now, &pb.KeeperState{Fit: true, Incarnation: 1, Unwilling: true})
		s.expect(t, "no change")
	}
}

// A cluster may be upgraded from a release without epochs while it grows from one node to three.
func TestFirstEpochIsNotSmallWhileARangeHasASoleVoter(t *testing.T) {
	s, sole := newSite("aaa"), true
	s.soleVoter = func() bool { return sole }
	s.expect(t, "[1 2 3]")
	sole = false
	s.expect(t, "[1 2 3] small")
}

func TestClusterGrowsFromOneNodeAndShrinksToThree(t *testing.T) {
	s, sole := newSite("a"), true
	s.soleVoter = func() bool { return sole }
	s.expect(t, "[1] small")
	s.add("a")
	s.expect(t, "[1 2] small")
	s.add("a")
	s.expect(t, "[1 2 3]")
	sole = false
	s.expect(t, "[1 2 3] small")
	s.add("a")
	s.expect(t, "[1 2 3 4]")
	s.members = s.members[1:]
	s.expect(t, "[2 3 4] small")
}

func TestEpochIsDatedWhileMostClocksAgree(t *testing.T) {
	s := newSite("aaaaaaa")
	set := func(ahead time.Duration, ids ...uint32) {
		for _, id := range ids {
			s.note(id, s.now, &pb.KeeperState{Fit: true, Incarnation: 1, Ahead: ahead.Microseconds()})
		}
	}
	set(time.Hour, 1, 2, 3)
	s.expect(t, "[1 2 4 5 6 7]")
	set(-2*time.Second, 4)
	s.expect(t, "[1 2 4 5 6 7] undated")
	set(-950*time.Millisecond, 4)
	s.expect(t, "no change")
	set(0, 4)
	s.expect(t, "[1 2 4 5 6 7]")
}

func TestTimeIsConfirmedByAMajorityInTheEpoch(t *testing.T) {
	e := &pb.Epoch{Number: 2}
	a := answers{1: {Open: 2, Now: 10}, 2: {Open: 2, Now: 30}, 3: {Open: 1, Now: 40}, 4: {Open: 2, Now: 50, Ahead: 2e6}}
	if at := a.confirmed(e, 5); at != 0 {
		t.Errorf("two of five confirm %d", at)
	}
	if a[5] = (&pb.KeeperState{Open: 2, Now: 20}); a.confirmed(e, 5) != 10 {
		t.Errorf("three of five confirm %d", a.confirmed(e, 5))
	}
}

func TestCutOffLeaderRecordsNoLagOfItsOwnClock(t *testing.T) {
	meta := &pb.Range{Members: []*pb.Member{{Node: 1}, {Node: 2}, {Node: 3}}}
	slow := &pb.KeeperState{Ahead: -time.Hour.Microseconds()}
	if alone, two := (answers{1: slow}).lag(3, meta), (answers{1: slow, 2: slow}).lag(3, meta); alone != 0 || two != time.Hour {
		t.Errorf("one slow clock of three gives a lag of %v, and two give %v", alone, two)
	}
}
