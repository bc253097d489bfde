package kinds

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Last-resort recovery. Recover is not dated as other changes are, since a node that has lost the rest may not know the time.
// Each copy asks every node afresh, so a late one finds nothing to do, or finds the nodes that it names running.
func init() {
	define[pb.Request_Recover](Kind{Sender: Operators, Service: Member, Effect: effectOfRecover, Duration: always(Long), Check: func(req *pb.Request) error {
		if url := req.GetRecover().GetBackup(); url != "" {
			return keys.CheckBackupURL(url)
		}
		return require(req, req.GetRecover() != nil)
	}})
	define[pb.Request_ListRecoveries](Kind{Sender: Operators, Service: Member, Effect: noEffect, Check: checkedWhenServed})
	define[pb.Request_ConfirmRecovery](Kind{Sender: Operators, Service: Member, Effect: recordChange, Check: checkConfirmRecovery})
	define[pb.Request_RecoveryStep](Kind{Sender: NodesOnly, Service: Member, Effect: noEffect, Duration: always(Long), Check: checkRecoveryStep})
}

func effectOfRecover(req *pb.Request) Effect {
	if req.GetRecover().GetPreview() {
		return NoEffect
	}
	return UndatedChange
}

func checkConfirmRecovery(req *pb.Request) error {
	c := req.GetConfirmRecovery()
	for _, url := range c.GetUrls() {
		if err := keys.CheckBackupURL(url); err != nil {
			return err
		}
	}
	return require(req, c.GetBackups() || (c.GetUsers() || c.GetResends() || c.GetChecks() || c.GetRepairs()) && len(c.Urls) == 0)
}

func checkRecoveryStep(req *pb.Request) error {
	step := req.GetRecoveryStep()
	malformed := func(p *pb.Rebuild_Part) bool {
		return p.GetRange().GetId() <= pb.MetaRange || p.From.GetGap() == nil || p.From.Source == pb.RecoveredRange_BACKUP && step.Rebuild.Backup.GetId() == nil
	}
	if m := step.GetRebuildMeta(); m != nil {
		return require(req, m.Range.GetId() == pb.MetaRange && m.Known.GetPolicy().GetSettings() != nil && m.Recovery.GetMeta().GetGap() != nil)
	}
	return require(req, step != nil && !slices.ContainsFunc(step.Rebuild.GetParts(), malformed))
}
