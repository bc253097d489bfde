package keys

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// MaxFreezeName is in bytes.
	MaxFreezeName = 256
	// MaxFreezeBytes bounds a freeze's spans and filter, since a listing carries all of every freeze.
	MaxFreezeBytes = 256 << 10
)

// CheckFreezeName refuses a freeze's name that is malformed or past a limit.
func CheckFreezeName(name string) error {
	if name == "" {
		return invalid("a freeze needs a name")
	}
	return checkText("the freeze's name", name, MaxFreezeName)
}

// CheckAddFreeze refuses a freeze that is malformed or past a limit.
func CheckAddFreeze(f *pb.AddFreeze) error {
	if f.GetFilter().GetUntil() != 0 {
		return invalid("a freeze refuses writes yet to come, so its filter takes no end time")
	}
	return cmp.Or(
		CheckFreezeName(f.GetName()), CheckFilter(f.GetFilter()),
		within("the freeze", f.SizeVT(), "bytes", MaxFreezeBytes), CheckSpans(f.GetSpans()),
	)
}
