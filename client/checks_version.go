package client

import (
	"context"
	"errors"
	"regexp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// readsTimes goes by an expression's text, since the client has no compiler.
var readsTimes = regexp.MustCompile(`\btimestamp\s*\(`)

// checkVersion holds back a new check that nodes of two releases would judge differently. An older node would accept it.
func (cs Checks) checkVersion(ctx context.Context, c *pb.Check) error {
	inTerm := func(t *pb.CheckRule_Term) bool { return readsTimes.MatchString(t.Amount + " " + t.Group) }
	if !readsTimes.MatchString(c.Rule.Require) && !slices.ContainsFunc(c.Rule.Terms, inTerm) {
		return nil
	}
	shut := cs.c.Fixes().require(ctx, pb.GateExpressions, "a new check that reads times")
	if shut == nil {
		return nil
	}
	// A service may declare its checks each time it starts.
	if _, err := cs.Get(ctx, c.Name); !errors.Is(err, ErrNotFound) {
		return err
	}
	return shut
}
