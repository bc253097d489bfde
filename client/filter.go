package client

import (
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Filter chooses the writes that a rewind takes back or a freeze refuses. A write must pass three
// tests: of its tag, its user and its time. A test that is not given passes every write, so the zero
// Filter chooses them all. An empty string in any list is ErrInvalid, and so is a test whose lists are empty but not nil.
type Filter struct {
	// The write's tag is one of Tags, or starts with one of TagPrefixes, or it has none and Untagged is set.
	Tags        []string
	TagPrefixes []string
	Untagged    bool
	// The writer was logged in as one of Users.
	Users []string
	// The write committed at or before Until. A freeze takes none.
	Until Timestamp
	// Transaction, if set, narrows the choice to one, and Until is then its At. See RewindPlan.Only.
	Transaction TransactionID
	// List, if set, narrows the choice to its transactions. A plan with one needs no To. A freeze takes none.
	List *TransactionList
}

// Empty reports whether the filter chooses every write.
func (f Filter) Empty() bool { return f.message().Empty() }

// ByID reports whether the filter names transactions.
func (f Filter) ByID() bool { return f.Transaction.Given() || f.List != nil }

// Matches reports whether the filter chooses a write with this tag, by this user, committed at this time.
// It does not test Transaction or List.
func (f Filter) Matches(tag, user string, at Timestamp) bool {
	return f.message().Matches(tag, user, int64(at))
}

// check refuses an empty list of names, as from an unset variable, where it would leave every write chosen.
func (f Filter) check() error {
	noTags := !f.message().ByTag() && (f.Tags != nil || f.TagPrefixes != nil)
	if noTags || f.Users != nil && len(f.Users) == 0 {
		return errorf(ErrInvalid, "a list in the filter is empty, and would choose every writer; leave it nil to mean that")
	}
	if f.List != nil && (f.List.Len() == 0 || f.List.wire.Last <= 0) {
		return errorf(ErrInvalid, "the list of transactions is empty")
	}
	if f.Transaction.Given() && f.Until != f.Transaction.at {
		return errorf(ErrInvalid, "a filter that names a transaction must end at its timestamp, as RewindPlan.Only has it")
	}
	return nil
}

func (f Filter) message() *pb.Filter {
	return &pb.Filter{Tags: f.Tags, TagPrefixes: f.TagPrefixes, Untagged: f.Untagged, Users: f.Users,
		Until: rows.Earlier(int64(f.Until), f.List.message().GetLast()), Transaction: f.Transaction.name, List: f.List.message()}
}

func filterOf(f *pb.Filter) Filter {
	filter := Filter{Tags: f.GetTags(), TagPrefixes: f.GetTagPrefixes(), Untagged: f.GetUntagged(), Users: f.GetUsers(), Until: Timestamp(f.GetUntil())}
	if f.GetTransaction() != 0 {
		filter.Transaction = TransactionID{filter.Until, f.Transaction}
	}
	if f.GetList() != nil {
		filter.List = &TransactionList{wire: f.List}
	}
	return filter
}
