package httpapi

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/kv/feed"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	registerStream[feedParams, result.FeedEvent](operation{
		pattern: "GET /v1/feed", id: "feed", summary: "Follow every committed change, in timestamp order and whole transactions",
	}, (*call).feed)
	register(operation{pattern: "GET /v1/feeds", id: "feeds", summary: "List the named feeds"}, func(c *call, _ *struct{}) (*Page[result.Feed], error) {
		feeds, err := c.DB.Feeds(c.ctx)
		return whole(feeds, result.FeedOf), err
	})
	register(change("POST /v1/feeds", "addFeed", "Add a feed whose cursors and history the cluster keeps"), (*call).addFeed)
	register(change("DELETE /v1/feeds", "removeFeed", "Remove a named feed"), func(c *call, in *nameParams) (result.RemovedFeed, error) {
		return result.RemovedFeed{Removed: in.Name}, c.DB.RemoveFeed(c.ctx, in.Name)
	})
	register(change("POST /v1/feeds/open", "openFeed", "Become the consumer of a named feed, in place of any other"), (*call).openFeed)
	register(change("POST /v1/feeds/save", "saveFeed", "Record how far a named feed has been consumed"), (*call).saveFeed)
}

type feedParams struct {
	SpanParams
	Name       string `json:"name,omitzero" doc:"A named feed, in place of spans, from, partitions and by_key. It starts at its saved cursor, unless one is given."`
	From       Time   `json:"from,omitzero" doc:"Start with the changes after this time. The default is now."`
	Cursor     string `json:"cursor,omitzero" doc:"Start just after the event that had this cursor, whatever from says."`
	Until      Time   `json:"until,omitzero" doc:"End with the resolved event at this time. Without it, the feed ends only in an error."`
	Partition  uint64 `json:"partition,omitzero" doc:"Which share of the changes to list, from 0."`
	Partitions uint64 `json:"partitions,omitzero" doc:"How many consumers share the changes."`
	ByKey      bool   `json:"by_key,omitzero" doc:"Share out the keys, and not whole transactions."`
	NoBefore   bool   `json:"no_before,omitzero" doc:"List written in place of writes, without what each key held before. That spares a read of the disk for each."`
}

// partitionNumber keeps a number that is too large from wrapping round to one that would be accepted.
func partitionNumber(n uint64) int { return int(min(n, client.MaxFeedPartitions+1)) }

func (c *call) feed(in *feedParams, out *stream) error {
	defer c.feeds.Add(-1)
	if most := 2 * c.Memory.LargestAnswer() / int64(feed.NodeLimits.Window); c.feeds.Add(1) > most {
		return problemf(codeOverloaded, "with its --memory, this node serves %d feeds at once", most)
	}
	spans, opts, err := c.feedOptions(in)
	if err != nil {
		return err
	}
	// The Go client would wait out any outage. Here the trouble may be this node's alone, so the caller should try another.
	ctx, stall := context.WithCancelCause(feed.OnNode(c.ctx))
	defer stall(nil)
	opts.Stalled = stall
	lines := result.FeedLines{Spill: out.spill}
	cursor, resolved := opts.Cursor, false
	for event, err := range c.DB.Feed(ctx, spans, opts) {
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		cursor, resolved = event.Cursor, event.Kind == client.FeedResolved
		if !lines.MayAppend(event) { // some of its keys have just been erased
			return problemf(codeUnavailable, "a transaction has changed while it was being sent")
		}
		out.pending = out.spill(lines.Append(out.pending, event))
		if out.inLine = lines.Open(); out.broken == nil && resolved {
			out.broken = out.flush()
		}
		if out.broken != nil {
			return out.broken
		}
	}
	if !resolved { // It began at its end. The caller still needs that watermark, to tell this from a response that was cut short.
		end := client.FeedEvent{Kind: client.FeedResolved, At: cursor.Resolved(), Cursor: cursor}
		out.pending = append(result.AppendFeedEvent(out.pending, end), '\n')
	}
	return nil
}

func (c *call) feedOptions(in *feedParams) (spans []client.Span, opts client.FeedOptions, _ error) {
	var errs [4]error
	opts.Partition = client.FeedPartition{Index: partitionNumber(in.Partition), Count: partitionNumber(in.Partitions), ByKey: in.ByKey}
	opts.NoBefore = in.NoBefore
	opts.Cursor, errs[0] = client.ParseFeedCursor(in.Cursor)
	opts.From, errs[1] = c.instant("from", in.From)
	opts.Until, errs[2] = c.instant("until", in.Until)
	if in.Name == "" {
		spans, errs[3] = in.spans()
	} else if in.given() || in.From != "" || in.Partitions != 0 || in.ByKey {
		errs[3] = invalid("a named feed has its own spans, start and partitions")
	}
	if err := cmp.Or(errs[:]...); err != nil || in.Name == "" {
		return spans, opts, err
	}
	feeds, err := c.DB.Feeds(c.ctx)
	i := slices.IndexFunc(feeds, func(f client.NamedFeed) bool { return f.Name == in.Name && opts.Partition.Index < f.Partitions })
	if i < 0 {
		return nil, opts, cmp.Or[error](err, problemf(codeNotFound, "you have no feed %.100q with a partition %d", in.Name, in.Partition))
	}
	f := feeds[i]
	if f.Partitions > 1 && !c.r.URL.Query().Has("partition") {
		return nil, opts, invalid("the feed has %d partitions; say which", f.Partitions)
	}
	opts.Partition.Count, opts.Partition.ByKey, opts.Cursor = f.Partitions, f.ByKey, cmp.Or(opts.Cursor, f.Cursors[opts.Partition.Index])
	if opts.Cursor.IsZero() { // which would start it from now
		return nil, opts, errors.New("the feed's saved cursor cannot be read")
	}
	return f.Spans, opts, nil
}

// FeedRequest adds a named feed. If there is one with the same settings, it stays as it is.
type FeedRequest struct {
	Name       string       `json:"name"`
	Spans      []SpanChoice `json:"spans"`
	From       Time         `json:"from,omitzero" doc:"Start with the changes after this time. The default is now."`
	Partitions uint64       `json:"partitions,omitzero" doc:"How many consumers share the changes."`
	ByKey      bool         `json:"by_key,omitzero" doc:"Share out the keys, and not whole transactions."`
	MaxLag     Duration     `json:"max_lag,omitzero" doc:"The lag past which the feed stops holding history. The default is a week."`
}

func (c *call) addFeed(in *FeedRequest) (result.Feed, error) {
	spans, spansErr := convertAll("spans", in.Spans, (*SpanChoice).span)
	from, err := c.instant("from", in.From)
	if err = cmp.Or(spansErr, err); err != nil {
		return result.Feed{}, err
	}
	settings := client.FeedSettings{Name: in.Name, Spans: spans, Partitions: partitionNumber(in.Partitions), ByKey: in.ByKey, MaxLag: time.Duration(in.MaxLag)}
	f, err := c.DB.AddFeed(c.ctx, settings, max(from, 0))
	return result.FeedOf(f), err
}

// OpenFeedRequest names a feed, and one of its partitions if it has several.
type OpenFeedRequest struct {
	Name      string  `json:"name"`
	Partition *uint64 `json:"partition,omitzero"`
}

// FeedProgress is a consumer's place in a named feed. Opening the feed gives it. To save a later cursor, send it back with that.
type FeedProgress struct {
	Name      string `json:"name"`
	Partition uint64 `json:"partition"`
	Consumer  string `json:"consumer" doc:"It can save cursors until the partition is opened again."`
	Cursor    string `json:"cursor"`
}

func (c *call) openFeed(in *OpenFeedRequest) (*FeedProgress, error) {
	partition := client.WholeFeed
	if in.Partition != nil {
		partition = partitionNumber(*in.Partition)
	}
	f, err := c.DB.OpenFeed(c.ctx, in.Name, partition)
	if err != nil {
		return nil, err
	}
	return &FeedProgress{f.Name, uint64(f.Partition), strconv.FormatUint(f.Consumer, 16), f.Feed.Cursors[f.Partition].String()}, nil
}

func (c *call) saveFeed(in *FeedProgress) (*FeedProgress, error) {
	consumer, err := strconv.ParseUint(in.Consumer, 16, 64)
	if err != nil {
		return nil, invalid("give the consumer from the answer of POST /v1/feeds/open")
	}
	cursor, err := client.ParseFeedCursor(in.Cursor)
	if err != nil {
		return nil, err
	}
	return in, c.DB.SaveFeed(c.ctx, client.FeedClaim{Name: in.Name, Partition: partitionNumber(in.Partition), Consumer: consumer}, cursor)
}
