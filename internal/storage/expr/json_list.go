package expr

import (
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/ebbkv/ebb/internal/base/document"
)

// shortList is the longest text of a list whose items are all converted at once. That takes up to twenty times its size.
const shortList = 64 << 10

// list returns the value of a JSON array that is known to be valid.
func (r *Row) list(raw []byte) ref.Val {
	count := 0
	if document.Split(raw, func(_, _ []byte) { count++ }); !r.charge(count + len(raw)/bytesPerStep) {
		return types.WrapErr(ErrTooCostly)
	}
	if len(raw) <= shortList {
		items := make([]ref.Val, 0, count)
		document.Split(raw, func(_, item []byte) { items = append(items, r.convert(item)) })
		return types.NewRefValList(types.DefaultTypeAdapter, items)
	}
	starts := make([]itemStart, 0, count)
	document.Split(raw, func(_, item []byte) { starts = append(starts, itemStart(cap(raw)-cap(item))) })
	return types.NewDynamicList(&longList{row: r, raw: raw}, starts)
}

// itemStart is where an item begins in its list's text.
type itemStart uint32

// longList converts items as they are read, and keeps only the last.
type longList struct {
	row  *Row
	raw  []byte
	at   itemStart
	last ref.Val
}

func (l *longList) NativeToValue(value any) ref.Val {
	start, isItem := value.(itemStart)
	if !isItem {
		return types.DefaultTypeAdapter.NativeToValue(value)
	}
	if start != l.at {
		item := document.First(l.raw[start:])
		if !l.row.charge(len(item) / bytesPerStep) {
			return types.WrapErr(ErrTooCostly)
		}
		l.at, l.last = start, l.row.convert(item)
	}
	return l.last
}
