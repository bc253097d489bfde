package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A client of release 0.5.0 restores by itself, in parts.
func TestOldClientReadsABackupAndHoldsItUntilItHasFinished(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "a")
		l.put(c, "k", "good")
		l.backUp(c)
		ask := func(req *pb.Request) *pb.Response {
			resp, err := machines[0].node.Router().Any(ctx, req)
			l.must(err)
			return resp
		}
		spans := []*pb.Span{keys.Point([]byte("k"))}
		found := ask(&pb.Request{Op: &pb.Request_FindBackup{FindBackup: &pb.FindBackup{Url: backupURL, Spans: spans}}}).GetFoundBackup()
		page := ask(&pb.Request{Op: &pb.Request_ReadBackup{ReadBackup: &pb.ReadBackup{Url: backupURL, Spans: spans, At: found.At, Files: found.Files}}}).GetBackupRows()
		l.check(len(page.Rows) > 0, "the backup has no row")
		for _, step := range []pb.RecordRestore_Step{pb.RecordRestore_START, pb.RecordRestore_RESUME, pb.RecordRestore_ADVANCE} {
			restore := &pb.LiveRestore{Id: "r1", Url: backupURL, At: found.At, InParts: true, Finished: step == pb.RecordRestore_ADVANCE}
			ask(&pb.Request{Op: &pb.Request_RecordRestore{RecordRestore: &pb.RecordRestore{Step: step, Restore: restore, Spans: spans}}})
			stored := ask(&pb.Request{Op: &pb.Request_GetLiveRestore{GetLiveRestore: &pb.GetLiveRestore{Id: "r1"}}}).GetLiveRestore()
			jobs, err := c.BackupJobs(ctx)
			l.must(err)
			l.check(stored.Finished == restore.Finished && (jobs[0].Hold.Reader == "restore r1") != restore.Finished, "after %v it is %v, and holds %+v", step, stored, jobs[0].Hold)
		}
	})
}

func TestOldClientDoesNotStartInPartsOnceItsChainHasExpired(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "a")
		at := l.put(c, "k", "good")
		l.backUp(c)
		l.driver.Sleep(5 * time.Second)
		_, err := c.Backup(ctx, backupURL, client.BackupOptions{Full: true, Keep: time.Second})
		l.must(err)
		l.driver.Sleep(2 * time.Second)
		found, err := c.ListBackups(ctx, backupURL)
		l.check(err == nil && len(found.Chains) == 1, "the backups are %+v, %v", found, err)
		start := &pb.RecordRestore{Step: pb.RecordRestore_START, Spans: []*pb.Span{keys.Point([]byte("k"))},
			Restore: &pb.LiveRestore{Id: "r1", Url: pb.BackupURL(backupURL), At: int64(at), InParts: true}}
		_, err = machines[0].node.Router().Any(ctx, &pb.Request{Op: &pb.Request_RecordRestore{RecordRestore: start}})
		l.check(pb.Is(err, pb.Code_CONFLICT), "the start ended in %v", err)
	})
}
