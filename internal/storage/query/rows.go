package query

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/expr"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// longScan is the size at which a page is taken to be one that will fill. Growing to its full size
// in one step costs less than the copies on the way there.
const longScan = 32 << 10

func (p *page) rows(q *pb.RowsQuery) error {
	result := p.result
	keysOnly, countOnly, deleted := q.GetKeysOnly(), q.GetCountOnly(), q.GetDeletedCounters()
	eval, err := p.evaluate(expr.Values, q.GetWhere(), q.GetAggregate())
	if err != nil {
		return err
	}
	after, err := p.afterRewind(q.GetAfterRewind())
	if err != nil {
		return err
	}
	err = p.eachAfter(after, mvcc.Walk{Live: after == nil && !deleted, Reverse: q.GetReverse()}, func(key []byte, c *mvcc.Cursor) bool {
		var v *mvcc.Stored
		var at int64
		if after != nil || eval != nil || !countOnly || deleted {
			if v, at = after.value(key, c); !v.Exists && (!deleted || !keys.Remembers(v.Exists, v.Value)) {
				return true
			}
		}
		if p.full() || eval.exhausted() {
			return false
		}
		if eval != nil {
			if eval.row.SetValue(key, v.Value); !eval.lists(key) {
				return true
			}
		}
		result.Count++
		if countOnly {
			return true
		}
		value := v.Value
		if keysOnly {
			value = nil
		}
		result.Rows = rows.Append(result.Rows, key, at, v.Tag, value)
		if size := len(result.Rows); p.size < longScan && size >= longScan && size < p.Bytes {
			p.makeRoom()
		}
		p.size = len(result.Rows)
		return true
	})
	return eval.finish(err)
}

// makeRoom grows the page to the size that it is likely to reach.
func (p *page) makeRoom() {
	if more := p.bytesToCome(); more > rows.BufferBytes/2 {
		p.result.Rows = append(rows.Buffer(), p.result.Rows...)
	} else {
		p.result.Rows = slices.Grow(p.result.Rows, more)
	}
}

// bytesToCome guesses how much more the page will take, from the rows so far.
func (p *page) bytesToCome() int {
	size, count := len(p.result.Rows), p.result.Count
	rowBytes := size/int(count) + 1
	more := uint64((p.Bytes-size)/rowBytes + 2)
	if p.request.Limit > 0 {
		more = min(more, p.request.Limit-count)
	}
	return min(int(more)*rowBytes, p.Bytes)
}
