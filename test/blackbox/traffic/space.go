package traffic

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

// shelves is how many runs of keys the receipts are spread over.
const shelves = 8

// queueGroups is how many groups make the queue, which follows those of the teams. It is less than teams.
const queueGroups = 8

// Space lays out a run's keys under a prefix of its own.
//
//	k/00017          key 17; the first half of these is pinned, and the second half is not
//	l/?17            never written; it only makes a rewind's list of keys long
//	r/3/000000004711 the receipt of operation 4711, a write to the second half
//	x/4712           never written; only operation 4712 reads it, since a scan may leave a pin behind
type Space struct {
	Prefix string
	Groups int
}

// NewSpace returns a space that has about three keys for each range, as many groups for each team, and a queue.
func NewSpace(prefix string, ranges int) Space {
	return Space{Prefix: prefix, Groups: teams*(1+ranges*5/2/(teams*record.GroupSize)) + queueGroups}
}

// All returns the keys that are judged.
func (s Space) All() record.Span { return record.Span{To: record.Key(s.Groups * record.GroupSize)} }

func (s Space) pinned() record.Span {
	return record.Span{To: record.Key(s.Groups / 2 * record.GroupSize)}
}

// queue returns the last keys, which start in one range.
func (s Space) queue() record.Span {
	return record.Span{From: s.All().To - queueGroups*record.GroupSize, To: s.All().To}
}

func (s Space) key(k record.Key) []byte { return []byte(s.Prefix + k.Name()) }

// number is the inverse of key. Any other key gets a number that no right answer holds.
func (s Space) number(key []byte) record.Key {
	if k := record.KeyNamed(strings.TrimPrefix(string(key), s.Prefix)); k >= 0 {
		return k
	}
	return s.All().To
}

func (s Space) span(span record.Span) client.Span {
	if span == record.One(span.From) {
		return client.Key(s.key(span.From))
	}
	return client.Span{Start: s.key(span.From), End: s.key(span.To)}
}

func (s Space) spans(spans ...record.Span) []client.Span {
	return convert(spans, s.span)
}

func (s Space) receiptOn(shelf, id int64) []byte {
	return fmt.Appendf(nil, "%s%s%d/%012d", s.Prefix, record.ReceiptPrefix, shelf, id)
}

func (s Space) receipt(id int64) []byte { return s.receiptOn(id%shelves, id) }

// receipts returns the spans of the receipts of operations from id on.
func (s Space) receipts(id int64) []client.Span {
	var spans []client.Span
	for shelf := range int64(shelves) {
		spans = append(spans, client.Span{Start: s.receiptOn(shelf, id), End: s.receiptOn(shelf+1, 0)})
	}
	return spans
}

func (s Space) unpinned(id int64) []byte { return fmt.Appendf(nil, "%sx/%d", s.Prefix, id) }

// padding returns a key that no span delete passes over, since the model would not know of that. These keys
// differ early and in many ways, so that the spans around a list are wide and take in keys that it lacks.
func (s Space) padding(i int) []byte {
	return strconv.AppendInt(append([]byte(s.Prefix+"l/"), byte(i)), int64(i>>8), 10)
}

// items starts the names of the administrators' grants and pins.
func (s Space) items() string { return s.Prefix + "item/" }

// SplitKeys returns where to divide the space so that its keys lie in so many ranges.
func (s Space) SplitKeys(seed uint64, ranges int) [][]byte {
	keys := rand.New(rand.NewPCG(seed, 0)).Perm(int(s.queue().From))
	splits := convert(keys[:min(ranges, len(keys))], func(k int) []byte { return s.key(record.Key(k)) })
	for _, shelf := range s.receipts(0) {
		splits = append(splits, shelf.Start)
	}
	return splits
}

func convert[From, To any](items []From, f func(From) To) []To {
	var converted []To
	for _, item := range items {
		converted = append(converted, f(item))
	}
	return converted
}
