package result

import (
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/kv/feed"
	"github.com/ebbkv/ebb/internal/ui/view"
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
	Written   []Written            `json:"written,omitzero" doc:"In place of writes, in a feed with no_before."`
	Erased    []Span               `json:"erased,omitzero" doc:"The spans of an erased event. Drop your copy of them."`
}

// Written is a key and its new version.
type Written struct {
	Key
	After Version `json:"after"`
}

// openWrites returns what comes before an event's first write.
func openWrites(e client.FeedEvent) string {
	if e.NoBefore {
		return `,"written":[`
	}
	return `,"writes":[`
}

// AppendFeedEvent appends a FeedEvent.
func AppendFeedEvent(dst []byte, e client.FeedEvent) []byte {
	return closeFeedEvent(appendWrites(openFeedEvent(dst, e, true), openWrites(e), e, nil), e, false)
}

// FeedLines appends a line for each FeedEvent of a feed that comes in small parts. It joins the parts of a transaction, as far as
// a client's feed would keep it whole, so that the line can be sent as they arrive. Such a line has its cursor at the end.
type FeedLines struct {
	// Spill is called between the writes, and within long values.
	Spill text.Spill
	// joined is the size of the parts in a line that is not finished, and open is the last of them, without its writes.
	joined int
	open   client.FeedEvent
}

// Open reports whether a line is not finished.
func (l *FeedLines) Open() bool { return l.joined > 0 }

// MayAppend reports whether an event can come next. In an open line, only the next part of its transaction can.
func (l *FeedLines) MayAppend(e client.FeedEvent) bool {
	return !l.Open() || e.Kind == client.FeedTransaction && e.At == l.open.At && e.Transaction == l.open.Transaction
}

// Append appends an event, and a newline if that finishes a line.
func (l *FeedLines) Append(dst []byte, e client.FeedEvent) []byte {
	first, separator := !l.Open(), ","
	for _, w := range e.Writes {
		l.joined += feed.SizeOf(w.Key, w.After.Value, w.Before.Value)
	}
	last := e.Kind != client.FeedTransaction || !e.More || l.joined >= feed.UsualLimits.Transaction
	if first {
		dst, separator = openFeedEvent(dst, e, last), openWrites(e)
	}
	if dst = appendWrites(dst, separator, e, l.Spill); !last {
		l.open = client.FeedEvent{At: e.At, Transaction: e.Transaction}
		return dst
	}
	l.joined = 0
	return append(closeFeedEvent(dst, e, !first), '\n')
}

// openFeedEvent appends what comes before an event's writes.
func openFeedEvent(dst []byte, e client.FeedEvent, withCursor bool) []byte {
	dst = append(append(dst, `{"type":"`...), e.Kind.String()...)
	dst = strconv.AppendInt(append(dst, `","at":"`...), int64(e.At), 10)
	if dst = append(dst, '"'); withCursor {
		dst = appendCursor(dst, e.Cursor)
	}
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
	if withCursor && e.More {
		dst = append(dst, `,"more":true`...)
	}
	return dst
}

func appendCursor(dst []byte, cursor client.FeedCursor) []byte {
	dst, _ = cursor.AppendText(append(dst, `,"cursor":"`...)) // it has no error
	return append(dst, '"')
}

func appendWrites(dst []byte, separator string, e client.FeedEvent, spill text.Spill) []byte {
	for _, w := range e.Writes {
		if dst = append(dst, separator...); e.NoBefore {
			dst = closeWithVersion(append(text.AppendJSONField(append(dst, '{'), "key", w.Key), `,"after":{`...), w.After, spill)
		} else {
			dst = openChange(dst, w, view.Style{}, spill)
		}
		if dst, separator = append(dst, '}'), ","; spill != nil {
			dst = spill(dst)
		}
	}
	return dst
}

func closeFeedEvent(dst []byte, e client.FeedEvent, joined bool) []byte {
	if len(e.Writes) > 0 || joined { // after an erasure, a last part may be empty
		dst = append(dst, ']')
	}
	if joined {
		if dst = appendCursor(dst, e.Cursor); e.More {
			dst = append(dst, `,"more":true`...)
		}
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
