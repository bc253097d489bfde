package client

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/text"
)

// The limits of filters and aggregates.
const (
	// MaxExpression is in bytes.
	MaxExpression = keys.MaxExpression
	MaxGroups     = rows.MaxGroups
)

// Aggregate says how to total a scan or a diff. Its strings are expressions in CEL, and any may be empty. Those of a scan
// use key and value, and those of a diff key, before and after. Values are parsed as JSON, and numbers are exact.
type Aggregate struct {
	// Where leaves only the rows for which it is true.
	Where string
	// Sum, Min and Max give a number for each row. The rows are always counted.
	Sum, Min, Max string
	// GroupBy totals the rows apart, by any value that JSON can hold.
	GroupBy string
	// SkipUnjudged lets Sum, Min and Max leave out the rows that cannot be judged. Without it they fail with ErrInvalid.
	SkipUnjudged bool
	// AfterRewind is as in ScanOptions and DiffOptions.
	AfterRewind *View
}

func (a Aggregate) message() *pb.Aggregate {
	return &pb.Aggregate{Sum: a.Sum, Min: a.Min, Max: a.Max, GroupBy: a.GroupBy}
}

// Totals is the answer to an Aggregate.
type Totals struct {
	// At is the timestamp that it was computed at.
	At Timestamp
	// Groups are sorted by name, the numbers first. Without GroupBy there is exactly one.
	Groups   []Group
	Unjudged Unjudged
}

// Group totals the rows that have one value of GroupBy.
type Group struct {
	// Name is that value. Without GroupBy it is null.
	Name  json.RawMessage
	Count uint64
	// Each of these is empty unless it was asked for. Min and Max are also empty if Count is 0.
	Sum, Min, Max Decimal
}

// Decimal is an exact number such as -1234.5. It has no exponent, and no zeros at the end of its fraction.
type Decimal string

// Rat returns the number, or nil if d is empty.
func (d Decimal) Rat() *big.Rat {
	r, _ := new(big.Rat).SetString(string(d))
	return r
}

// Unjudged counts the rows that an answer leaves out because an expression has no result for them. Their values are
// not JSON, or lack a field, or have one of the wrong type.
type Unjudged struct {
	Count uint64
	// Key is one of them, and Reason says what went wrong there.
	Key    []byte
	Reason string
}

func unjudgedOf(u *pb.Unjudged) Unjudged { return Unjudged{u.GetCount(), u.GetKey(), u.GetReason()} }

// Describe words the count, given what was counted, such as "row".
func (u Unjudged) Describe(noun string) string {
	return fmt.Sprintf("%s could not be judged (at %s, %s)", text.Count(u.Count, noun), text.Value(u.Key), u.Reason)
}

// Aggregate totals the rows in spans, all as of one timestamp, which may be Current or AsOfNow. The nodes that hold the
// rows do the work. If it fails for rows that cannot be judged, the result has Unjudged and no Groups.
func (c *Client) Aggregate(ctx context.Context, spans []Span, at Timestamp, a Aggregate) (Totals, error) {
	if a == (Aggregate{AfterRewind: a.AfterRewind}) { // which need not read the values
		n, readAt, err := c.count(ctx, spans, at, a.AfterRewind)
		return Totals{At: readAt, Groups: []Group{{Name: json.RawMessage("null"), Count: n}}}, err
	}
	kind := &pb.Page{Query: &pb.Page_Rows{Rows: &pb.RowsQuery{Where: a.Where, Aggregate: a.message()}}}
	return a.total(ctx, c.pages(ctx, query{spans: spans, at: at, kind: kind, view: a.AfterRewind}))
}

// AggregateDiff is Aggregate for the keys that Diff lists. A to of 0 means AsOfNow.
func (c *Client) AggregateDiff(ctx context.Context, spans []Span, from, to Timestamp, a Aggregate) (Totals, error) {
	return a.total(ctx, c.plans().diff(ctx, spans, DiffOptions{From: from, To: to, AfterRewind: a.AfterRewind}, &pb.DiffQuery{Where: a.Where, Aggregate: a.message()}))
}

func (a Aggregate) total(ctx context.Context, pages iter.Seq2[*pb.PageResult, error]) (t Totals, _ error) {
	var sum rows.Sum
	for page, err := range pages {
		if err != nil {
			return Totals{}, err
		}
		sum.Add(page)
		if err := sum.CheckGroups(ctx); err != nil {
			return Totals{}, failure(ctx, err)
		}
		t.At = Timestamp(page.At)
	}
	whole := sum.Page()
	if t.Unjudged = unjudgedOf(whole.Unjudged); t.Unjudged.Count > 0 && a.Sum+a.Min+a.Max != "" && !a.SkipUnjudged {
		return t, errorf(ErrInvalid, "there is no total, since %s", t.Unjudged.Describe("row"))
	}
	if t.Groups = sortedGroups(whole.Groups); a.GroupBy == "" && len(t.Groups) == 0 {
		if t.Groups = []Group{{Name: json.RawMessage("null")}}; a.Sum != "" {
			t.Groups[0].Sum = "0"
		}
	}
	return t, nil
}

func sortedGroups(totals []*pb.GroupTotal) []Group {
	numbers := map[*pb.GroupTotal]*big.Rat{}
	for _, t := range totals {
		if n := Decimal(t.Group).Rat(); n != nil {
			numbers[t] = n
		}
	}
	slices.SortFunc(totals, func(a, b *pb.GroupTotal) int {
		switch x, y := numbers[a], numbers[b]; {
		case x != nil && y != nil:
			return x.Cmp(y)
		case x != nil:
			return -1
		case y != nil:
			return 1
		}
		return cmp.Compare(a.Group, b.Group)
	})
	return each(totals, func(t *pb.GroupTotal) Group {
		return Group{json.RawMessage(t.Group), t.Count, Decimal(t.Sum), Decimal(t.Min), Decimal(t.Max)}
	})
}
