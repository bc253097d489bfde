package audit

import (
	"fmt"
	"strings"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// rule says what a kind of request leaves in the log. It has one of its fields, or both change and read.
// Its functions must accept a request that has not been checked.
type rule struct {
	change func(*pb.Request) change
	// read names the way in which a request reads the past, or returns "" if it does not.
	read func(*pb.Request) string
	// unlogged says why the kind leaves nothing.
	unlogged string
}

// change describes what a request asks for. Each rule picks the fields that it shows, so that a new one, which
// may hold a secret or a value, is left out until someone adds it. The zero change is not logged.
type change struct {
	action, details, reason string
	// outside says that no one transaction of the meta range makes it. Otherwise the handler must call meta.DB.Once or meta.Tx.Audit.
	outside bool
	// patient says that it is no way out of an outage, so it is not begun while only one node has its entry.
	patient bool
	// call is what its tries share, if that is not Request.Call.
	call uint64
}

var rules kinds.Table[rule]

func logChange[Op, M any](get func(*pb.Request) M, describe func(M) change) {
	kinds.Set[Op](&rules, rule{change: func(req *pb.Request) change { return describe(get(req)) }})
}

func logRead[Op any](what func(*pb.Request) string) { kinds.Set[Op](&rules, rule{read: what}) }

func skip[Op any](why string) { kinds.Set[Op](&rules, rule{unlogged: why}) }

func inRecords(action string, details ...string) change {
	return change{action: action, details: join(details...)}
}

func outside(action string, call uint64, details ...string) change {
	return change{action: action, details: join(details...), outside: true, call: call}
}

// unfinished reports whether an answer without an error says that its change has yet to end.
func unfinished(resp *pb.Response) bool {
	return resp.GetRestoreProgress() != nil && !resp.GetRestoreProgress().Done || resp.GetRecoveries().GetStopped() != ""
}

// Changes to data, and to what holds or guards it.
func init() {
	logChange[pb.Request_StartRewind]((*pb.Request).GetStartRewind, describeRewind)
	logChange[pb.Request_CancelRewind]((*pb.Request).GetCancelRewind, func(c *pb.CancelRewind) change {
		return inRecords("rewind cancelled", fmt.Sprint("rewind ", c.GetId()))
	})
	logChange[pb.Request_Erase]((*pb.Request).GetErase, func(e *pb.Erase) change {
		return change{action: "erase", details: spans("keys", e.GetSpans()), reason: e.GetReason()}
	})
	logChange[pb.Request_AddFreeze]((*pb.Request).GetAddFreeze, func(f *pb.AddFreeze) change {
		return inRecords("freeze add", quote(f.GetName()), period("for", f.GetTtl()), filter(f.GetFilter()), spans("keys", f.GetSpans()))
	})
	logChange[pb.Request_ReleaseFreeze]((*pb.Request).GetReleaseFreeze, named[*pb.ReleaseFreeze]("freeze release"))
	logChange[pb.Request_AddFeed]((*pb.Request).GetAddFeed, func(f *pb.AddFeed) change {
		return inRecords("feed add", quote(f.GetName()), spans("keys", f.GetSpans()))
	})
	logChange[pb.Request_RemoveFeed]((*pb.Request).GetRemoveFeed, named[*pb.RemoveFeed]("feed remove"))
	logChange[pb.Request_ClaimFeed]((*pb.Request).GetClaimFeed, named[*pb.ClaimFeed]("feed claim"))

	skip[pb.Request_Txn]("each version records its own user, tag and time")
	skip[pb.Request_CancelTxn]("it is a part of a transaction")
	skip[pb.Request_Renew]("it is a part of a transaction")
	skip[pb.Request_SaveFeed]("a consumer saves its cursor all the time, and its claim is logged")
	skip[pb.Request_SavePreview]("the preview counts as a read, and its rewind is logged")
	skip[pb.Request_PutDraft]("the fix that uses the draft is logged")
	skip[pb.Request_PutTransactionList]("the rewind that uses the list is logged")
}

// Users, settings and backups.
func init() {
	logChange[pb.Request_PutUser]((*pb.Request).GetPutUser, func(p *pb.PutUser) change {
		u := p.GetUser()
		return inRecords("user put", quote(u.GetName()), when(len(u.GetTokenHash()) > 0, "new token"), grants("grant", u.GetGrants()))
	})
	logChange[pb.Request_ChangeUser]((*pb.Request).GetChangeUser, describeUserChange)
	logChange[pb.Request_DropUser]((*pb.Request).GetDropUser, named[*pb.DropUser]("user remove"))
	logChange[pb.Request_Configure]((*pb.Request).GetConfigure, func(c *pb.Configure) change {
		return inRecords("settings", settings(c.GetSettings()), list("always leave", c.GetAlwaysLeave(), quote), list("stop leaving", c.GetStopLeaving(), quote),
			list("counters", c.GetCounters(), quote), list("stop counting", c.GetStopCounting(), quote), when(c.GetNoCounters(), "no counters"),
			when(c.GetConfirmCounters(), "confirm counters"), when(c.GetAdvanced() != nil, fmt.Sprint("counters advanced by ", c.GetAdvanced().GetBy())))
	})
	logChange[pb.Request_SetBackup]((*pb.Request).GetSetBackup, func(b *pb.SetBackup) change {
		return inRecords("backup "+lower(b.GetAction()), place(b.GetUrl()), when(b.GetFull(), "full"),
			period("every", b.GetEvery()), period("full every", b.GetFullEvery()), period("keep", b.GetKeep()))
	})
	logChange[pb.Request_ForgetBackups]((*pb.Request).GetForgetBackups, func(b *pb.ForgetBackups) change {
		return inRecords("backup forget", place(b.GetUrl()))
	})
}

// Nodes, ranges and clocks.
func init() {
	logChange[pb.Request_Init]((*pb.Request).GetInit, func(i *pb.Init) change {
		return outside("init", i.GetCall(), settings(i.GetSettings()))
	})
	logChange[pb.Request_Restore]((*pb.Request).GetRestore, func(r *pb.Restore) change {
		return outside("restore", r.GetInit().GetCall(), place(r.GetUrl()), moment("at", r.GetAt()))
	})
	logChange[pb.Request_Recover]((*pb.Request).GetRecover, func(r *pb.Recover) change {
		return outside(when(!r.GetPreview(), "ranges recover"), r.GetCall(), when(r.GetBackup() != "", "from "+place(r.GetBackup())),
			when(r.GetAllowEmpty(), "allow empty"), nodes("lost", r.GetLost()...))
	})
	logChange[pb.Request_ConfirmRecovery]((*pb.Request).GetConfirmRecovery, func(c *pb.ConfirmRecovery) change {
		details := []string{when(c.GetUsers(), "users"), when(c.GetBackups(), "backups"), when(c.GetResends(), "resends"), when(c.GetChecks(), "checks"), when(c.GetRepairs(), "repairs")}
		for _, url := range c.GetUrls() {
			details = append(details, place(url))
		}
		return inRecords("ranges confirm", details...)
	})
	logChange[pb.Request_SetNode]((*pb.Request).GetSetNode, func(s *pb.SetNode) change {
		c := inRecords("node "+lower(s.GetState()), nodes("node", s.GetNode()), when(s.GetAbandonRanges(), "abandon ranges"))
		c.outside = s.GetState() == pb.Node_LOST
		return c
	})
	logChange[pb.Request_Maintain]((*pb.Request).GetMaintain, func(m *pb.Maintain) change {
		if m.GetRebuild() {
			return inRecords("node rebuild", period("for", m.GetDuration()), nodes("nodes", m.GetNodes()...))
		}
		return inRecords("node maintenance", period("for", m.GetDuration()), when(m.GetDuration() == 0, "end"), nodes("nodes", m.GetNodes()...))
	})
	logChange[pb.Request_Trust](func(req *pb.Request) *pb.Request { return req }, func(req *pb.Request) change {
		return outside("node trust", req.GetTrust().GetIncarnation(), when(req.Node != 0, nodes("node", req.Node)), nodes("stopped", req.GetTrust().GetStopped()...))
	})
	logChange[pb.Request_Split]((*pb.Request).GetSplit, func(s *pb.Split) change {
		return change{action: "split", details: quote(s.GetKey()), outside: true, patient: true}
	})
	logChange[pb.Request_StepClock]((*pb.Request).GetStepClock, func(s *pb.StepClock) change {
		return outside("clock step", 0, period("by up to", s.GetBy()))
	})
	logChange[pb.Request_AttestDates]((*pb.Request).GetAttestDates, func(d *pb.Doubt) change {
		return inRecords("clock attest", moment("from", d.GetFrom()), moment("to", d.GetTo()))
	})
	logChange[pb.Request_ReplaceKeepers]((*pb.Request).GetReplaceKeepers, func(r *pb.ReplaceKeepers) change {
		return outside("timekeepers replace", 0, nodes("off", r.GetOff()...))
	})
}

// AsOf is the way of reading the past in which a get or a scan names a time.
const AsOf = "as of"

// Reads.
func init() {
	logRead[pb.Request_Get](func(req *pb.Request) string { return when(req.GetGet().GetAt() != 0, AsOf) })
	logRead[pb.Request_Page](func(req *pb.Request) string {
		switch query := req.GetPage().GetQuery().(type) {
		case *pb.Page_Rows:
			return when(req.GetPage().At != 0 || query.Rows.GetAfterRewind() != nil, AsOf)
		case *pb.Page_Diff:
			return "diff"
		case *pb.Page_Versions:
			return "feed"
		case *pb.Page_Plan, *pb.Page_Fix:
			return "preview"
		}
		return "history"
	})
	logRead[pb.Request_PreviewRewind](func(*pb.Request) string { return "preview" })
	logRead[pb.Request_ListAudit](func(*pb.Request) string { return "audit log" })

	const noData = "it changes nothing, and gives no data"
	skip[pb.Request_Hello](noData)
	skip[pb.Request_Lookup](noData)
	skip[pb.Request_FindLeader](noData)
	skip[pb.Request_Now](noData)
	skip[pb.Request_Instant](noData)
	skip[pb.Request_CancelInstant](noData)
	skip[pb.Request_InspectBackup](noData)
}

func lower(name fmt.Stringer) string { return strings.ToLower(name.String()) }
