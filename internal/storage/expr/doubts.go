package expr

import (
	"fmt"
	"regexp"
	"slices"

	"cel.dev/cel-go/common/ast"
	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// A shell strips the quotes of due="2027-03-31", and what is left is a valid subtraction. An expression with such a doubt is
// refused when it is first given. One that an earlier release has accepted goes on working.

var (
	// unquoted matches a date, or a code with a leading zero.
	unquoted = regexp.MustCompile(`^(?:\d{4}[-/]\d\d?[-/]\d\d?|\d\d?[-/]\d\d?[-/](?:\d{4}|\d\d)|0\d+(?:-\d+)*)\b`)
	// joined matches a month, a telephone number, and any other whole numbers with only hyphens or slashes between them.
	joined = regexp.MustCompile(`^\d+(?:[-/]\d+)+\b`)
	// numeric has the operators whose operands are meant as numbers.
	numeric = []string{celoperators.Add, celoperators.Subtract, celoperators.Multiply, celoperators.Divide, celoperators.Modulo}
)

// doubtOf returns why an expression cannot mean what its writer meant, or nil.
func doubtOf(tree *ast.AST, source string) error {
	runes := []rune(source)
	textFrom := func(node ast.Expr) string {
		const longest = 40
		place, known := tree.SourceInfo().GetOffsetRange(node.ID())
		if _, whole := node.AsLiteral().(types.Int); !whole || !known {
			return ""
		}
		rest := runes[min(int(place.Start), len(runes)):]
		return string(rest[:min(len(rest), longest)])
	}
	operands := map[int64]bool{}
	for _, node := range slices.Backward(nodesOf(tree.Expr())) { // each comes before its operands
		call := node.AsCall()
		bare := unquoted.FindString(textFrom(node))
		if slices.Contains(numeric, call.FunctionName()) {
			if first := firstOfNumbers(node); first != nil && !operands[node.ID()] {
				bare = joined.FindString(textFrom(first))
			}
			operands[call.Args()[0].ID()], operands[call.Args()[1].ID()] = true, true
		}
		if bare != "" {
			return fmt.Errorf(`%s would be taken for a number; if it is text, write "%[1]s", and put single quotes around the whole argument so that the shell keeps those; `+
				`if it is arithmetic, put spaces around each sign and leave out leading zeros`, bare)
		}
		if zone := zoneOf(call); zone != nil {
			if name, isName := zone.AsLiteral().(types.String); isName {
				if _, err := zoneNamed(string(name)); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// firstOfNumbers returns the first literal of an expression that only subtracts and divides whole numbers, and otherwise nil.
func firstOfNumbers(node ast.Expr) ast.Expr {
	call := node.AsCall()
	if _, whole := node.AsLiteral().(types.Int); whole {
		return node
	} else if name := call.FunctionName(); name != celoperators.Subtract && name != celoperators.Divide || firstOfNumbers(call.Args()[1]) == nil {
		return nil
	}
	return firstOfNumbers(call.Args()[0])
}
