package keys

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxPartitions bounds the consumers that share a change feed.
const MaxPartitions = 64

func checkVersions(q *pb.VersionsQuery, at int64) error {
	narrowed := q.Filter != nil || q.After != nil || q.Before != nil || q.Partition != nil
	if q.Copy && (narrowed || q.Previous || q.NoValues) || (q.Unchanged || q.Receipts) && !q.Copy {
		return invalid("a copy lists whole versions and leaves none out, and only a copy lists unchanged keys or receipts")
	}
	if r := q.FromReceipt; r != nil && len(r.Id) != HashBytes {
		return invalid("the receipt to go on from has a malformed id")
	}
	return cmp.Or(checkPast(q.From, at), checkTime(q.UpTo), CheckFilter(q.Filter), CheckPartition(q.Partition))
}

// CheckPartition checks a partition, which may be nil.
func CheckPartition(p *pb.Partition) error {
	if p != nil && p.Index >= p.Count {
		return invalid("there is no partition %d among %d: they are numbered from 0", p.Index, p.Count)
	}
	return within("the feed", int(p.GetCount()), "partitions", MaxPartitions)
}
