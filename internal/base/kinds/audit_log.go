package kinds

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxAuditFilter is longer than any user's name, action or id.
const maxAuditFilter = 1000

const maxAuditEntry = 16 << 10

func init() {
	define[pb.Request_ListAudit](Kind{Sender: Users, Service: Member, Effect: noEffect, Check: func(req *pb.Request) error {
		switch l := req.GetListAudit(); {
		case l.GetSince() < 0 || l.GetUntil() != 0 && l.GetUntil() < l.GetSince():
			return pb.Errorf(pb.Code_INVALID, "the audit log is listed between two times, the earlier first")
		case max(len(l.GetUser()), len(l.GetAction()), len(l.GetBefore())) > maxAuditFilter:
			return pb.Errorf(pb.Code_LIMIT, "a user, an action or an id to look for may have %d bytes", maxAuditFilter)
		}
		return nil
	}})
	define[pb.Request_KeepAudit](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Check: func(req *pb.Request) error {
		return require(req, !slices.ContainsFunc(req.GetKeepAudit().GetEntries(), func(e *pb.AuditEntry) bool {
			return e.GetCall() == "" || len(e.Call) > maxAuditFilter || e.At <= 0 || e.SizeVT() > maxAuditEntry
		}))
	}})
}
