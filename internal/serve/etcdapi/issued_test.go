package etcdapi

import (
	"context"
	"errors"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The node's own clock has yet to hear of the write.
func TestNoRevisionTrailsAnAcknowledgedWrite(t *testing.T) {
	const written = 1000
	behind := script(func(req *pb.Request) *pb.Response {
		if req.GetGet() != nil {
			return &pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{At: 5, Versions: []*pb.Version{{}}}}}
		}
		return &pb.Response{At: written}
	})
	txn, txnErr := behind.call(t, time.Minute).txn(&etcd.TxnRequest{})
	past, pastErr := behind.call(t, time.Minute).get(&etcd.RangeRequest{Key: []byte("k"), Revision: 5})
	compact, compactErr := behind.call(t, time.Minute).compact(&etcd.CompactionRequest{})
	if err := errors.Join(txnErr, pastErr, compactErr); err != nil {
		t.Fatal(err)
	}
	for name, header := range map[string]*etcd.ResponseHeader{"an empty transaction": txn.Header, "a read of the past": past.Header, "a compaction": compact.Header} {
		if header.Revision < written {
			t.Errorf("%s gave revision %d", name, header.Revision)
		}
	}
}

func TestReadsOfThePastGoOnWithoutTheTimekeepers(t *testing.T) {
	const written = 1000
	var patienceMs uint32
	c := script(func(req *pb.Request) *pb.Response {
		switch {
		case req.GetGet() != nil:
			return &pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{At: 5, Versions: []*pb.Version{{}}}}}
		case req.GetInstant() != nil:
			return &pb.Response{At: written}
		case req.GetNow() != nil:
			patienceMs = req.TimeoutMs
		}
		return failure(pb.Code_REFUSED)
	}).call(t, time.Minute)
	past := &etcd.RequestOp{Request: &etcd.RequestOp_RequestRange{RequestRange: &etcd.RangeRequest{Key: []byte("k"), Revision: 5}}}
	if txn, err := c.txn(&etcd.TxnRequest{Success: []*etcd.RequestOp{past}}); err != nil || txn.Header.Revision != written {
		t.Errorf("the transaction gave %v, %v", txn, err)
	}

	ws := &watchStream{call: c}
	for range 2 {
		patienceMs = 0
		_, _ = ws.present(&pb.Span{}) // only what it asks matters
	}
	if patienceMs > 100 {
		t.Errorf("a second watcher would wait %d ms for the timekeepers", patienceMs)
	}
}

// keptNode hears of a write from the timekeepers.
type keptNode struct {
	runningNode
	hear func()
}

func (n keptNode) HearKeepers(context.Context) { n.hear() }

// The key's leader has yet to hear of a write in another range.
func TestRevisionOfACurrentReadHasOtherRangesWrites(t *testing.T) {
	const written = 1000
	key := []byte("k")
	for name, ask := range map[string]*etcd.TxnRequest{
		"a get":                             nil,
		"a transaction that reads":          {Success: []*etcd.RequestOp{{Request: &etcd.RequestOp_RequestRange{RequestRange: &etcd.RangeRequest{Key: key}}}}},
		"a transaction that reads the past": {Success: []*etcd.RequestOp{{Request: &etcd.RequestOp_RequestRange{RequestRange: &etcd.RangeRequest{Key: key, Revision: 5}}}}},
		"a compare":                         {Compare: []*etcd.Compare{{Key: key, Target: etcd.Compare_MOD}}},
	} {
		at := int64(5)
		c := script(func(req *pb.Request) *pb.Response {
			if req.GetInstant() != nil {
				return &pb.Response{At: at}
			} else if req.GetTxn() != nil {
				return &pb.Response{Result: &pb.Response_Txn{Txn: &pb.TxnResult{At: at, ReadAt: at}}}
			}
			return &pb.Response{Result: &pb.Response_Get{Get: &pb.GetResult{At: at, Versions: []*pb.Version{{}}}}}
		}).call(t, time.Minute)
		c.node = keptNode{hear: func() { at = written }}
		var answer interface{ GetHeader() *etcd.ResponseHeader }
		var err error
		if ask == nil {
			answer, err = c.get(&etcd.RangeRequest{Key: key})
		} else {
			answer, err = c.txn(ask)
		}
		if revision := answer.GetHeader().GetRevision(); revision < written {
			t.Errorf("%s gave revision %d, and %v", name, revision, err)
		}
	}
}
