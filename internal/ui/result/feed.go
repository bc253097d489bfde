package result

import (
	"strconv"

	"github.com/ebbkv/ebb/client"
)

// FeedEvent is one item of a change feed.
type FeedEvent struct {
	Type      string               `json:"type" enum:"transaction,rewind,resolved,erased" doc:"After a resolved event, nothing at or below its timestamp follows."`
	At        client.Timestamp     `json:"at"`
	Cursor    string               `json:"cursor" doc:"Resumes the feed just after this event."`
	ID        client.TransactionID `json:"transaction,omitzero" doc:"The transaction's id. A batch of unrelated writes has none."`
	Total     uint64               `json:"total,omitzero" doc:"How many keys the transaction wrote, within the feed or not."`
	Rewind    uint64               `json:"id,omitzero" doc:"The rewind's id."`
	RewoundTo client.Timestamp     `json:"to,omitzero" doc:"The time that the rewind went back to."`
	More      bool                 `json:"more,omitzero" doc:"The next event has more writes of the same transaction or rewind."`
	Writes    []Change             `json:"writes,omitzero" doc:"The keys written, in order. A resolved event has none."`
	Erased    []Span               `json:"erased,omitzero" doc:"The spans of an erased event. Drop your copy of them."`
}

// AppendFeedEvent appends a FeedEvent.
func AppendFeedEvent(dst []byte, e client.FeedEvent) []byte {
	dst = append(append(dst, `{"type":"`...), e.Kind.String()...)
	dst = strconv.AppendInt(append(dst, `","at":"`...), int64(e.At), 10)
	dst, _ = e.Cursor.AppendText(append(dst, `","cursor":"`...)) // it has no error
	dst = append(dst, '"')
	if e.Transaction.Given() {
		dst = append(append(append(dst, `,"transaction":"`...), e.Transaction.String()...), '"')
	}
	if e.Total != 0 {
		dst = strconv.AppendUint(append(dst, `,"total":`...), e.Total, 10)
	}
	if e.Rewind != 0 {
		dst = strconv.AppendUint(append(dst, `,"id":`...), e.Rewind, 10)
	}
	if e.RewoundTo != 0 {
		dst = append(strconv.AppendInt(append(dst, `,"to":"`...), int64(e.RewoundTo), 10), '"')
	}
	if e.More {
		dst = append(dst, `,"more":true`...)
	}
	separator := `,"writes":[`
	for _, w := range e.Writes {
		dst, separator = AppendDiffChange(append(dst, separator...), w), ","
	}
	if len(e.Writes) > 0 {
		dst = append(dst, ']')
	}
	return append(AppendErased(dst, e.Erased), '}')
}

// Feed is a named change feed.
type Feed struct {
	Name          string           `json:"name"`
	Spans         []Span           `json:"spans"`
	Owner         string           `json:"owner"`
	Cursors       []string         `json:"cursors" doc:"The last cursor saved for each partition."`
	ByKey         bool             `json:"by_key" doc:"The partitions divide the keys, and not the transactions."`
	Resolved      client.Timestamp `json:"resolved" doc:"Every partition has consumed the changes up to this time."`
	LagSeconds    float64          `json:"lag_seconds" doc:"How long ago that was."`
	MaxLagSeconds float64          `json:"max_lag_seconds" doc:"The lag past which the feed stops holding history."`
}

// FeedOf converts a named feed.
func FeedOf(f client.NamedFeed) Feed {
	return Feed{f.Name, Each(f.Spans, SpanOf), f.Owner, Each(f.Cursors, client.FeedCursor.String), f.ByKey, f.Resolved, f.Lag.Seconds(), f.MaxLag.Seconds()}
}

// RemovedFeed names a feed that has been removed.
type RemovedFeed struct {
	Removed string `json:"removed"`
}
