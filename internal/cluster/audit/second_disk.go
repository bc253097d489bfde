package audit

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// deliveryPatience is how long an entry waits for the meta range, before it is offered to other nodes.
	deliveryPatience = 500 * time.Millisecond
	// SharePatience is how long those may take. With deliveryPatience, it fits in a client's first try.
	SharePatience = 1500 * time.Millisecond
)

// safety says whether an entry would outlast the loss of a disk.
type safety int

const (
	// untried: time ran out before every other node had had its chance.
	untried safety = iota
	// alone: no other node can be reached. The change is acknowledged even so, since it may be what ends the outage.
	alone
	safe
)

// secure tries to get an entry onto a second disk: the meta range's, or else another node's.
func (l *Log) secure(ctx context.Context, e *pb.AuditEntry) safety {
	entries := []*pb.AuditEntry{e}
	if l.deliverBriefly(ctx, entries) {
		return safe
	}
	found := l.share(ctx, entries)
	l.outbox.mu.Lock()
	defer l.outbox.mu.Unlock()
	return max(found, l.outbox.offers[e.Call]) // a flush since an earlier try has had more time
}

func (l *Log) deliverBriefly(ctx context.Context, entries []*pb.AuditEntry) bool {
	ctx, cancel := l.cfg.Runtime.WithTimeout(ctx, min(deliveryPatience, l.cfg.Runtime.Remaining(ctx)/2))
	defer cancel()
	return l.deliverNow(ctx, entries)
}

func (l *Log) deliverNow(ctx context.Context, entries []*pb.AuditEntry) bool {
	records := l.cfg.Records()
	return records != nil && l.deliver(ctx, records, entries) == nil
}

// share has another node keep entries, or two if this one's disk cannot.
func (l *Log) share(ctx context.Context, entries []*pb.AuditEntry) safety {
	keepers := 1
	if !l.saveOrWarn(ctx) {
		keepers++
	}
	asking, cancel := l.cfg.Runtime.WithTimeout(ctx, SharePatience)
	defer cancel()
	found := alone
	if l.cfg.Share(asking, entries, keepers) {
		found = safe
	} else if ctx.Err() != nil || l.cfg.Runtime.Remaining(ctx) <= 0 {
		return untried
	}
	l.outbox.noteOffer(entries, found)
	return found
}

// noteOffer leaves out the entries that no longer wait, or have got their outcome since.
func (o *outbox) noteOffer(entries []*pb.AuditEntry, found safety) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, e := range entries {
		if slices.ContainsFunc(o.ended, func(w *pb.AuditEntry) bool { return w.Call == e.Call && w.OutcomeUnknown == e.OutcomeUnknown }) {
			key := strings.Clone(e.Call) // it may point into a request
			o.offers[key] = max(found, o.offers[key])
		}
	}
}

// unshared returns the waiting entries that no other node is known to have. After a restart that is all of them.
func (o *outbox) unshared() []*pb.AuditEntry {
	o.mu.Lock()
	defer o.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(o.ended), func(e *pb.AuditEntry) bool { return o.offers[e.Call] == safe })
}
