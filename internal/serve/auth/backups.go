package auth

import "github.com/ebbkv/ebb/internal/base/pb"

// A backup holds every key and every user, so only an administrator of all keys may touch one.
func init() {
	allow[pb.Request_SetBackup](rule{check: admin})
	allow[pb.Request_ListBackupJobs](rule{check: admin})
	allow[pb.Request_ReleaseBackups](rule{check: admin})
	allow[pb.Request_InspectBackup](rule{check: admin})
	allow[pb.Request_FindBackup](rule{check: admin})
	allow[pb.Request_ReadBackup](rule{check: admin})
	allow[pb.Request_ListBackupFiles](rule{check: admin})
	allow[pb.Request_SearchBackup](rule{check: admin})
	allow[pb.Request_RecordRestore](rule{check: admin})
	allow[pb.Request_GetLiveRestore](rule{check: admin})
	allow[pb.Request_Restore](rule{check: admin})
}
