package auth

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// checkRewind asks for the keys that are left too, since the account shows whether its transactions wrote there.
func checkRewind(u *User, req *pb.Request) error {
	start := req.GetStartRewind()
	if start.GetFix().GetRestore() != nil {
		return admin(u, req)
	}
	unseen := slices.DeleteFunc(slices.Clone(start.GetLeave()), func(s *pb.Span) bool { return u.Can(pb.Grant_REWIND, s) })
	err := cmp.Or(u.Need(pb.Grant_REWIND, start.GetSpans()...), u.Need(pb.Grant_HISTORY, unseen...))
	if fix := start.GetFix(); err == nil && fix != nil && fix.GetRevert() == nil { // it writes values of its own, which may come from the past
		err = cmp.Or(u.Need(pb.Grant_WRITE, start.Spans...), u.Need(pb.Grant_HISTORY, start.Spans...))
	}
	return err
}

// checkPreview leaves the keys that are left to vetPreview.
func checkPreview(u *User, req *pb.Request) error {
	p := req.GetPreviewRewind()
	if p.GetFix().GetRestore() != nil {
		return admin(u, req)
	}
	return u.Need(pb.Grant_HISTORY, slices.Concat(p.GetSpans(), keys.Subtract(p.GetLowered().GetSpans(), p.GetLeave()))...)
}

// mayTouch reports whether u has one of rights over all the spans of a job. They never change, so
// the answer holds for whatever is then done to the job.
func mayTouch(u *User, id uint64, node asker, rights ...pb.Grant_Right) (bool, error) {
	if canAny(u, rights, everything) {
		return true, nil
	}
	spans, err := node.spansOf(id)
	return err == nil && canAny(u, rights, spans...), err
}

func (a asker) spansOf(job uint64) ([]*pb.Span, error) {
	resp, err := a.ask(&pb.Request{Ticket: a.req.Ticket, Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: job, AllSpans: true}}})
	return resp.GetJob().GetSpans(), err
}

func canAny(u *User, rights []pb.Grant_Right, spans ...*pb.Span) bool {
	return slices.ContainsFunc(rights, func(right pb.Grant_Right) bool { return u.Can(right, spans...) })
}

// passIfMayTouch does not name the job's keys in its refusal.
func passIfMayTouch(u *User, id uint64, node asker, rights ...pb.Grant_Right) (*pb.Response, error) {
	switch ok, err := mayTouch(u, id, node, rights...); {
	case err != nil:
		return nil, err
	case !ok:
		return nil, u.denied(rights[0], "all the keys of that rewind")
	}
	return node.pass()
}

// toSeeJobs are the rights of which one is needed to see a job.
var toSeeJobs = []pb.Grant_Right{pb.Grant_HISTORY, pb.Grant_REWIND}

func vetStart(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	if id := req.GetStartRewind().GetUndoes(); id != 0 {
		return u.withoutOutside(passIfMayTouch(u, id, node, pb.Grant_REWIND))
	}
	return u.withoutOutside(node.pass())
}

func vetCancel(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	return u.withoutOutside(passIfMayTouch(u, req.GetCancelRewind().GetId(), node, pb.Grant_REWIND))
}

// withoutOutside hides what an answer says of keys outside its rewind's spans, over all of which u has a right.
func (u *User) withoutOutside(resp *pb.Response, err error) (*pb.Response, error) {
	if job := resp.GetJob(); job != nil {
		resp = resp.CloneVT()
		resp.Result = &pb.Response_Job{Job: u.shown(job, job.Spans, true)}
	}
	return resp, err
}

// hideOutside drops from an account the places outside its rewind's spans that u may not see.
func (u *User) hideOutside(a *pb.Account) {
	if a != nil {
		a.OutsidePrefixes = slices.DeleteFunc(a.OutsidePrefixes, func(p *pb.PrefixCount) bool { return !canAny(u, toSeeJobs, keys.Prefix(p.Prefix)) })
		a.OutsideSpans = keys.Common(a.OutsideSpans, u.seesJobsIn())
	}
}

// hideBackup drops a restore's URL, and what may quote it. Only an administrator knows where backups are.
func (u *User) hideBackup(job *pb.Job) {
	if r := job.GetFix().GetRestore(); r != nil && !u.Can(pb.Grant_ADMIN, everything) {
		r.Url, job.Detail, job.Setbacks = "", "", nil
	}
}

// withoutBackups is for a user who may see all else of the jobs in an answer.
func (u *User) withoutBackups(resp *pb.Response, err error) (*pb.Response, error) {
	if err != nil || u.Can(pb.Grant_ADMIN, everything) {
		return resp, err
	}
	resp = resp.CloneVT()
	u.hideBackup(resp.GetJob())
	for _, job := range resp.GetJobs().GetJobs() {
		u.hideBackup(job)
	}
	return resp, nil
}

// listedSpans is how many of a job's spans are shown, unless all are asked for.
const listedSpans = 4

// seesJobsIn returns the keys whose rewinds u may see.
func (u *User) seesJobsIn() []*pb.Span {
	return keys.Normalize(slices.Concat(u.spans[pb.Grant_HISTORY], u.spans[pb.Grant_REWIND]))
}

// shown returns as much of a job as u may see, given all its spans.
func (u *User) shown(job *pb.Job, spans []*pb.Span, allSpans bool) *pb.Job {
	job, visible := job.CloneVT(), u.seesJobsIn()
	u.hideOutside(job.Account)
	u.hideBackup(job)
	job.NotCounters = keys.Common(job.NotCounters, visible)
	hidden := keys.Subtract(spans, visible)
	foreign := u.foreign(job.AlwaysLeft)
	job.Leave, job.AlwaysLeft = keys.Subtract(job.Leave, foreign), keys.Subtract(job.AlwaysLeft, foreign)
	visible = keys.Normalize(slices.Concat(visible, job.AlwaysLeft)) // the settings show u those too
	if job.Partial, job.PartialLeave = len(hidden) > 0, len(keys.Subtract(job.Leave, visible)) > 0; !job.Partial && !job.PartialLeave {
		return job
	}
	// What has held a job up may name any key. Its account, and why that refuses it, name only keys of its spans.
	job.Leave, job.Setbacks = keys.Common(job.Leave, visible), nil
	if job.Partial || job.Account == nil {
		job.Account, job.Detail = nil, ""
	}
	if !job.Partial {
		return job
	}
	job.Narrowing, job.Drift, job.FixAccount, job.Progress = nil, nil, nil, nil
	if job.Fix.GetSet() != nil { // its expressions may quote any of its keys
		job.Fix.Source = &pb.Fix_Set{Set: new(pb.FixSet)}
	} else if job.Fix.GetDraft() != nil { // its digest would confirm a guess at the other part
		job.Fix.Source = &pb.Fix_Draft{Draft: &pb.Draft{Digest: make([]byte, sha256.Size), Bytes: 1}}
	}
	job.Spans = keys.Subtract(spans, hidden)
	job.List = nil // it counts keys that u may not see
	if job.SpanCount = uint64(len(job.Spans)); !allSpans {
		job.Spans = job.Spans[:min(len(job.Spans), listedSpans)]
	}
	return job
}

// vetGetRewind looks first, so that it never waits for a job that u may not see.
func vetGetRewind(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	if canAny(u, toSeeJobs, everything) {
		return u.withoutBackups(node.pass())
	}
	spans, err := node.spansOf(req.GetGetRewind().GetId())
	if err != nil {
		return nil, err
	}
	if !keys.Meet(spans, u.seesJobsIn()) {
		return nil, u.denied(toSeeJobs[0], "any key of that rewind")
	}
	resp, err := node.pass()
	if job := resp.GetJob(); job != nil {
		resp = &pb.Response{Clock: resp.Clock, Date: resp.Date, Result: &pb.Response_Job{Job: u.shown(job, spans, req.GetGetRewind().GetAllSpans())}}
	}
	return resp, err
}

// vetRewinds lists the jobs as far as u may see them. A short page means the end, so it reads on until it has a full one.
func vetRewinds(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	if canAny(u, toSeeJobs, everything) {
		return u.withoutBackups(node.pass())
	}
	const maxPage = 1000
	limit := int(min(cmp.Or(req.GetListRewinds().GetLimit(), maxPage), maxPage))
	seen := new(pb.JobList)
	for before := req.GetListRewinds().GetBefore(); len(seen.Jobs) < limit; {
		resp, err := node.ask(&pb.Request{Op: &pb.Request_ListRewinds{ListRewinds: &pb.ListRewinds{Before: before, Limit: uint32(limit)}}})
		if err != nil {
			return nil, err
		}
		if len(resp.GetJobs().GetJobs()) == 0 {
			break
		}
		for _, job := range resp.GetJobs().Jobs {
			before, seen.Newest = job.Id, max(seen.Newest, job.Id)
			spans := job.Spans
			if job.SpanCount > uint64(len(spans)) {
				if spans, err = node.spansOf(job.Id); err != nil {
					return nil, err
				}
			}
			if len(seen.Jobs) < limit && keys.Meet(spans, u.seesJobsIn()) {
				seen.Jobs = append(seen.Jobs, u.shown(job, spans, false))
			}
		}
	}
	return &pb.Response{Result: &pb.Response_Jobs{Jobs: seen}}, nil
}
