// Package audit keeps the log of who did what. The log is in the meta range, which no rewind reaches.
// rules.go says what each kind of request leaves in it. An entry gets there in one of three ways:
//
//   - A change to the cluster's records stores its entry in its own transaction. See meta.Tx.Audit.
//   - Any other change, such as a split or trusting a node, has no such transaction, and may have to work while the meta
//     range is down. Its node first saves the entry on its own disk, and passes it on afterwards (outbox.go). It answers only
//     once the meta range or another node has the entry, or every other node has been asked in vain (second_disk.go).
//   - Reads of the past, forced writes and refusals are counted in memory, and added to the log every few seconds (counts.go).
//
// The meta range's leader keeps the log within its bounds (trim.go).
package audit

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

const (
	maxDetails = 2 << 10
	// pageEntries is how many entries one read looks at, and batchEntries how many one transaction merges.
	pageEntries, batchEntries = 2000, 200
)

// Config is what a Log needs of its node.
type Config struct {
	Runtime sched.Runtime
	Logger  *slog.Logger
	Now     func() int64
	// Records returns nil while the node has no meta range within reach.
	Records func() *meta.DB
	// Share offers entries to the other nodes, until so many have called Keep, or all have failed, or ctx ends. It reports whether they have.
	// It has asked every node by the time that SharePatience is half over.
	Share func(ctx context.Context, entries []*pb.AuditEntry, keepers int) bool
	// Save replaces the node's file of entries, durably. Saved is what that held when the node started.
	Save  func(*pb.AuditEntries) error
	Saved *pb.AuditEntries
}

// Log is one node's way into the audit log. It is safe for concurrent use. A nil Log counts nothing.
type Log struct {
	cfg    Config
	outbox outbox
	counts counts
	// due says that an answer has gone out ahead of its entry.
	due sched.Signal
}

// New returns a Log. Its owner must call AwaitFlush and Flush in turn.
func New(cfg Config) *Log {
	return &Log{cfg: cfg, due: cfg.Runtime.NewSignal(), outbox: outbox{ended: cfg.Saved.GetEntries(), offers: map[string]safety{}, saving: sched.NewMutex(cfg.Runtime)}}
}

// Serve runs a request's handler, and logs the change that it makes, if any.
func (l *Log) Serve(ctx context.Context, req *pb.Request, handle func(context.Context) (*pb.Response, error)) (*pb.Response, error) {
	describe := rules.For(req).change
	if describe == nil {
		return handle(ctx)
	}
	c := describe(req)
	if c.action == "" {
		return handle(ctx)
	}
	if c.reason == "" {
		c.reason = req.Reason
	}
	e := &pb.AuditEntry{
		User: clip(req.User, maxDetails), Source: clipSource(req.Source), Action: c.action, Details: clip(c.details, maxDetails), Reason: clip(c.reason, keys.MaxReason),
	}
	if !c.outside {
		return handle(meta.WithAudit(ctx, e))
	}
	l.begin(ctx, e, c.call, req.Call)
	if c.patient && l.secure(ctx, e) != safe && !l.deliverNow(ctx, []*pb.AuditEntry{e}) {
		l.end(e, notMade)
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "neither the meta range nor another node has taken the change's entry in the audit log")
	}
	resp, err := handle(ctx)
	if e = l.end(e, outcomeOf(resp, err)); e == nil {
		return resp, err
	}
	found := l.secure(ctx, e)
	if found != safe {
		l.due.Notify()
	}
	if found == untried && !c.patient {
		return nil, pb.Errorf(pb.Code_INTERRUPTED, "the change was made, but there was no time to give its entry in the audit log to another node")
	}
	return resp, err
}

// clip returns valid text of about limit bytes at most, which shares no memory with a request's buffer.
func clip(s string, limit int) string {
	if len(s) > limit {
		s = s[:limit] + "…"
	}
	return strings.Clone(strings.ToValidUTF8(s, ""))
}

func clipSource(s *pb.Source) *pb.Source {
	const longest = 64
	return &pb.Source{Address: clip(s.GetAddress(), longest), Via: clip(s.GetVia(), longest)}
}

// AwaitFlush waits until a flush is due, and returns false if ctx has ended. A whole cluster makes about five a second for its counts, at most.
func (l *Log) AwaitFlush(ctx context.Context, nodes int) bool {
	l.due.Wait(ctx, sched.Jitter(l.cfg.Runtime, max(5*time.Second, time.Duration(nodes)*time.Second/5)))
	return ctx.Err() == nil
}

// Flush passes on to the meta range what the node has gathered. What it cannot is kept for the next call. Calls must not overlap.
func (l *Log) Flush(ctx context.Context) error {
	defer l.saveOrWarn(ctx)
	for batch := range slices.Chunk(l.outbox.unshared(), batchEntries) {
		if !l.deliverBriefly(ctx, batch) {
			l.share(ctx, batch)
		}
	}
	records := l.cfg.Records()
	if records == nil {
		return nil
	}
	for batch := range slices.Chunk(l.outbox.waiting(), batchEntries) {
		if err := l.deliver(ctx, records, batch); err != nil {
			return err
		}
	}
	return l.counts.flush(ctx, records)
}

// List answers a request for a page of the log.
func List(ctx context.Context, records *meta.DB, q *pb.ListAudit) (*pb.AuditEntries, error) {
	// A count has the time at which its minute began.
	entries, err := records.AuditEntries(ctx, q.GetSince()-q.GetSince()%time.Minute.Microseconds(), q.GetUntil(), q.GetBefore(), pageEntries)
	page := new(pb.AuditEntries)
	if len(entries) == pageEntries {
		page.Resume = entries[pageEntries-1].Id
	}
	page.Entries = slices.DeleteFunc(entries, func(e *pb.AuditEntry) bool {
		return e.Count == 0 && e.At < q.GetSince() || q.GetUser() != "" && e.User != q.User || q.GetChangesOnly() && e.Count > 0 ||
			q.GetAction() != "" && !strings.HasPrefix(e.Action+" ", q.Action+" ")
	})
	return page, err
}
