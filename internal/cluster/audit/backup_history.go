package audit

import "github.com/ebbkv/ebb/internal/base/pb"

func init() {
	logRead[pb.Request_SearchBackup](func(*pb.Request) string { return "backup" })
	skip[pb.Request_ListBackupFiles]("it gives only the names of files")
}
