package client

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAnchorFollowsHeat(t *testing.T) {
	var h heat
	writes := []*pb.Write{{Key: []byte("c")}, {Key: []byte("b")}, {Key: []byte("a")}, {Key: []byte("A"), Kind: pb.Write_DELETE_SPAN}}
	hot := func(key string, rate uint32) []*pb.Heat { return []*pb.Heat{{Key: []byte(key), Rate: rate}} }
	for _, step := range []struct {
		why, anchored string
		answer        *pb.TxnResult
		want          string
	}{
		{"there was no answer", "", nil, ""},
		{"a span is never the anchor", "", &pb.TxnResult{Heat: hot("A", 9000)}, ""},
		{"one key is hot", "", &pb.TxnResult{Heat: hot("b", 1000)}, "b"},
		{"a lower key is far cooler", "b", &pb.TxnResult{Heat: hot("a", 100)}, "b"},
		{"a higher key is a little hotter", "b", &pb.TxnResult{Heat: hot("c", 2000)}, "b"},
		{"the anchor has cooled", "b", &pb.TxnResult{Succeeded: true}, "c"},
	} {
		h.learn([]byte(step.anchored), step.answer)
		if got := string(h.anchor(writes)); got != step.want {
			t.Errorf("%s: the anchor is %q, want %q", step.why, got, step.want)
		}
	}
}
