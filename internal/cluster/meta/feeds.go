package meta

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/feed"
)

const (
	// feedPrefix is outside clusterPrefix, because cursors change every second and no node needs to hear of that.
	feedPrefix = "feed/"
	// FeedPinPrefix starts the name of a named feed's pin.
	FeedPinPrefix = keys.FeedPin + "/"
	// longestPinStep is how far a feed's pin may trail its cursors, in microseconds. Every node hears of each move.
	longestPinStep = int64(time.Minute / time.Microsecond)
)

// AddFeed records a named feed, whose partitions all start at a cursor, and pins its history from there.
func (db *DB) AddFeed(ctx context.Context, add *pb.AddFeed, start feed.Cursor, owner string) (*pb.FeedList, error) {
	wanted := &pb.Feed{Name: add.Name, Spans: add.Spans, Owner: owner, ByKey: add.ByKey, MaxLag: add.MaxLag, Resolved: start.Resolved()}
	for range add.Partitions {
		wanted.Partitions = append(wanted.Partitions, &pb.Feed_Progress{Cursor: start.String()})
	}
	added := new(pb.FeedList)
	return added, db.Once(ctx, added, func(tx *Tx) error {
		f, err := tx.feedToChange(add.Name, add.Rights)
		switch {
		case pb.Is(err, pb.Code_NOT_FOUND):
			if f, err = wanted, tx.checkFeedNotLost(add); err == nil {
				err = tx.createFeed(wanted)
			}
		case err != nil:
		case !sameFeedSettings(f, wanted):
			err = pb.Errorf(pb.Code_CONFLICT, "there is a feed %q already, with other spans or settings; remove it, or choose another name", f.Name)
		case add.ExactStart && slices.ContainsFunc(f.Partitions, func(p *pb.Feed_Progress) bool { return p.Cursor != start.String() }):
			err = pb.Errorf(pb.Code_CONFLICT, "there is a feed %q already, and it has reached %s; to start it elsewhere, remove it first", f.Name, hlc.Format(f.Resolved))
		}
		added.Feeds, added.At = []*pb.Feed{f}, tx.Now()
		return err
	})
}

// checkFeedNotLost refuses to start a feed from now if a restore or a recovery may have lost one of that name, which would not yet have lapsed.
func (tx *Tx) checkFeedNotLost(add *pb.AddFeed) error {
	if add.ExactStart {
		return nil
	}
	lostBy := func(cause string) error {
		return pb.Errorf(pb.Code_CONFLICT, "%s may have lost a feed named %q, and one that starts now would skip its changes; "+
			"give a timestamp to start from, and not `now`, as with `ebb feeds add --from`", cause, add.Name)
	}
	restores, err := tx.unrestored()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(restores, func(u *pb.Unrestored) bool { return tx.Now()-u.Before < add.MaxLag }) {
		return lostBy("the restore of this cluster")
	}
	entries, err := tx.List(recoveryPrefix)
	if err != nil {
		return err
	}
	recoveries, err := DecodeAll[pb.Recovery](entries)
	for _, r := range recoveries {
		if r.Meta != nil && tx.Now()-r.Meta.Gap.GetUntil() < add.MaxLag {
			return lostBy(fmt.Sprint("recovery ", r.Id))
		}
	}
	return err
}

func sameFeedSettings(a, b *pb.Feed) bool {
	return len(keys.Subtract(a.Spans, b.Spans))+len(keys.Subtract(b.Spans, a.Spans)) == 0 &&
		len(a.Partitions) == len(b.Partitions) && a.ByKey == b.ByKey && a.MaxLag == b.MaxLag
}

func (tx *Tx) createFeed(f *pb.Feed) error {
	// The commit does not depend on the others, whose cursors keep changing. So a race may pass the limit by a few.
	others, err := tx.scan(newListing(feedPrefix, nil))
	switch {
	case err != nil:
		return err
	case len(others) >= keys.MaxFeeds:
		return pb.Errorf(pb.Code_LIMIT, "the cluster has its limit of %d named feeds; remove some", keys.MaxFeeds)
	case f.Resolved > tx.Now()+time.Second.Microseconds():
		return pb.Errorf(pb.Code_FUTURE, "%s is in the future: the cluster's time is %s", hlc.Format(f.Resolved), hlc.Format(tx.Now()))
	case f.Resolved+f.MaxLag < tx.Now():
		return pb.Errorf(pb.Code_INVALID, "a feed that starts at %s is already past its greatest lag; allow a longer one", hlc.Format(f.Resolved))
	}
	if err := tx.checkRestored(f.Resolved); err != nil {
		return err
	}
	// Earlier releases let users choose such a name. Their pin may hold other keys, so the feed cannot rely on it, or move it.
	if pin, err := tx.pinToChange(FeedPinPrefix+f.Name, nil); err != nil {
		return err
	} else if pin != nil {
		return pb.Errorf(pb.Code_CONFLICT, "a pin from an earlier release is named %q; choose another name, or release it with `ebb feeds remove`", pin.Pin.Name)
	}
	tx.PutMessage(feedPrefix+f.Name, f)
	return tx.advanceFeedPin(f)
}

// advanceFeedPin moves a feed's pin up to its cursors, if it is a step behind them or has expired.
//
// The pin's expiry counts from the time that it holds, and not from the last save. Otherwise a consumer that is
// alive but too slow would hold more and more history, until the disks filled.
func (tx *Tx) advanceFeedPin(f *pb.Feed) error {
	w, err := tx.peekWindow()
	if err != nil {
		return err
	}
	step := min(longestPinStep, w.settings.Retention/4, f.MaxLag/4)
	old, err := tx.pinToChange(FeedPinPrefix+f.Name, nil)
	if err == nil && (old == nil || f.Resolved >= old.Pin.At+step) {
		// It stays due no sooner than it was, so that an outage of the whole cluster does not count as lag.
		pin := &pb.Pin{Name: FeedPinPrefix + f.Name, Spans: f.Spans, At: f.Resolved, Owner: f.Owner, Expires: f.Resolved + step + f.MaxLag}
		_, err = tx.putPin(w, pin, old.GetDue(), nil)
	}
	return err
}

func mayUseFeed(f *pb.Feed, rights *pb.FeedRights) bool {
	return rights == nil || f.Owner == rights.User || len(keys.Subtract(f.Spans, rights.Administers)) == 0
}

func (tx *Tx) feedToChange(name string, rights *pb.FeedRights) (*pb.Feed, error) {
	e, err := tx.Get(feedPrefix + name)
	if err != nil {
		return nil, err
	}
	if e.At == 0 {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "there is no feed %q", name)
	}
	f, err := Decode[pb.Feed](e)
	if err == nil && !mayUseFeed(f, rights) {
		return nil, pb.Errorf(pb.Code_DENIED, "the feed %q belongs to another user", name)
	}
	return f, err
}

// RemoveFeed removes a named feed and its pin, or fails with NOT_FOUND.
// It also releases an earlier release's pin that is named like a feed's, since nothing else can.
func (db *DB) RemoveFeed(ctx context.Context, remove *pb.RemoveFeed) error {
	return db.Once(ctx, nil, func(tx *Tx) error {
		_, err := tx.feedToChange(remove.Name, remove.Rights)
		if pb.Is(err, pb.Code_NOT_FOUND) {
			pin, failed := tx.pinToChange(FeedPinPrefix+remove.Name, nil)
			if failed != nil || pin != nil && mayUseFeed(&pb.Feed{Owner: pin.Pin.Owner, Spans: pin.Pin.Spans}, remove.Rights) {
				err = failed
			}
		}
		tx.Delete(feedPrefix + remove.Name)
		tx.DropPin(FeedPinPrefix + remove.Name)
		return err
	})
}

// Feeds lists the named feeds that some rights allow the use of.
func (db *DB) Feeds(ctx context.Context, rights *pb.FeedRights) (*pb.FeedList, error) {
	tx := db.begin(ctx)
	entries, err := tx.scan(newListing(feedPrefix, nil))
	if err != nil {
		return nil, err
	}
	feeds, err := DecodeAll[pb.Feed](entries)
	return &pb.FeedList{At: tx.Now(), Feeds: slices.DeleteFunc(feeds, func(f *pb.Feed) bool { return !mayUseFeed(f, rights) })}, err
}

// ClaimFeed gives a partition a new consumer. The one before it can then save no cursor, and so learns that it must stop.
func (db *DB) ClaimFeed(ctx context.Context, claim *pb.ClaimFeed) (*pb.FeedList, error) {
	claimed := new(pb.FeedList)
	return claimed, db.Once(ctx, claimed, func(tx *Tx) error {
		f, err := tx.feedToChange(claim.Name, claim.Rights)
		if err != nil {
			return err
		}
		if count := len(f.Partitions); int(claim.Partition) >= count || claim.Partition < 0 && count > 1 {
			return pb.Errorf(pb.Code_INVALID, "say which partition of the feed %q to consume: they are numbered from 0 to %d", f.Name, count-1)
		}
		f.Partitions[max(claim.Partition, 0)].Consumer = claim.Consumer
		tx.PutMessage(feedPrefix+f.Name, f)
		claimed.Feeds, claimed.At = []*pb.Feed{f}, tx.Now()
		return nil
	})
}

// SaveFeed moves a partition's cursor forward, and in time the feed's pin. It fails with CONFLICT for any but the latest consumer.
func (db *DB) SaveFeed(ctx context.Context, save *pb.SaveFeed, cursor feed.Cursor) error {
	return db.Update(ctx, func(tx *Tx) error {
		f, err := tx.feedToChange(save.Name, save.Rights)
		if err != nil {
			return err
		}
		if save.Partition >= uint32(len(f.Partitions)) || f.Partitions[save.Partition].Consumer != save.Consumer {
			return pb.Errorf(pb.Code_CONFLICT, "another consumer has taken over the feed %q", f.Name)
		}
		claimed := feed.Cursor{Scope: cmp.Or(feed.Scope(save.Scope), cursor.Scope), Position: cursor.Position}
		if err := claimed.CheckScope(f.Spans, feed.PartitionOf(f, save.Partition)); err != nil {
			return err
		}
		f.Resolved = math.MaxInt64
		for i, p := range f.Partitions {
			saved, err := feed.ParseCursor(p.Cursor)
			if err != nil {
				return err
			}
			if uint32(i) == save.Partition && cursor.Compare(saved.Position) > 0 {
				saved, p.Cursor = cursor, cursor.String()
			}
			f.Resolved = min(f.Resolved, saved.Resolved())
		}
		tx.PutMessage(feedPrefix+f.Name, f)
		// A feed whose pin has expired outside the window cannot get it back. Its cursor still says what was consumed.
		if err := tx.advanceFeedPin(f); !pb.Is(err, pb.Code_TOO_OLD) {
			return err
		}
		return nil
	})
}
