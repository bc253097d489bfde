package kinds

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
)

// Restores into a running cluster.
func init() {
	define[pb.Request_FindBackup](Kind{
		Sender: Operators, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error {
			f := req.GetFindBackup()
			return cmp.Or(keys.CheckBackupURL(f.GetUrl()), keys.CheckSpans(f.GetSpans()), require(req, f.GetAt() >= 0 && keys.AreBackupFiles(nil, f.GetLater())))
		},
	})
	define[pb.Request_ReadBackup](Kind{
		Sender: Operators, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error {
			r := req.GetReadBackup()
			return cmp.Or(keys.CheckBackupURL(r.GetUrl()), keys.CheckSpans(r.GetSpans()), require(req, r.GetAt() > 0 && keys.AreBackupFiles(r.Files, r.Later)))
		},
	})
	define[pb.Request_RecordRestore](Kind{
		Sender: Operators, Service: Member, Effect: recordChange,
		Check: func(req *pb.Request) error {
			r := req.GetRecordRestore().GetRestore()
			return cmp.Or(checkRestoreID(r.GetId()), keys.CheckBackupURL(r.GetUrl()), keys.CheckBound(r.GetNext()), keys.CheckBound(r.GetSpansDigest()))
		},
	})
	define[pb.Request_GetLiveRestore](Kind{
		Sender: Operators, Service: Member, Effect: noEffect,
		Check: func(req *pb.Request) error { return checkRestoreID(req.GetGetLiveRestore().GetId()) },
	})
}

func checkRestoreID(id string) error {
	if id == "" || len(id) > keys.MaxTag || !text.Printable([]byte(id)) {
		return pb.Errorf(pb.Code_INVALID, "%.80q is not the id of a restore", id)
	}
	return nil
}
