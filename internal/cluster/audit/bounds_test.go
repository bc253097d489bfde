package audit

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// memoryStore has its entries oldest first.
type memoryStore struct {
	entries []*pb.AuditEntry
	added   int
}

func (s *memoryStore) add(e *pb.AuditEntry) {
	s.added++
	e.Id = fmt.Sprintf("%016x-%016x", e.At, s.added)
	s.entries = append(s.entries, e)
}

func (s *memoryStore) AuditEntries(_ context.Context, since, _ int64, before string, limit int) (page []*pb.AuditEntry, _ error) {
	for _, e := range slices.Backward(s.entries) {
		if e.At >= since && (before == "" || e.Id < before) && len(page) < limit {
			page = append(page, e)
		}
	}
	return page, nil
}

func (s *memoryStore) DropAudit(_ context.Context, entries []*pb.AuditEntry, note *pb.AuditEntry) error {
	gone := map[string]bool{}
	for _, e := range entries {
		gone[e.Id] = true
	}
	s.entries = slices.DeleteFunc(s.entries, func(e *pb.AuditEntry) bool { return gone[e.Id] })
	s.add(note)
	return nil
}

func TestAFloodPushesOutOnlyItself(t *testing.T) {
	const room, step = 500_000, 15_000_000
	s, now := new(memoryStore), 10*surveyEvery
	evidence := []*pb.AuditEntry{{User: "mallory", Action: "erase"}, {User: "ann", Action: "pin add"}, {User: "mallory", Action: "read", Count: 1}}
	for _, e := range evidence {
		s.add(e)
	}
	trimmer := &Trimmer{Store: s, Room: room}
	for range 100 {
		now += step
		for range 300 {
			s.add(&pb.AuditEntry{At: now, User: "mallory", Action: "pin add"})
			s.add(&pb.AuditEntry{At: now, Action: "login refused", Count: 1})
		}
		if err := trimmer.Trim(t.Context(), now); err != nil {
			t.Fatal(err)
		}
		var used usage
		for _, e := range s.entries {
			used[classOf(e)] += sizeOf(e)
		}
		if max(used[0], used[1]) > room {
			t.Fatalf("the log takes %v bytes", used)
		}
	}
	if !slices.Equal(s.entries[:len(evidence)], evidence) {
		t.Errorf("the oldest entries are %v", s.entries[:len(evidence)])
	}
	if !slices.ContainsFunc(s.entries, func(e *pb.AuditEntry) bool { return e.Action == "entries dropped" }) {
		t.Error("the log does not say that it has dropped any")
	}
}

func countingLog() *Log {
	return New(Config{Runtime: sched.Real, Now: func() int64 { return 1 }})
}

func TestAFloodOfAddressesTakesBoundedMemoryAndIsCountedWhole(t *testing.T) {
	l, total := countingLog(), uint64(0)
	for i := range 10_000 {
		l.NoteRefusal(fmt.Sprint("claimed ", i), &pb.Source{Address: fmt.Sprint(i)}, "", pb.Errorf(pb.Code_UNAUTHENTICATED, "bad token"))
	}
	for _, e := range l.counts.all {
		total += e.Count
	}
	if len(l.counts.all) != maxSources+1 || total != 10_000 {
		t.Errorf("%d entries count %d refusals", len(l.counts.all), total)
	}
}

func BenchmarkNoteRequest(b *testing.B) {
	for at, name := range []string{"current", "as of"} {
		b.Run(name, func(b *testing.B) {
			l, req := countingLog(), &pb.Request{User: "billing", Source: &pb.Source{Address: "10.0.0.1", Via: "native"}, Op: &pb.Request_Get{Get: &pb.Get{At: int64(at)}}}
			b.ReportAllocs()
			b.RunParallel(func(p *testing.PB) {
				for p.Next() {
					l.NoteRequest(req)
				}
			})
		})
	}
}
