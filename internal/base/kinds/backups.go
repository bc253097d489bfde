package kinds

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Backups and restores.
func init() {
	define[pb.Request_SetBackup](Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: checkSetBackup})
	define[pb.Request_ListBackupJobs](Kind{Sender: Operators, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_ReleaseBackups](Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: checkedWhenServed})
	define[pb.Request_WriteBackup](Kind{
		Sender: NodesOnly, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error {
			w := req.GetWriteBackup()
			return require(req, w.GetProbe() != "" || w.GetId().GetAt() > 0 && w.Span != nil)
		},
	})
	define[pb.Request_InspectBackup](Kind{
		Sender: Operators, Service: AnyNode, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error { return keys.CheckBackupURL(req.GetInspectBackup().GetUrl()) },
	})
	define[pb.Request_Restore](Kind{
		Sender: Operators, Service: AnyNode, Effect: change,
		Check: func(req *pb.Request) error {
			if r := req.GetRestore(); r.GetInit() == nil || r.At < 0 {
				return require(req, false)
			}
			return keys.CheckBackupURL(req.GetRestore().Url)
		},
	})
}

const (
	// A backup's periods, and how long it is kept, are between these.
	shortestBackupPeriod, longestBackupPeriod = time.Second, 100 * 365 * 24 * time.Hour
)

func checkSetBackup(req *pb.Request) error {
	set := req.GetSetBackup()
	if err := keys.CheckBackupURL(set.GetUrl()); err != nil {
		return err
	}
	for _, micros := range []int64{set.Every, set.FullEvery, set.Keep} {
		if micros != 0 && (micros < shortestBackupPeriod.Microseconds() || micros > longestBackupPeriod.Microseconds()) {
			return pb.Errorf(pb.Code_INVALID, "how often backups are taken, and how long they are kept, must be from 1 second to 100 years")
		}
	}
	return require(req, set.Action == pb.SetBackup_RUN || set.Action == pb.SetBackup_STOP || set.Action == pb.SetBackup_START && set.Every > 0)
}
