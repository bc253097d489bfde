package keys

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxExpression bounds the bytes of a filter's or an aggregate's expression.
const MaxExpression = 16 << 10

// checkExpressions leaves their meaning to the nodes, since clients do not link the compiler.
func checkExpressions(where string, a *pb.Aggregate) (err error) {
	for _, source := range [...]string{where, a.GetSum(), a.GetMin(), a.GetMax(), a.GetGroupBy()} {
		err = cmp.Or(err, checkText("the expression", source, MaxExpression))
	}
	return err
}
