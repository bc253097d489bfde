package txn

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestHomeFollowsHeat(t *testing.T) {
	var h heat
	writes := []*pb.Write{{Key: []byte("c")}, {Key: []byte("b")}, {Key: []byte("a")}}
	hot := func(key string, rate uint32) []*pb.Heat { return []*pb.Heat{{Key: []byte(key), Rate: rate}} }
	for _, step := range []struct {
		why, homed string
		reports    []*pb.Heat
		want       string
	}{
		{"no key is hot", "", nil, ""},
		{"one key is hot", "b", hot("b", 1000), "b"},
		{"a lower key is far cooler", "", hot("a", 100), "b"},
		{"a higher key is a little hotter", "", hot("c", 2000), "b"},
		{"the home has cooled", "b", nil, "c"},
	} {
		h.learn([]*member{{txn: &pb.Txn{Then: writes}}}, keys.Point([]byte(step.homed)), step.reports)
		if got := string(h.home(writes)); got != step.want {
			t.Errorf("%s: the home is %q, want %q", step.why, got, step.want)
		}
	}
}
