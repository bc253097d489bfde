package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	allow[pb.Request_SavePreview](rule{check: checkSavePreview})
	allow[pb.Request_GetPreview](rule{check: anyUser, vet: vetGetPreview})
}

// checkSavePreview lets whoever may preview a rewind save that. Reading or committing it takes the rights for doing so.
func checkSavePreview(u *User, req *pb.Request) error {
	return u.Need(pb.Grant_HISTORY, req.GetSavePreview().GetQuestion().GetSpans()...)
}

// vetGetPreview shows a preview to those who could see the whole record of its rewind.
func vetGetPreview(u *User, _ *pb.Request, node asker) (*pb.Response, error) {
	resp, err := node.pass()
	if saved := resp.GetSavedPreview(); saved != nil && saved.User != u.Name &&
		!canAny(u, toSeeJobs, slices.Concat(saved.Question.GetSpans(), saved.Plan.GetLeave())...) {
		return nil, u.denied(pb.Grant_HISTORY, "all the keys of that preview")
	}
	return resp, err
}
