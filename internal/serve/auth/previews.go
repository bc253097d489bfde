package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	allow[pb.Request_SavePreview](rule{check: checkSavePreview, vet: vetSavePreview})
	allow[pb.Request_GetPreview](rule{check: anyUser, vet: vetGetPreview})
}

// checkSavePreview lets whoever may preview a rewind save that. Reading or committing it takes the rights for doing so.
func checkSavePreview(u *User, req *pb.Request) error {
	return u.Need(pb.Grant_HISTORY, req.GetSavePreview().GetQuestion().GetSpans()...)
}

func vetSavePreview(u *User, req *pb.Request, node asker) (*pb.Response, error) {
	if err := u.putBackForeign(req.GetSavePreview().GetQuestion(), node); err != nil {
		return nil, err
	}
	return vetGetPreview(u, req, node)
}

// vetGetPreview shows a preview to those who could see the whole record of its rewind.
func vetGetPreview(u *User, _ *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.pass()
	saved := resp.GetSavedPreview()
	if saved == nil {
		return resp, err
	} else if saved.User != u.Name && !canAny(u, toSeeJobs, slices.Concat(saved.Question.GetSpans(), saved.Plan.GetLeave())...) {
		return nil, u.denied(pb.Grant_HISTORY, "all the keys of that preview")
	}
	resp = resp.CloneVT()
	resp.GetSavedPreview().Question.Leave, err = u.withoutForeign(saved.Question.Leave, saved.Plan.GetLeave(), node)
	return resp, err
}
