package expr

import (
	"fmt"
	"hash/crc32"
	"runtime/debug"
	"slices"
	"sync"
	"unicode"

	"cel.dev/cel-go/common/ast"
	celoperators "cel.dev/cel-go/common/operators"
)

// An index stores what expressions gave. So its postings record an edition, and a node builds them again if its own differs.

const (
	// selectingEdition must change whenever a row's fields would give other tuples.
	selectingEdition = 1
	// computingRules must change whenever this package would give some expression another result, or would find another too costly.
	computingRules = 2
)

// computingEdition also follows all else that results depend on.
var computingEdition = sync.OnceValue(func() uint32 {
	sum := crc32.NewIEEE()
	fmt.Fprint(sum, selectingEdition, computingRules, unicode.Version, packedZones)
	if build, known := debug.ReadBuildInfo(); known {
		for _, library := range build.Deps {
			if library.Path == "cel.dev/cel-go" || library.Path == "github.com/cockroachdb/apd/v3" {
				fmt.Fprint(sum, library.Version)
			}
		}
	}
	return sum.Sum32() | 1<<31
})

// Edition differs between two builds that may give some row other tuples under an index's columns.
func (e *Expr) Edition() uint32 {
	if slices.ContainsFunc(e.columns, func(column *Expr) bool { return column.computes }) {
		return computingEdition()
	}
	return selectingEdition
}

// computes reports whether a node does more than select a field or give its default.
func computes(node ast.Expr) bool {
	name := node.AsCall().FunctionName()
	return node.Kind() == ast.ComprehensionKind || node.Kind() == ast.CallKind && name != celoperators.OptSelect && name != "orValue"
}

// NeedsGate reports whether a node from before pb.GateExpressions may give other results.
func (e *Expr) NeedsGate() bool { return e != nil && (e.readsTimes || len(e.amounts) > 0) }

// NeedsGate reports whether a node from before pb.GateExpressions may write something else.
func (a *Assignments) NeedsGate() bool {
	return slices.ContainsFunc(a.list, func(one assignment) bool { return one.expr.NeedsGate() || one.target == WholeValue && one.expr.usesOld })
}
