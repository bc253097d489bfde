package expr

import (
	"errors"
	"regexp"
	"slices"
	"unicode/utf8"

	"cel.dev/cel-go/common/ast"
	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// For some values cel-go answers where it cannot know, or by the machine that it runs on. A guard is a call around such an
// operand that turns those values into errors, so that the row is counted as one that cannot be judged.

// These names cannot be typed in an expression.
const (
	guardFields     = "@fields"
	guardCharacters = "@characters"
	guardZone       = "@zone"
	guardMap        = "@map"
)

// withFields refuses a string, which may be a document that was encoded twice. Null and numbers truly have no fields.
func withFields(v ref.Val) ref.Val {
	inner := v
	if o, ok := v.(*types.Optional); ok && o.HasValue() {
		inner = o.GetValue()
	}
	if inner.Type() == types.StringType {
		return types.NewErr("a field is asked of a string, which is not an object")
	}
	return v
}

// withCharacters refuses bytes that are not UTF-8, which cel-go would all read as U+FFFD.
func withCharacters(v ref.Val) ref.Val {
	switch v := v.(type) {
	case types.String:
		if !utf8.ValidString(string(v)) {
			return types.NewErr("a string is not UTF-8, so it has no characters; startsWith, endsWith, contains and split go by bytes")
		}
	case *exact: // matches would take its digits
		return types.NoSuchOverloadErr()
	}
	return v
}

func asLiteralMap(v ref.Val) ref.Val { return literalMap{v.(traits.Mapper)} }

// addGuards puts the guards in. It follows addMeters, so they cost no steps.
func addGuards(tree *ast.AST) {
	factory, id := ast.NewExprFactory(), ast.MaxID(tree)
	wrap := func(node ast.Expr, guard string) {
		if node.Kind() == ast.LiteralKind { // an exact number is known by its node
			return
		}
		id++
		inner := factory.NewUnspecifiedExpr(id)
		inner.SetKindCase(node)
		node.SetKindCase(factory.NewCall(0, guard, inner))
	}
	nodes := nodesOf(tree.Expr())
	// Whatever is selected from an optional is optional too.
	optionals := slices.ContainsFunc(nodes, func(node ast.Expr) bool {
		return slices.Contains([]string{celoperators.OptSelect, celoperators.OptIndex, "of", "ofNonZeroValue", "first", "last"}, node.AsCall().FunctionName())
	})
	for _, node := range nodes {
		if node.Kind() == ast.MapKind {
			wrap(node, guardMap)
		} else if node.Kind() == ast.SelectKind && (optionals || node.AsSelect().IsTestOnly()) {
			wrap(node.AsSelect().Operand(), guardFields)
		}
		call := node.AsCall()
		operands := call.Args()
		if call.IsMemberFunction() {
			operands = slices.Concat([]ast.Expr{call.Target()}, operands)
		}
		switch call.FunctionName() {
		case celoperators.OptSelect, celoperators.OptIndex, celoperators.Index:
			if optionals {
				wrap(operands[0], guardFields)
			}
		case "charAt", "substring", "lowerAscii", "upperAscii", "indexOf", "lastIndexOf", "matches", "size":
			wrap(operands[0], guardCharacters)
		default:
			if zone := zoneOf(call); zone != nil {
				id++
				node.SetKindCase(factory.NewMemberCall(0, call.FunctionName(), factory.NewCall(id, guardZone, call.Target(), zone)))
			}
		}
	}
}

var (
	// quoted matches a string literal that is not raw.
	quoted = regexp.MustCompile(`(?s)^(?:"""(?:[^\\]|\\.)*?"""|'''(?:[^\\]|\\.)*?'''|"(?:[^\\]|\\.)*?"|'(?:[^\\]|\\.)*?')`)
	// byteEscape finds in one an escape from \x80 to \xff, or its octal form.
	byteEscape = regexp.MustCompile(`(?s)^(?:[^\\]|\\.)*?\\(?:[xX][89a-fA-F]|[23][0-7][0-7])`)
)

// checkLiterals refuses the strings that cannot mean what their writer meant.
func checkLiterals(tree *ast.AST, source string) error {
	runes := []rune(source)
	for _, node := range nodesOf(tree.Expr()) {
		if zone := zoneOf(node.AsCall()); zone != nil {
			if name, _ := zone.AsLiteral().(types.String); isLocal(string(name)) {
				return errLocalZone
			}
		}
		if _, isText := node.AsLiteral().(types.String); !isText {
			continue
		}
		place, _ := tree.SourceInfo().GetOffsetRange(node.ID())
		if byteEscape.MatchString(quoted.FindString(string(runes[min(int(place.Start), len(runes)):min(int(place.Stop), len(runes))]))) {
			return errors.New(`in a string, an escape such as \x81 is a character and not the byte that a listing shows; ` +
				`write \u0081 for the character, or compare bytes(key) with b"\x81"`)
		}
	}
	return nil
}
