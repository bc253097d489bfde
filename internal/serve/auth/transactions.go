package auth

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	allow[pb.Request_PutTransactionList](rule{check: func(u *User, req *pb.Request) error {
		return mayStore(u, req.GetPutTransactionList().GetSpans())
	}})
	allow[pb.Request_PutDraft](rule{check: func(u *User, req *pb.Request) error { return mayStore(u, req.GetPutDraft().GetSpans()) }})
}

// mayStore lets whoever may preview or start some rewind store a list or a draft. Using it takes the rights of that rewind.
func mayStore(u *User, spans []*pb.Span) error {
	if u.Can(pb.Grant_REWIND, spans...) {
		return nil
	}
	return u.Need(pb.Grant_HISTORY, spans...)
}

// passPreview passes on a preview if u may read the history of the keys that it leaves, since a listing of transactions
// shows their writes there. The keys that the cluster always leaves are not u's choice, so u needs no right over
// them. The listing then lacks those writes.
func passPreview(u *User, p *pb.PreviewRewind, node asker) (*pb.Response, error) {
	readable := u.spans[pb.Grant_HISTORY]
	if hidden := keys.Subtract(keys.Normalize(slices.Clone(p.GetLeave())), readable); len(hidden) > 0 {
		policy, err := node.policy()
		if err == nil {
			err = u.Need(pb.Grant_HISTORY, keys.Subtract(hidden, keys.LeftBySettings(policy.GetPolicy().GetSettings(), false))...)
		}
		if err != nil {
			return nil, err
		}
	}
	if err := u.putBackForeign(p, node); err != nil {
		return nil, err
	}
	resp, err := node.pass()
	if resp.GetPreview().GetLoweredNumbers() != nil {
		resp = resp.CloneVT()
		resp.GetPreview().LoweredNumbers = slices.DeleteFunc(resp.GetPreview().LoweredNumbers, func(n *pb.LoweredNumber) bool { return !keys.Has(readable, n.Key) })
	}
	// This goes by the answer, since the node may leave keys that the question does not name.
	isHidden := func(w *pb.ListedWrite) bool {
		if w.Span {
			return len(keys.Subtract([]*pb.Span{{Start: w.Key, End: w.End}}, readable)) > 0
		}
		return len(w.Key) > 0 && !keys.Has(readable, w.Key) // a search for ids gives no keys
	}
	if slices.ContainsFunc(resp.GetPreview().GetTransactions(), func(t *pb.Transaction) bool { return slices.ContainsFunc(t.Writes, isHidden) }) {
		resp = resp.CloneVT()
		for _, t := range resp.GetPreview().Transactions {
			t.Writes = slices.DeleteFunc(t.Writes, isHidden)
		}
	}
	return resp, err
}
