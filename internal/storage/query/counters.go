package query

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// A counter may be kept in any format, and may count in any steps or downwards. All that counters share is that one transaction
// after another writes them. So any such key may be one, if a rewind takes back a put or an add and leaves it with another value.

// severalWrites is how many puts and adds make a key such a one.
const severalWrites = 3

// writtenInTurn reports whether the present key has had that many, or may have had them before the history that is kept.
// It spoils any chain that the cursor has returned.
func (p *page) writtenInTurn(cursor *mvcc.Cursor) bool {
	writes := 0
	for v := cursor.AsOf(p.request.At); v.At != 0 && writes < severalWrites; v = cursor.Before(v) {
		s := cursor.Load(v)
		if v.At <= p.reader.Threshold() {
			return s.Exists
		}
		writes += one(s.Exists && s.RewoundTo == 0)
	}
	return writes == severalWrites
}

// mayDraw reports whether a write is a put or an add.
func mayDraw(w chain.Write) bool { return w.Kind != chain.Absent && w.Kind != chain.Pass }

// maySetBack reports whether a filtered rewind may take back such a write, with nothing that surely stays above it to hide that.
func maySetBack(c *chain.Chain) bool {
	for _, w := range slices.Backward(c.Writes) {
		if (w.Role == chain.Goes || w.Role.Open()) && mayDraw(w) {
			return true
		} else if w.Role == chain.StaysOn && w.Kind != chain.Add {
			break
		}
	}
	return false
}

// holdsText reports whether a chain's key now holds something other than a number.
func holdsText(writes []chain.Write) bool {
	for _, w := range slices.Backward(writes) {
		if w.On && w.Kind != chain.Pass {
			return w.Kind == chain.Text
		}
	}
	return false
}

// survey is what judging a key needs of its chain. It outlives the chain, which reading earlier versions spoils.
type survey struct {
	trend
	// several says that the chain alone has that many writes.
	several bool
	// latest is empty unless the key holds text.
	latest latestWrites
	// base is a timestamp just before the chain.
	base int64
}

// surveyOf starts on the present key. A continued chain has only the new writes of a long one.
func surveyOf(form chain.Form, c *chain.Chain) (s survey) {
	draws := 0
	for i := 0; i < len(c.Writes) && draws < severalWrites; i++ {
		draws += one(mayDraw(c.Writes[i]))
	}
	if s.several = draws == severalWrites || form&chain.Continued != 0; s.several {
		return s
	}
	if s.trend, s.base = trendOf(c), c.Writes[0].At-1; holdsText(c.Writes) {
		s.latest = latestOf(c.Writes, c.Base)
	}
	return s
}

// mayBeCounter judges the present key. It spoils any chain that the cursor has returned.
func (p *page) mayBeCounter(cursor *mvcc.Cursor, s survey) bool {
	if s.several || p.writtenInTurn(cursor) {
		return true
	} else if s.latest.n > 1 {
		s.trend = s.latest.documentTrend(cursor)
	}
	return s.beginsLikeCounter(cursor.Key()) || s.drawsAgain(cursor, s.base)
}

// noteCounter adds the present key to the page's trends, if it may be one.
func (p *page) noteCounter(cursor *mvcc.Cursor, s survey) {
	if p.mayBeCounter(cursor, s) {
		p.addTrend(cursor.Key(), true)
	}
}

// addTrend counts a key under its prefix. Keys come in order.
func (p *page) addTrend(key []byte, mayBeCounter bool) {
	prefix, list := chain.Prefix(key), &p.result.Trends
	if len(*list) == 0 || !bytes.Equal((*list)[len(*list)-1].Prefix, prefix) {
		*list, p.size = append(*list, &pb.Trend{Prefix: bytes.Clone(prefix)}), p.size+itemBytes+len(prefix)
	}
	if sum := (*list)[len(*list)-1]; !mayBeCounter {
		sum.Fallen++
	} else if sum.Counting++; sum.Counting == 1 {
		sum.FirstCounting, p.size = bytes.Clone(key), p.size+len(key)
	}
}

// findCounter counts the present key if the rewind, with its exceptions, sets it back.
func (r *repair) findCounter(c *mvcc.Cursor) bool {
	if r.full() {
		return false
	}
	writes := r.decide(c)
	if !slices.ContainsFunc(writes.Writes, func(w chain.Write) bool { return w.Flips && mayDraw(w) }) || keys.Has(r.Erased, c.Key()) {
		return true
	}
	s, isNew := surveyOf(0, writes), isNewRecord(writes)
	if !r.out.prior.effectOf(c, writes, writes.Replay(r.query.To)).unchanged {
		r.addTrend(c.Key(), !isNew && r.mayBeCounter(c, s))
	}
	return true
}

// isNewRecord reports whether one put of text has made a whole chain's key.
func isNewRecord(c *chain.Chain) bool {
	return len(c.Writes) == 1 && c.Writes[0].Kind == chain.Text && c.Base.Kind == chain.Absent
}
