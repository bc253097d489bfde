package kinds

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The search of backups for old writes.
func init() {
	define[pb.Request_ListBackupFiles](Kind{
		Sender: Operators, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error {
			l := req.GetListBackupFiles()
			return cmp.Or(keys.CheckBackupURL(l.GetUrl()), keys.CheckSpans(l.GetSpans()), require(req, l.GetChain() > 0 && l.After >= 0 && l.UpTo > l.After))
		},
	})
	define[pb.Request_SearchBackup](Kind{
		Sender: Operators, Service: Member, Effect: noEffect, Duration: always(Long),
		Check: func(req *pb.Request) error {
			s := req.GetSearchBackup()
			return cmp.Or(keys.CheckBackupURL(s.GetUrl()), keys.CheckSpans(s.GetSpans()), require(req, isBackupSearch(s)))
		},
	})
}

func isBackupSearch(s *pb.SearchBackup) bool {
	chart := s.GetActivity()
	malformed := func(p *pb.BackupPart) bool {
		return !keys.AreBackupFiles([]*pb.BackupFile{p.GetFile()}, nil) || p.After < 0 || chart != nil && (chart.Width <= 0 || chart.From < 0 || p.After < chart.From)
	}
	return s.GetQuery() != nil && !slices.ContainsFunc(s.Parts, malformed) && (s.GetHistory() == nil || len(s.Spans) == 1 && keys.IsPoint(s.Spans[0]))
}
