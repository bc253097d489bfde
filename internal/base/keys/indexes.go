package keys

import (
	"cmp"
	"regexp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The limits of secondary indexes.
const (
	MaxIndexes      = 64
	MaxIndexColumns = 8
	// MaxIndexBytes bounds a declaration, which every node holds.
	MaxIndexBytes = 2 << 10
	// IndexedStringBytes is how much of a string decides its place in an index.
	IndexedStringBytes = 256
	// maxPosition has room for every column at its longest, and a key.
	maxPosition = MaxIndexColumns*(2*IndexedStringBytes+3) + 2 + MaxKey
)

var indexName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,63}$`)

// CheckIndexName refuses a name that could not stand as it is in a command or a URL.
func CheckIndexName(name string) error {
	if !indexName.MatchString(name) {
		return invalid("%.80q cannot name an index: use 1 to 64 letters, digits and underscores, with dots and hyphens after the first", name)
	}
	return nil
}

// CheckIndex refuses a declaration that is malformed or past a limit. It does not compile the expressions.
func CheckIndex(x *pb.SecondaryIndex) error {
	if x.GetOn() == "" {
		return invalid("an index needs an expression to be on, such as [value.status, value.due]")
	}
	return cmp.Or(CheckIndexName(x.Name), CheckSpans(x.Spans), checkExpressions(x.On, nil), within("the index's declaration", x.SizeVT(), "bytes", MaxIndexBytes))
}

func checkLookup(q *pb.RowsQuery) error {
	l := q.Lookup
	switch {
	case l == nil:
		return nil
	case l.On == "" || q.CountOnly || q.Aggregate != nil || q.Check != nil:
		return invalid("a lookup needs its index's expression, and only lists rows")
	case len(l.After) > maxPosition:
		return invalid("the place to go on from is not one that a lookup has given")
	}
	size := len(l.Low) + len(l.High)
	for _, value := range l.Equal {
		size += len(value)
	}
	return cmp.Or(checkText("the index's expression", l.On, MaxIndexBytes), within("the lookup", len(l.Equal), "values", MaxIndexColumns),
		within("the lookup", size, "bytes of values", MaxExpression))
}

// SeesIndex reports whether a caller may know of an index.
func SeesIndex(rights *pb.IndexRights, x *pb.SecondaryIndex) bool {
	return rights == nil || Meet(rights.Read, x.Spans) || Meet(rights.Administers, x.Spans)
}

// ErrNoIndex is the answer for an index that does not exist, or that the caller may not know of.
func ErrNoIndex(name string) error {
	return pb.Errorf(pb.Code_NOT_FOUND, "there is no index %s; `ebb index list` lists them", name)
}
