package replica

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/concurrency"
)

// maxLockedBytes is the size at which a list of locked keys takes no more.
const maxLockedBytes = 1 << 20

// listLocked tells a reader which of its keys to leave out, if it is not to wait for locks that are stuck.
func (r *Replica) listLocked(q *Request) (answered bool) {
	var locked []*pb.Span
	for _, l := range r.lockTable().All() {
		if r.conflicts.AgeOf(l) > concurrency.LongestUsualLock {
			locked = append(locked, keys.Common(l.Exclusive, q.GetPage().Spans)...)
		}
	}
	locked = keys.Normalize(locked)
	result, size := new(pb.PageResult), 0
	for _, span := range keys.Subtract(locked, r.Eraser.erasedAmong(locked)) {
		if size += span.SizeVT(); size > maxLockedBytes {
			break
		}
		result.Locked = append(result.Locked, span.CloneVT())
	}
	return q.reply(&pb.Response{Result: &pb.Response_Page{Page: result}})
}
