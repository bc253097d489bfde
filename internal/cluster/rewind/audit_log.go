package rewind

import (
	"fmt"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

func kindOf(job *pb.Job) string {
	if job.Fix != nil {
		return "fix"
	}
	return "rewind"
}

func subjectOf(job *pb.Job) string { return fmt.Sprint(kindOf(job), " ", job.Id) }

// logDecision adds an entry of the audit log to the transaction that decides a job. For a commit it reads nothing, since writers wait.
func (j *Jobs) logDecision(tx *meta.Tx, job *pb.Job) error {
	e := &pb.AuditEntry{At: max(j.cfg.Clock.Now(), job.At, job.Requested+1), User: job.User, Action: kindOf(job) + " failed", Details: subjectOf(job)}
	switch {
	case job.At != 0:
		if e.Action, e.Details = kindOf(job)+" committed", e.Details+": at "+hlc.Format(job.At); job.Fix != nil {
			e.Details += describeFix(job.FixAccount)
		}
	case job.Phase == pb.Job_CANCELLED && tx.Audited():
		if job.Fix != nil {
			tx.AuditAs("fix cancelled", subjectOf(job))
			return nil
		}
		return tx.Audit("")
	case job.Phase == pb.Job_CANCELLED:
		e.Action, e.User = kindOf(job)+" cancelled", ""
	}
	tx.PutAudit(e)
	return nil
}
