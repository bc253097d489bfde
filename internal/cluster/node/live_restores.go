package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	serveInTask[pb.Request_FindBackup](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		found, err := m.backups.Find(ctx, req.GetFindBackup())
		return &pb.Response{Result: &pb.Response_FoundBackup{FoundBackup: found}}, err
	})
	serveInTask[pb.Request_ReadBackup](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		page, err := m.backups.Read(ctx, req.GetReadBackup())
		return &pb.Response{Result: &pb.Response_BackupRows{BackupRows: page}}, err
	})
	serveInTask[pb.Request_RecordRestore](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.backups.RecordRestore(ctx, req.Call, req.GetRecordRestore())
	})
	serveInTask[pb.Request_GetLiveRestore](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		record, err := m.backups.GetLiveRestore(ctx, req.GetGetLiveRestore().GetId())
		return &pb.Response{Result: &pb.Response_LiveRestore{LiveRestore: record}}, err
	})
}
