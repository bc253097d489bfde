package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	serveInTask[pb.Request_ListBackupFiles](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		parts, err := m.backups.ListFiles(ctx, req.GetListBackupFiles())
		return &pb.Response{Result: &pb.Response_BackupParts{BackupParts: parts}}, err
	})
	serveInTask[pb.Request_SearchBackup](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		found, err := m.backups.Search(ctx, req.GetSearchBackup())
		return &pb.Response{Result: &pb.Response_BackupFindings{BackupFindings: found}}, err
	})
}
