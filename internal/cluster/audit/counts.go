package audit

import (
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// maxSources is how many sources a node tells apart between two flushes, for one topic. The rest share a count without a source.
const maxSources = 16

// topic is what is counted together. A caller can invent none of its parts, so a flood makes no more of them.
type topic struct{ user, action, details string }

type counts struct {
	mu      sync.Mutex
	byTopic map[topic][]*pb.AuditEntry
	all     []*pb.AuditEntry
	// unsent belongs to flush. While it has any, the others go on growing in place, so an outage takes no more memory.
	unsent []*pb.AuditEntry
}

// NoteRequest counts a user's request if it reads the past, or forces a write. Those that nodes make for themselves have no source.
func (l *Log) NoteRequest(req *pb.Request) {
	if req.Source == nil {
		return
	}
	if req.GetTxn().GetForce() {
		l.count(topic{user: req.User, action: "forced write"}, req.Source)
	}
	if read := rules.For(req).read; read != nil {
		if what := read(req); what != "" {
			l.NoteRead(req.User, req.Source, what)
		}
	}
}

// NoteRead counts a read of the past. what must be one of a fixed set of words.
func (l *Log) NoteRead(user string, from *pb.Source, what string) {
	l.count(topic{user, "read", what}, from)
}

// NoteRefusal counts err if it is a denial or a failed login. The error's text is not kept, since it may name a key that is later erased.
// operation must be one of a fixed set of words.
func (l *Log) NoteRefusal(user string, from *pb.Source, operation string, err error) {
	switch {
	case pb.Is(err, pb.Code_DENIED):
		l.count(topic{user, "denied", operation}, from)
	case pb.Is(err, pb.Code_UNAUTHENTICATED):
		l.count(topic{action: "login refused"}, from)
	}
}

func (l *Log) count(t topic, from *pb.Source) {
	if l == nil || from == nil {
		return
	}
	c := &l.counts
	c.mu.Lock()
	defer c.mu.Unlock()
	known := c.byTopic[t]
	for _, e := range known {
		if e.Source == nil || e.Source.Address == from.Address && e.Source.Via == from.Via {
			e.Count++
			return
		}
	}
	t.user = clip(t.user, maxDetails)
	e := &pb.AuditEntry{At: l.cfg.Now(), User: t.user, Action: t.action, Details: t.details, Count: 1}
	if len(known) < maxSources {
		e.Source = clipSource(from)
	}
	if c.byTopic == nil {
		c.byTopic = map[topic][]*pb.AuditEntry{}
	}
	c.byTopic[t], c.all = append(known, e), append(c.all, e)
}

// flush sends a batch again if its outcome was lost. It is better to count those twice than to miss them.
func (c *counts) flush(ctx context.Context, records *meta.DB) error {
	if len(c.unsent) == 0 {
		c.mu.Lock()
		c.unsent, c.all, c.byTopic = c.all, nil, nil
		c.mu.Unlock()
	}
	for len(c.unsent) > 0 {
		n := min(len(c.unsent), batchEntries)
		if err := records.MergeAudit(ctx, c.unsent[:n]); err != nil {
			return err
		}
		c.unsent = c.unsent[n:]
	}
	return nil
}
