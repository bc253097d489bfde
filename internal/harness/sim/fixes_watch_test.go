package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// The model judges each key's history once the storm is over. These show that readers, a feed and a backup saw that same history meanwhile.
// So none of them saw a fix in part.

var officeSpans = slices.Concat(ledgerSpans, memoSpans)

// watching is what they saw.
type watching struct {
	sights []sight
	events []client.FeedEvent
	cursor client.FeedCursor
}

// sight is one read of several keys.
type sight struct {
	at     client.Timestamp
	values map[string]client.Version
}

func (o *office) watch(clients *sched.Group, until time.Duration) {
	reader, follower, w := o.newActor(), o.newActor(), o.world
	clients.Go(func() {
		for ; w.Now() < until; reader.process.Sleep(w.Spread(time.Millisecond, 100*time.Millisecond)) {
			names := slices.DeleteFunc(some(w, slices.Concat(ledgerKeys, memos), pick(w, 1, 4, 100)), func(key string) bool { return key == o.erased })
			ctx, cancel := reader.context()
			found, at, err := reader.client.GetMany(ctx, toBytes(names), pick(w, 0, client.AsOfNow))
			if cancel(); err == nil {
				o.sights = append(o.sights, sight{at, map[string]client.Version{}})
				for i, key := range names {
					o.sights[len(o.sights)-1].values[key] = found[i]
				}
			}
		}
	})
	clients.Go(func() {
		for w.Now() < until {
			ctx, cancel := follower.context()
			_ = o.follow(ctx, follower.client, 0) // it goes on from its cursor
			cancel()
			follower.process.Sleep(10 * time.Millisecond)
		}
	})
}

func (o *office) follow(ctx context.Context, c *client.Client, until client.Timestamp) error {
	for e, err := range c.Feed(ctx, officeSpans, client.FeedOptions{From: o.start, Cursor: o.cursor, Until: until}) {
		if err != nil {
			return err
		}
		o.events, o.cursor = append(o.events, e), e.Cursor
	}
	return nil
}

// checkWatched takes the versions of every key but an erased one.
func (o *office) checkWatched(history []keyVersion) error {
	o.must("the feed's end", func(ctx context.Context, c *client.Client) error { return o.follow(ctx, c, client.AsOfNow) })
	name := func(key string, v client.Version) string {
		return fmt.Sprintf("%s=%s at %d by %s", key, v.Value, v.At, v.Tag)
	}
	var wanted, fed []string
	byKey, events := map[string][]client.Version{}, map[string]int{}
	for _, v := range history {
		wanted, byKey[v.key] = append(wanted, name(v.key, v.Version)), append(byKey[v.key], v.Version)
	}
	for _, e := range o.events {
		for _, change := range e.Writes {
			if key := string(change.Key); key != o.erased && (slices.Contains(ledgerKeys, key) || slices.Contains(memos, key)) {
				fed = append(fed, name(key, change.After))
			}
		}
		if len(e.Writes) > 0 && !e.More && o.jobs[e.Writes[0].After.Tag].Fix != nil {
			if events[e.Writes[0].After.Tag]++; events[e.Writes[0].After.Tag] > 1 {
				return fmt.Errorf("the feed has %s in several events", e.Writes[0].After.Tag)
			}
		}
	}
	slices.Sort(wanted)
	slices.Sort(fed)
	for len(fed) > 0 && len(wanted) > 0 && fed[0] == wanted[0] {
		fed, wanted = fed[1:], wanted[1:]
	}
	if len(fed)+len(wanted) > 0 {
		return fmt.Errorf("the feed had %q, where the history has %q", fed[:min(len(fed), 3)], wanted[:min(len(wanted), 3)])
	}
	for _, s := range o.sights {
		for _, key := range slices.Sorted(maps.Keys(s.values)) {
			n := len(byKey[key])
			for n > 0 && byKey[key][n-1].At > s.at {
				n--
			}
			if seen := s.values[key]; n == 0 && seen.At > o.start || n > 0 && (string(seen.Value) != string(byKey[key][n-1].Value) || seen.Exists != byKey[key][n-1].Exists) {
				return fmt.Errorf("a read as of %d gave %s, and the history has %v", s.at, name(key, seen), byKey[key][max(n-1, 0):n])
			}
		}
	}
	return nil
}

// checkRestored restores the backups. The new cluster must have the same history, and undo a fix just as the old one does.
func (o *office) checkRestored() {
	var last client.Rewind
	for _, job := range o.jobs {
		if job.Fix != nil && job.Undoable() && job.Fix.Account.Adds > 0 && job.ID > last.ID {
			last = job
		}
	}
	o.backUp()
	o.stopBackups()
	heir := &office{cluster: o.heir(o.copyVault(), 3), start: o.start}
	heir.within(2*patience, "the restore", func() error {
		restored, err := heir.admin.client.Restore(context.Background(), backupURL, client.RestoreOptions{})
		if restored.At != 0 { // perhaps by an earlier try
			return nil
		}
		return err
	})
	var states [2]string
	for i, each := range []*office{o, heir} {
		if last.ID != 0 {
			each.must("an undo", func(ctx context.Context, c *client.Client) error {
				undo, err := c.Rewind(ctx, client.RewindPlan{Undo: last.ID, Token: "last", Reason: unrecorded})
				if states[i] = fmt.Sprint(undo.Account.Undone, undo.Account.Kept); errors.Is(err, client.ErrRefused) || errors.Is(err, client.ErrNotFound) {
					return nil
				}
				return err
			})
		}
		states[i] += fmt.Sprint(each.scan(nil, false))
	}
	if heir.shutDown(); states[0] != states[1] {
		o.fail("fix", "after an undo of %s, the cluster has %s, and one restored from its backups has %s", last.Tag(), states[0], states[1])
	}
}
