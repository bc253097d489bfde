package keys

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// MaxFilterNames bounds a filter's tags, tag prefixes and users together.
	MaxFilterNames = 1000
	// MaxUserName is in bytes.
	MaxUserName = 128
)

// CheckFilter refuses an empty name, such as an unset variable gives, since an empty prefix would choose every tag.
func CheckFilter(f *pb.Filter) error {
	if f.ByID() && f.Until == 0 {
		return invalid("a filter that names a transaction must end at its timestamp")
	}
	if f.GetList() != nil {
		if err := checkTransactionList(f.List); err != nil {
			return err
		}
	}
	err := cmp.Or(
		checkTime(f.GetUntil()),
		within("the filter", len(f.GetTags())+len(f.GetTagPrefixes())+len(f.GetUsers()), "tags, prefixes and users", MaxFilterNames),
	)
	for _, list := range []struct {
		what  string
		names []string
		limit int
	}{
		{"a tag of the filter", f.GetTags(), MaxTag},
		{"a tag prefix of the filter", f.GetTagPrefixes(), MaxTag},
		{"a user of the filter", f.GetUsers(), MaxUserName},
	} {
		for _, name := range list.names {
			if name == "" {
				return invalid("%s is empty", list.what)
			}
			err = cmp.Or(err, checkText(list.what, name, list.limit))
		}
	}
	return err
}
