package check

import "github.com/ebbkv/ebb/internal/harness/eager"

// Feed is a change feed, from its start to the end of its last resumption.
type Feed struct {
	Call
	eager.Feed
	// Named says that the store holds its history.
	Named bool
}

// checkFeeds compares each feed with the model. However a feed ended, what it had listed by then must be right.
func (j *judge) checkFeeds() error {
	for _, f := range j.Feeds {
		if err := j.store.CheckFeed(&f.Feed, j.writerOf); err != nil {
			return violation("wrong feed", "%v of %q: %v", f, f.Spans, err)
		}
		if f.Outcome == TooOld && !j.unrestored(f.From) && (f.Named || f.Resolved() > j.horizon(&f.Call)) {
			return violation("feed refused", "%v at %d, with the clock near %d: %v", f, f.Resolved(), f.Clock, f.Err)
		}
	}
	return nil
}

func (j *judge) writerOf(key string, at int64) any {
	if versions := j.model.upTo(key, at); len(versions) > 0 {
		return versions[len(versions)-1].writer
	}
	return nil
}
