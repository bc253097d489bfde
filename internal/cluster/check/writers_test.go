package check

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestOneUsersTagsHideNoOtherWriter(t *testing.T) {
	p, now := new(pb.CheckProgress), int64(0)
	breakAs := func(tag, user string) *pb.CheckProgress_Writer {
		now++
		w := count(p, []*pb.CheckTally{{Tag: tag, User: user, Breaks: 1, First: now, Last: now}})[0]
		forgetIdle(p, nil)
		return w
	}
	quiet, freezing, steady := breakAs("v2", "billing"), breakAs("first", "tenant"), breakAs("steady", "tenant")
	freezing.Freeze = "unfinished"
	for i := range maxWriters + 500 {
		if breakAs(fmt.Sprint("job", i), "tenant"); i%500 == 0 {
			breakAs("steady", "tenant")
		}
	}
	for _, w := range []*pb.CheckProgress_Writer{quiet, freezing, steady} {
		if !slices.Contains(p.Writers, w) {
			t.Errorf("%v is forgotten", w)
		}
	}
	if len(p.Writers) != maxWriters || p.Total.Breaks != uint64(now) {
		t.Errorf("it names %d writers, and counts %d of %d breaks", len(p.Writers), p.Total.Breaks, now)
	}
}
