package check

import "github.com/ebbkv/ebb/test/blackbox/record"

// checkFeeds compares each change feed with the model. However a feed ended, what it had listed by then must be right.
func (t *trial) checkFeeds() {
	type version struct {
		key string
		at  int64
	}
	writers := map[version]*commit{}
	for _, c := range t.commits {
		for k := range c.versions {
			writers[version{k.Name(), int64(c.at)}] = c
		}
	}
	for _, op := range t.round.Ops {
		if op.Kind != record.Feed {
			continue
		}
		op.Feed.Tally(t.Tally)
		if err := t.model.CheckFeed(op.Feed, func(key string, at int64) any { return writers[version{key, at}] }); err != nil {
			t.violate(WrongFeed, op, firstKey(op), "%.2000v", err)
		}
	}
}
