package keys

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// RootUser is the administrator who has no record in the cluster.
const RootUser = "root"

const (
	// MaxCheckName leaves room for a tag and a user in the name of a check's freeze.
	MaxCheckName = 64
	// MaxCheckTerms bounds the terms of one check.
	MaxCheckTerms = 16
	// MaxCheckBytes bounds a check's spans and expressions, which go to every node several times a second.
	MaxCheckBytes = 16 << 10
	// MaxBucketBits bounds CheckQuery.BucketBits.
	MaxBucketBits = 12
	// MaxBreaksInPage bounds ListBreaks.Limit.
	MaxBreaksInPage = 10_000
)

// CheckCheckName refuses a check's name that is malformed or past a limit.
func CheckCheckName(name string) error {
	if name == "" {
		return invalid("a check needs a name")
	}
	return checkText("the check's name", name, MaxCheckName)
}

// SpansOfTerms returns the set of keys that some terms are about.
func SpansOfTerms(terms []*pb.CheckRule_Term) (spans []*pb.Span) {
	for _, term := range terms {
		spans = append(spans, Prefix(term.GetPrefix()))
	}
	return Normalize(spans)
}

// CheckDeclaration refuses a check that is malformed or past a limit. It does not compile the expressions.
func CheckDeclaration(c *pb.Check) error {
	if err := cmp.Or(CheckCheckName(c.GetName()), checkCheckRule(c.GetRule()), CheckSpans(c.GetSpans()), within("the check", c.SizeVT(), "bytes", MaxCheckBytes)); err != nil {
		return err
	}
	switch terms := SpansOfTerms(c.Rule.Terms); {
	case len(terms) > 0 && len(Subtract(terms, c.Spans))+len(Subtract(c.Spans, terms)) > 0:
		return invalid("a check of sums is about the prefixes of its terms, and takes no other keys")
	case c.FreezeAfter == 0 && (c.FreezeFor != 0 || c.FreezeUntagged || c.AcceptExisting):
		return invalid("the check has settings for freezing, but does not say after how many breaks")
	}
	return nil
}

func checkCheckRule(r *pb.CheckRule) error {
	if (r.GetRequire() == "") == (len(r.GetTerms()) == 0) {
		return invalid("a check needs either an expression that every row must pass, or terms that must add up to zero")
	}
	err := cmp.Or(checkExpressions(r.Require, nil), within("the check", len(r.Terms), "terms", MaxCheckTerms))
	for _, term := range r.Terms {
		switch {
		case term.GetAmount() == "":
			return invalid("the term for %.200q has no amount", term.GetPrefix())
		case (term.Group == "") != (r.Terms[0].Group == ""):
			return invalid("the terms for %.200q and %.200q could never cancel, since only one has a group", r.Terms[0].Prefix, term.Prefix)
		}
		err = cmp.Or(err, checkExpressions(term.Amount, &pb.Aggregate{GroupBy: term.Group}))
	}
	return err
}

func checkCheckQuery(q *pb.CheckQuery) error {
	switch {
	case q == nil:
		return nil
	case q.BucketBits > MaxBucketBits || len(q.ListBuckets) > 0 && len(q.ListBuckets)*8 < 1<<q.BucketBits:
		return invalid("the check's query has malformed buckets")
	}
	return checkCheckRule(q.Rule)
}
