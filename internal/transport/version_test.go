package transport

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestCheckVersions(t *testing.T) {
	newest := pb.BuildVersions().Newest
	for _, c := range []struct {
		header []string
		meets  bool
	}{
		{nil, false},
		{[]string{ownVersions}, true},
		{[]string{(&pb.Versions{Oldest: newest, Newest: newest + 1}).Format()}, true},
		{[]string{(&pb.Versions{Oldest: newest + 1, Newest: newest + 2}).Format()}, false},
		{[]string{"two"}, false},
	} {
		if err := checkVersions(c.header, "node"); errors.Is(err, errOtherBuild) == c.meets {
			t.Errorf("%q: got %v", c.header, err)
		}
	}
}
