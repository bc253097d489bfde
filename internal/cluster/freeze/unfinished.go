package freeze

import (
	"context"
	"fmt"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// Unfinished names, for a status, the freezes that may hold in only some of their ranges.
func Unfinished(ctx context.Context, db *meta.DB) (problems []*pb.Problem, err error) {
	var live []*pb.Freeze
	err = db.Update(ctx, func(tx *meta.Tx) (err error) {
		live, _, err = read(tx)
		return err
	})
	name := func(format string, f *pb.Freeze) {
		problems = append(problems, &pb.Problem{Kind: pb.Problem_FREEZE_UNFINISHED, Message: fmt.Sprintf(format, f.Name)})
	}
	for _, f := range live {
		if f.Released {
			name("the release of the freeze %q has not finished, so some of its keys may still be frozen; unless that is under way, release it again", f)
		} else if f.At == 0 {
			name("the freeze %q may hold in only some of its keys; unless it is being added, add it again or release it", f)
		}
	}
	return problems, err
}
