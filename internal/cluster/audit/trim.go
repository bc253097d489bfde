package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// Room is how many bytes the changes may take. The counts have as many again.
	Room = 16 << 20
	// keyBytes is about what an entry takes besides its value.
	keyBytes = 20

	surveyEvery = int64(time.Hour / time.Microsecond)
	// lateness is how far behind its time an entry usually arrives, at most. One that is later counts from the next survey.
	lateness = int64(3 * time.Minute / time.Microsecond)
)

// Store is the part of meta.DB that a Trimmer uses.
type Store interface {
	AuditEntries(ctx context.Context, since, until int64, before string, limit int) ([]*pb.AuditEntry, error)
	DropAudit(ctx context.Context, entries []*pb.AuditEntry, note *pb.AuditEntry) error
}

// Trimmer drops the entries for which there is no room. Room is taken from the user and action
// that have the most, so a flood pushes out its own entries and not the evidence of something else.
// Age is no reason to drop one, or a step of the clock could empty the log.
type Trimmer struct {
	Store Store
	Room  int

	// surveyed is when it last read the whole log. In between it reads only the entries from settled on.
	surveyed, settled int64
	// older is the size of those before settled.
	older usage
}

// usage is the bytes of changes and of counts, indexed by classOf.
type usage [2]int

func classOf(e *pb.AuditEntry) int { return int(min(e.Count, 1)) }

func sizeOf(e *pb.AuditEntry) int { return e.SizeVT() + keyBytes }

// bucket is the entries of one user and action, newest first, without their text.
type bucket struct {
	topic
	entries []*pb.AuditEntry
	sizes   []int // of those that are to stay
	bytes   int
}

// Trim brings the log within its bounds.
func (t *Trimmer) Trim(ctx context.Context, now int64) error {
	if now-t.surveyed < surveyEvery {
		all, older, settled := t.older, t.older, max(t.settled, now-lateness)
		err := t.each(ctx, t.settled, func(e *pb.AuditEntry) {
			if all[classOf(e)] += sizeOf(e); e.At < settled {
				older[classOf(e)] += sizeOf(e)
			}
		})
		if err != nil {
			return err
		}
		if t.older, t.settled = older, settled; max(all[0], all[1]) <= t.Room {
			return nil
		}
	}
	err := t.survey(ctx, now)
	if err == nil {
		t.surveyed, t.settled, t.older = now, 0, usage{}
	}
	return err
}

func (t *Trimmer) survey(ctx context.Context, now int64) error {
	var classes [2][]*bucket
	buckets := map[topic]*bucket{}
	err := t.each(ctx, 0, func(e *pb.AuditEntry) {
		bare, about := &pb.AuditEntry{Id: e.Id, At: e.At, Call: e.Call}, topic{user: e.User, action: e.Action}
		g := buckets[about]
		if g == nil {
			g = &bucket{topic: about}
			buckets[about], classes[classOf(e)] = g, append(classes[classOf(e)], g)
		}
		g.entries, g.sizes, g.bytes = append(g.entries, bare), append(g.sizes, sizeOf(e)), g.bytes+sizeOf(e)
	})
	for _, class := range classes {
		t.makeRoom(class)
		for _, g := range class {
			if err == nil {
				err = t.drop(ctx, now, g.entries[len(g.sizes):], fmt.Sprintf("of %q by user %q, for lack of room", g.action, g.user))
			}
		}
	}
	return err
}

// makeRoom shortens the buckets' sizes. It frees an eighth more than it must, so that the next survey is not due at once.
func (t *Trimmer) makeRoom(buckets []*bucket) {
	total := 0
	for _, g := range buckets {
		total += g.bytes
	}
	if total <= t.Room {
		return
	}
	for total > t.Room-t.Room/8 {
		g := slices.MaxFunc(buckets, func(a, b *bucket) int { return cmp.Compare(a.bytes, b.bytes) })
		last := len(g.sizes) - 1
		total, g.bytes, g.sizes = total-g.sizes[last], g.bytes-g.sizes[last], g.sizes[:last]
	}
}

// drop removes entries, oldest first, and leaves word of that.
func (t *Trimmer) drop(ctx context.Context, now int64, entries []*pb.AuditEntry, why string) error {
	slices.Reverse(entries)
	for batch := range slices.Chunk(entries, pageEntries) {
		details := fmt.Sprintf("%s up to %s %s", text.Number(len(batch)), hlc.Format(batch[len(batch)-1].At), why)
		if err := t.Store.DropAudit(ctx, batch, &pb.AuditEntry{At: now, Action: "entries dropped", Details: details}); err != nil {
			return err
		}
	}
	return nil
}

func (t *Trimmer) each(ctx context.Context, since int64, visit func(*pb.AuditEntry)) error {
	for before := ""; ; {
		page, err := t.Store.AuditEntries(ctx, since, 0, before, pageEntries)
		for _, e := range page {
			visit(e)
			before = e.Id
		}
		if err != nil || len(page) < pageEntries {
			return err
		}
	}
}
