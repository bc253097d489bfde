package keys

import (
	"cmp"
	"regexp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxSavedPreview bounds the encoding of a preview that is saved. It has its spans twice.
const MaxSavedPreview = 512 << 10

var previewID = regexp.MustCompile(`^p[0-9a-f]{12}$`)

// CheckPreviewID refuses what no saved preview could be called.
func CheckPreviewID(id string) error {
	if !previewID.MatchString(id) {
		return invalid("%.40q is not the id of a preview, which is the letter p and 12 hexadecimal digits", id)
	}
	return nil
}

// CheckSavePreview refuses a preview that is malformed, or too large to save.
func CheckSavePreview(p *pb.SavePreview) error {
	plan, question := p.GetPlan(), p.GetQuestion()
	if plan == nil || question == nil || question.Listing != nil || plan.Piece != nil || plan.Audit != nil {
		return invalid("a preview is saved with its plan and its question, and nothing else")
	} else if plan.List != nil {
		return pb.Errorf(pb.Code_LIMIT, "a preview of so many keys cannot be saved")
	}
	return cmp.Or(within("the preview's plan", p.SizeVT(), "bytes", MaxSavedPreview), CheckRewind(plan), CheckPreview(question))
}

// AfterRewindOf returns the rewind that a page reads the result of, or nil.
func AfterRewindOf(p *pb.Page) *pb.AfterRewind {
	return cmp.Or(p.GetRows().GetAfterRewind(), p.GetDiff().GetAfterRewind(), p.GetPlan().GetAfterRewind())
}

func checkAfterRewind(p *pb.Page) error {
	a := AfterRewindOf(p)
	if a == nil {
		return nil
	} else if p.At == 0 || a.Rule == nil || a.Rule.Listed {
		return invalid("a read after a rewind needs its preview's timestamp, and its rule")
	}
	err := cmp.Or(CheckSpans(a.Spans), checkPast(a.To, p.At), checkRule(a.Rule))
	if len(a.Drafted) > 0 || a.Fix != nil && (p.GetPlan() != nil || a.Fix.At > p.At) {
		return invalid("only a scan or a diff can read the data as a fix would leave it, and not as of before its snapshot")
	} else if err == nil && a.Fix != nil {
		err = CheckFix(a.Fix, a.To, a.Rule)
	}
	if err == nil && a.Exceptions != nil {
		err = checkTransactionList(a.Exceptions)
	}
	return err
}
