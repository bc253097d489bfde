package sim

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The rules of erasure:
//
//   - No call that begins after an erasure has returned is given one of its keys.
//   - No call is told that a key is erased unless someone has asked for that, and no scan lacks a key without saying so.
//   - What is not erased of each transaction stays whole through rewinds.
//   - A purged secret is in no file of any member.

const erasureRule = "erasure"

func (t *erasable) isAmong(spans []client.Span) bool {
	return slices.ContainsFunc(spans, func(s client.Span) bool { return s.Contains(t.key("sum")) })
}

// checkError fails the run at an error that no fault explains.
func (y *tenancy) checkError(what string, err error) {
	for _, kind := range []error{nil, client.ErrUnavailable, client.ErrUnknownOutcome, client.ErrTooOld, client.ErrDiskFull, client.ErrNotFound, client.ErrRewindFailed, client.ErrRewindCancelled} {
		if errors.Is(err, kind) {
			return
		}
	}
	y.fail("unexpected error", "%s: %v", what, err)
}

// checkNamed judges a call that named one of a tenant's keys, given whether it was hidden when the call began.
func (y *tenancy) checkNamed(what string, t *erasable, hidden bool, err error) {
	switch {
	case errors.Is(err, client.ErrErased) && t.asked:
		y.counts["calls refused as erased"]++
	case hidden && err == nil, errors.Is(err, client.ErrNotFound):
		y.fail(erasureRule, "%s of tenant %s ended in %v", what, t.name, err)
	default:
		y.checkError(what, err)
	}
}

// askEveryNode asks each for a hidden key as of the past, which a replica that is cut off could answer by itself.
func (y *tenancy) askEveryNode(a *actor, t *erasable) {
	for _, m := range y.machines {
		get := &pb.Get{Keys: [][]byte{t.key("sum")}, At: int64(y.anyTime())}
		if resp := a.ask(m, &pb.Request{Pinned: true, Op: &pb.Request_Get{Get: get}}); resp.Error == nil {
			y.fail(erasureRule, "%s has answered for tenant %s: %v", m.address, t.name, resp)
		}
	}
}

// read makes one read of any kind.
func (y *tenancy) read(a *actor) {
	w, db := y.world, a.client
	ctx, cancel := a.context()
	defer cancel()
	hidden := slices.DeleteFunc(slices.Clone(y.tenants), func(t *erasable) bool { return !t.hidden })
	t, at := pick(w, y.tenants...), y.anyTime()
	switch w.Rand.IntN(5) {
	case 0:
		_, err := db.GetAt(ctx, t.key("sum"), pick(w, 0, at))
		y.checkNamed("a get", t, slices.Contains(hidden, t), err)
	case 1:
		_, err := db.History(ctx, t.key("sum"), client.HistoryOptions{}).Collect()
		y.checkNamed("a history", t, slices.Contains(hidden, t), err)
	default:
		ctx, erased := client.WatchErased(ctx)
		list := pick(w, y.scan, y.scan, y.diff, y.transactions, y.preview, y.feed)
		mustSay, err := list(ctx, db, at, func(key []byte) {
			if slices.ContainsFunc(hidden, func(t *erasable) bool { return t.span().Contains(key) }) {
				y.fail(erasureRule, "a listing has given %q", key)
			}
		})
		y.checkError("a listing", err)
		for _, t := range y.tenants {
			if said := t.isAmong(erased()); said && !t.asked || !said && mustSay && err == nil && slices.Contains(hidden, t) {
				y.fail(erasureRule, "a listing says that %v are erased, and tenant %+v", erased(), t)
			}
		}
		if err == nil && len(hidden) > 0 {
			y.counts["listings across erased keys"]++
		}
	}
}

// Each of the next five passes see the keys that a listing gives. mustSay is whether it has to name all that was hidden when it began.

func (y *tenancy) scan(ctx context.Context, db *client.Client, at client.Timestamp, see func([]byte)) (mustSay bool, _ error) {
	listing := db.Scan(ctx, tenantKeys, client.ScanOptions{At: pick(y.world, client.AsOfNow, at), Reverse: y.world.OneIn(3), Replica: y.world.Rand.IntN(4)})
	rows, err := listing.Collect()
	values := map[string][]byte{}
	for _, row := range rows {
		see(row.Key)
		values[string(row.Key)] = row.Value
	}
	for _, t := range y.tenants {
		first, second, own := values[string(t.copies()[0])], values[string(t.copies()[1])], values[string(t.key("sum"))]
		if err == nil && (first == nil || !bytes.Equal(first, second) || !bytes.Equal(first, own) && (own != nil || !t.isAmong(listing.Erased()))) {
			y.fail(erasureRule, "as of %d tenant %s has %q, its copies %q and %q, and %v are erased", listing.At(), t.name, own, first, second, listing.Erased())
		}
	}
	return true, err
}

func seeChanges(changes []client.Change, see func([]byte)) {
	for _, change := range changes {
		see(change.Key)
	}
}

func (y *tenancy) diff(ctx context.Context, db *client.Client, at client.Timestamp, see func([]byte)) (mustSay bool, _ error) {
	changes, err := db.Diff(ctx, tenantKeys, client.DiffOptions{From: at}).Collect()
	seeChanges(changes, see)
	return true, err
}

func (y *tenancy) transactions(ctx context.Context, db *client.Client, at client.Timestamp, see func([]byte)) (mustSay bool, _ error) {
	found, err := db.Transactions(ctx, tenantKeys, client.TransactionQuery{From: at}).Collect()
	for _, t := range found {
		for _, write := range t.Writes {
			see(write.Key)
		}
	}
	return true, err
}

func (y *tenancy) preview(ctx context.Context, db *client.Client, _ client.Timestamp, see func([]byte)) (mustSay bool, _ error) {
	p, err := db.Preview(ctx, y.anyPlan())
	if err != nil {
		return true, err
	}
	defer p.Close()
	changes, err := p.Changes(ctx, client.ChangeOptions{}).Collect()
	seeChanges(slices.Concat(changes, p.Samples), see)
	for _, key := range slices.Concat(p.Account.NegativeKeys, p.Account.AddsOnlyKeys) {
		see(key)
	}
	return true, err
}

func (y *tenancy) feed(ctx context.Context, db *client.Client, at client.Timestamp, see func([]byte)) (mustSay bool, _ error) {
	var told []client.Span
	const usualWrites = 5
	short := false
	for event, err := range db.Feed(ctx, tenantKeys, client.FeedOptions{From: at, Until: client.AsOfNow}) {
		if err != nil {
			return false, err
		}
		told = append(told, event.Erased...)
		seeChanges(event.Writes, see)
		short = short || event.Total == usualWrites && len(event.Writes) < usualWrites && event.Writes[0].After.Amount != trimAmount
	}
	if short && len(told) == 0 {
		y.fail(erasureRule, "a feed from %d has left out writes, and said nothing", at)
	}
	return false, nil
}

// filesWith returns the files of the cluster's members that hold a tenant's secret.
func (y *tenancy) filesWith(t *erasable) (found []string) {
	for _, m := range y.machines {
		files, err := t.Files(m.disk, dataDir)
		if err != nil {
			y.fail("simulator", "searching %s: %v", m.address, err)
		}
		for _, file := range files {
			if !slices.Contains(y.leaving, m) {
				found = append(found, m.address+" "+file)
			}
		}
	}
	return found
}

func (y *tenancy) searchDisks(t *erasable) {
	if y.counts["searches of the disks"]++; len(y.filesWith(t)) > 0 {
		y.fail(erasureRule, "tenant %s is purged, and its secret is in %v", t.name, y.filesWith(t))
	}
}
