package expr

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
)

// check refuses an expression that is malformed, or that can give no result of the right type.
func check(environment *cel.Env, source string, scope Scope, result Result) error {
	tree, issues := environment.Parse(source)
	if issues.Err() == nil {
		if err := cmp.Or(checkSupported(tree.NativeRep()), checkLiterals(tree.NativeRep(), source)); err != nil {
			return err
		}
		simplifyTypes(tree.NativeRep())
		tree, issues = environment.Check(tree)
	}
	if issues.Err() != nil {
		first := issues.Errors()[0]
		message := strings.TrimSuffix(first.Message, " (in container '')")
		if strings.HasPrefix(message, "undeclared reference") {
			message += fmt.Sprintf("; the variables are key, %s", strings.Join(scope.values(), ", "))
		}
		return fmt.Errorf("at column %d, %s", max(first.Location.Column(), 0)+1, message)
	}
	switch kind := tree.OutputType().Kind(); {
	case kind == types.DynKind:
	case result == Condition && kind != types.BoolKind:
		return errors.New("it must be true or false")
	case result == Number && kind != types.IntKind:
		return errors.New("it must be a number")
	case result == column && !slices.Contains([]types.Kind{types.IntKind, types.StringKind, types.BoolKind}, kind):
		return errors.New("it must be a number, a string, or true or false; int(t) gives the seconds of a time, and x.?field.orValue(null) a field or null")
	}
	return nil
}

// checkSupported refuses the parts of CEL that would give wrong answers with exact numbers.
func checkSupported(tree *ast.AST) error {
	// CEL's maps would compare fractions by their addresses.
	hasBadKey := func(entry ast.EntryExpr) bool {
		key := entry.AsMapEntry().Key()
		return key.Kind() != ast.LiteralKind || key.AsLiteral().Type() != types.StringType && key.AsLiteral().Type() != types.IntType
	}
	for _, node := range nodesOf(tree.Expr()) {
		switch {
		case node.Kind() == ast.MapKind && slices.ContainsFunc(node.AsMap().Entries(), hasBadKey):
			return errors.New("the keys of a map must be literal strings or integers")
		case node.AsIdent() == "int" || node.AsIdent() == "uint":
			return errors.New("the type of every number is double; to ask whether x is whole, write x == int(x)")
		}
	}
	return nil
}

// simplifyTypes prepares a tree for CEL's checker, and spoils it for anything else.
//
// Every number becomes an integer, since the checker would refuse 1 + 0.5. And whatever goes into a list, a map, an
// optional or a type becomes dyn, so that types do not nest. The checker's time grows faster than the square of a
// type's size, a short expression can build a huge one, and nothing can interrupt the checker.
func simplifyTypes(tree *ast.AST) {
	factory, id := ast.NewExprFactory(), ast.MaxID(tree)
	for _, literal := range inexactLiterals(tree) {
		literal.SetKindCase(factory.NewLiteral(literal.ID(), types.IntOne))
	}
	for _, node := range nodesOf(tree.Expr()) {
		for _, content := range contentsOf(node) {
			id++
			inner := factory.NewUnspecifiedExpr(id)
			inner.SetKindCase(content)
			if place, known := tree.SourceInfo().GetOffsetRange(content.ID()); known {
				tree.SourceInfo().SetOffsetRange(id, place)
			}
			content.SetKindCase(factory.NewCall(0, "dyn", inner))
		}
	}
}

// contentsOf returns the expressions whose types become part of a node's type.
func contentsOf(node ast.Expr) (contents []ast.Expr) {
	switch node.Kind() {
	case ast.ListKind:
		return node.AsList().Elements()
	case ast.MapKind:
		for _, entry := range node.AsMap().Entries() {
			contents = append(contents, entry.AsMapEntry().Value())
		}
	case ast.CallKind:
		if name := node.AsCall().FunctionName(); name == "type" || name == "of" || name == "ofNonZeroValue" {
			return node.AsCall().Args()
		}
	default:
	}
	return contents
}
