package rewind

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func subjectOf(job *pb.Job) string {
	if job.Fix != nil {
		return fmt.Sprint("fix ", job.Id)
	}
	return fmt.Sprint("rewind ", job.Id)
}

// logDecision adds an entry of the audit log to the transaction that decides a job. For a commit it reads nothing, since writers wait.
func (j *Jobs) logDecision(tx *meta.Tx, job *pb.Job) error {
	e := &pb.AuditEntry{At: max(j.cfg.Clock.Now(), job.At, job.Requested+1), User: job.User, Action: "rewind failed", Details: subjectOf(job)}
	switch {
	case job.Fix != nil:
		e.Action, e.Details = describeEnd(job)
	case job.At != 0:
		e.Action, e.Details = "rewind committed", e.Details+": at "+hlc.Format(job.At)
	case job.Phase == pb.Job_CANCELLED && tx.Audited():
		return tx.Audit("")
	case job.Phase == pb.Job_CANCELLED:
		e.Action, e.User = "rewind cancelled", ""
	}
	tx.PutAudit(e)
	return nil
}
