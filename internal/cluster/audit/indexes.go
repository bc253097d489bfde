package audit

import "github.com/ebbkv/ebb/internal/base/pb"

// An index's expression is left out, since it may quote a value.
func init() {
	logChange[pb.Request_AddIndex]((*pb.Request).GetAddIndex, func(add *pb.AddIndex) change {
		return inRecords("index add", quote(add.GetIndex().GetName()), spans("keys", add.GetIndex().GetSpans()))
	})
	logChange[pb.Request_DropIndex]((*pb.Request).GetDropIndex, named[*pb.DropIndex]("index drop"))
	skip[pb.Request_ListIndexes]("it changes nothing, and gives only counts")
}
