package expr

import (
	"fmt"
	"slices"

	"cel.dev/cel-go/common/ast"
	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/interpreter"
	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/document"
)

// places is what an expression says about the decimal places of its result. Cents must not turn into 246.8 or 33.333…
// because someone forgot to round, and 12.50 should not turn into 12.5.
type places struct {
	// stated is set for int(x) and round(x, n), whose results are written with count places. Others follow the field.
	stated bool
	count  int
	// unrounded says that a product or a quotient can reach the result. That may then have no more places than the field has.
	unrounded bool
	// partial says that the number is only a part of the field, whose places it then does not take on.
	partial bool
}

func placesOf(e ast.Expr) places {
	call := e.AsCall()
	switch name := call.FunctionName(); {
	case name == "int":
		return places{stated: true}
	case name == "round" && len(call.Args()) == 2:
		count, literal := call.Args()[1].AsLiteral().(types.Int)
		return places{stated: literal, count: int(count)}
	case name == celoperators.Multiply || name == celoperators.Divide:
		return places{unrounded: true}
	}
	return places{unrounded: slices.ContainsFunc(operandsOf(e), func(e ast.Expr) bool { return placesOf(e).unrounded })}
}

// operandsOf returns the expressions whose numbers can become part of a node's result.
func operandsOf(e ast.Expr) []ast.Expr {
	switch call := e.AsCall(); {
	case call.FunctionName() == celoperators.Conditional:
		return call.Args()[1:]
	case call.IsMemberFunction():
		return append([]ast.Expr{call.Target()}, call.Args()...)
	case e.Kind() == ast.CallKind:
		return call.Args()
	case e.Kind() == ast.SelectKind:
		return []ast.Expr{e.AsSelect().Operand()}
	case e.Kind() == ast.ComprehensionKind:
		return []ast.Expr{e.AsComprehension().IterRange(), e.AsComprehension().LoopStep(), e.AsComprehension().Result()}
	}
	return contentsOf(e)
}

// append writes a number for the field that is being assigned.
func (p places) append(dst []byte, number *apd.Decimal, e *editor) ([]byte, error) {
	if !p.stated {
		p.count = document.Places(e.present)
	}
	if p.unrounded && -int(number.Exponent) > p.count {
		return dst, errUnrounded(e.assigning, number)
	}
	if p.partial && !p.stated {
		p.count = 0
	}
	return document.AppendNumber(dst, number, p.count), nil
}

func errUnrounded(a *assignment, number *apd.Decimal) error {
	return fmt.Errorf("%.60s would be %.24s, which has more decimal places than it has now; "+
		"say how to round, with int(x) or round(x, PLACES)", a.target, decimal.Format(number))
}

// writeAmount cannot be typed in an expression. Its second argument is an index into Expr.amounts.
const writeAmount = "@amount"

// addAmounts has the rules on places hold for money that is kept as a string. It replaces each string(x) of an amount whose text can become part of the result.
func addAmounts(tree *ast.AST) (amounts []places) {
	factory, id := ast.NewExprFactory(), ast.MaxID(tree)
	var visit func(node ast.Expr, partial bool)
	visit = func(node ast.Expr, partial bool) {
		call := node.AsCall()
		switch name := call.FunctionName(); {
		case name == "string" && isAmount(call.Args()[0], false):
			style := placesOf(call.Args()[0])
			style.partial, id = partial, id+1
			node.SetKindCase(factory.NewCall(0, writeAmount, call.Args()[0], factory.NewLiteral(id, types.Int(len(amounts)))))
			amounts = append(amounts, style)
		case node.Kind() != ast.CallKind || call.IsMemberFunction() || name == celoperators.Add || name == celoperators.Conditional || name == "dyn" || name == "string":
			for _, operand := range operandsOf(node) {
				visit(operand, partial || !slices.Contains([]string{celoperators.Conditional, "dyn", "string", "of", "orValue"}, name))
			}
		}
	}
	visit(tree.Expr(), false)
	return amounts
}

// isAmount reports whether a number is rounded, multiplied, divided, or computed from text that decimal(x) has read.
// Any other may be an id, and is written as in a filter. isOperand says that something is computed from it.
func isAmount(e ast.Expr, isOperand bool) bool {
	switch name := e.AsCall().FunctionName(); {
	case name == "int" || name == "string":
		return false
	case name == "round" || name == celoperators.Multiply || name == celoperators.Divide || name == "decimal" && isOperand:
		return true
	case name != celoperators.Conditional && name != "dyn":
		isOperand = true
	}
	return slices.ContainsFunc(operandsOf(e), func(e ast.Expr) bool { return isAmount(e, isOperand) })
}

// amountText is the function writeAmount.
func (e *Expr) amountText(frame *interpreter.ExecutionFrame, v, index ref.Val) ref.Val {
	var number apd.Decimal
	switch v.(type) {
	case types.String, types.Bool, types.Bytes, types.Timestamp, types.Duration:
		return v.ConvertToType(types.StringType)
	}
	if !toDecimal(&number, v) {
		return types.NoSuchOverloadErr()
	}
	row, _ := frame.ResolveName(rowVariable)
	text, err := e.amounts[index.(types.Int)].append(nil, &number, &row.(*Row).editor)
	if err != nil {
		return types.WrapErr(err)
	}
	return types.String(text)
}
