package auth

import "github.com/ebbkv/ebb/internal/base/pb"

func init() {
	allow[pb.Request_PutTransactionList](rule{check: func(u *User, req *pb.Request) error {
		return mayStore(u, req.GetPutTransactionList().GetSpans())
	}})
}

// mayStore lets whoever may preview or start some rewind store a list or a draft. Using it takes the rights of that rewind.
func mayStore(u *User, spans []*pb.Span) error {
	if u.Can(pb.Grant_REWIND, spans...) {
		return nil
	}
	return u.Need(pb.Grant_HISTORY, spans...)
}
