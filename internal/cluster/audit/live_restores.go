package audit

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Restores into a running cluster. Their entries name the tag, by which the writes can be found.
func init() {
	logChange[pb.Request_RecordRestore]((*pb.Request).GetRecordRestore, describeLiveRestore)
	logChange[pb.Request_ReleaseBackups]((*pb.Request).GetReleaseBackups, func(*pb.ReleaseBackups) change { return inRecords("backup release") })
	logRead[pb.Request_ReadBackup](func(*pb.Request) string { return "backup" })
	skip[pb.Request_FindBackup]("it gives only the names of files")
}

func describeLiveRestore(req *pb.RecordRestore) change {
	r := req.GetRestore()
	tag := "tag " + quote(pb.RestoreTagPrefix+r.GetId())
	switch {
	case req.GetStep() == pb.RecordRestore_START:
		return inRecords("restore started", tag, "from "+place(r.GetUrl()), moment("at", r.GetAt()), spans("keys", req.GetSpans()))
	case req.Step == pb.RecordRestore_RESUME:
		return inRecords("restore resumed", tag)
	case r.GetFinished():
		return inRecords("restore finished", tag, fmt.Sprintf("%d changed, %d revived, %d deleted", r.Changed, r.Revived, r.Deleted))
	}
	return change{}
}
