package expr

import (
	"fmt"
	"regexp"

	"cel.dev/cel-go/common/ast"
	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
)

// A shell strips the quotes of due="2027-03-31", and what is left is a valid subtraction. An expression with such a doubt is
// refused when it is first given. One that an earlier release has accepted goes on working.

var (
	// unquoted matches a date, or a code with a leading zero.
	unquoted = regexp.MustCompile(`^(?:\d{4}[-/]\d\d?[-/]\d\d?|\d\d?[-/]\d\d?[-/](?:\d{4}|\d\d)|0\d+(?:-\d+)*)\b`)
	// hyphenated matches a month or a telephone number.
	hyphenated = regexp.MustCompile(`^(?:\d+(?:-\d+){2,}|\d{3,}-\d{2,}|\d+-\d{3,})\b`)
	// slashed matches a month and its year.
	slashed = regexp.MustCompile(`^(?:[1-9]|1[0-2])/(?:19|20)\d\d\b`)
	// joined has the pattern for each operator that stands between two whole numbers.
	joined = map[string]*regexp.Regexp{celoperators.Subtract: hyphenated, celoperators.Divide: slashed}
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
	for _, node := range nodesOf(tree.Expr()) {
		call := node.AsCall()
		bare := unquoted.FindString(textFrom(node))
		if pattern := joined[call.FunctionName()]; pattern != nil && textFrom(call.Args()[1]) != "" {
			bare = pattern.FindString(textFrom(call.Args()[0]))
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
