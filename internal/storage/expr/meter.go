package expr

import (
	"errors"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"

	"cel.dev/cel-go/common/ast"
	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"cel.dev/cel-go/interpreter"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// CEL always ends, but nested loops can take hours, and a list that is doubled thirty times fills the memory. So loops and
// the arguments of calls are charged for before the work is done. The charge depends only on the expression and the row,
// so every replica refuses the same rows. CEL's own limit charges afterwards, and slows the expressions that need none.

// Cost is counted in steps of some tens of nanoseconds: one node of an expression, or bytesPerStep of a string.
const (
	bytesPerStep = 16
	// A row may take baseSteps, and stepsPerByte for each of its bytes up to maxSteps.
	// That pays for a loop of some 200 steps over the shortest items, or for patterns of some 2,000 parts over every byte.
	baseSteps    = 10_000
	stepsPerByte = 128
	maxSteps     = 10_000_000
	// yieldSteps is about a tenth of a millisecond.
	yieldSteps = 2048
	// maxPatternSize bounds the instructions of an expression's regular expressions, which take memory before any row is charged.
	maxPatternSize = 20_000
)

// ErrTooCostly ends a query. It is not about one row: the expression would take too long over many.
var ErrTooCostly = pb.Errorf(pb.Code_LIMIT, "the expression is too costly: a row may take %d steps, and %d more for each of its bytes; "+
	"nest fewer loops, or use a shorter pattern", baseSteps, stepsPerByte)

type meter struct {
	// spent counts the steps of all rows so far. The present row may take it up to limit.
	spent, limit int
	yieldAt      int
}

// Spent returns the steps that all rows so far have taken.
func (m *meter) Spent() int { return m.spent }

func (m *meter) allow(rowBytes int) {
	m.limit = m.spent + min(baseSteps+stepsPerByte*rowBytes, maxSteps)
}

func (m *meter) overspent() bool { return m.spent > m.limit }

// charge reports whether the row can afford some steps.
func (r *Row) charge(steps int) bool {
	if r.spent += steps; r.spent >= r.yieldAt && r.Yield != nil {
		r.yieldAt = r.spent + yieldSteps
		r.Yield()
	}
	return !r.overspent()
}

// chargeFor charges for going over all of a value so many times. It stops when the row can afford no more.
func (r *Row) chargeFor(v ref.Val, times int) bool {
	switch v := v.(type) {
	case types.String:
		return r.charge(1 + (len(v)+1)*times/bytesPerStep)
	case types.Bytes:
		return r.charge(1 + (len(v)+1)*times/bytesPerStep)
	case *object:
		return r.charge(1 + len(v.raw)*times/bytesPerStep)
	case *types.Optional:
		return !v.HasValue() || r.chargeFor(v.GetValue(), times)
	case traits.Iterable:
		entries, isMap := v.(traits.Mapper)
		for it := v.Iterator(); it.HasNext() == types.True; {
			if item := it.Next(); !r.chargeFor(item, times) || isMap && !r.chargeFor(entries.Get(item), times) {
				return false
			}
		}
	}
	return r.charge(1)
}

// These names cannot be typed in an expression.
const (
	rowVariable   = "@row"
	meterArgument = "@argument"
	meterLoop     = "@loop"
)

// meters are the calls that addMeters puts in. Each returns its first argument, and the second is a factor of the charge.
var meters = map[string]binaryFunc{
	meterArgument: metering((*Row).chargeFor),
	meterLoop: metering(func(r *Row, v ref.Val, bodySteps int) bool {
		items, ok := v.(traits.Sizer)
		return !ok || r.charge(int(items.Size().(types.Int))*bodySteps)
	}),
}

func metering(charge func(r *Row, v ref.Val, factor int) bool) binaryFunc {
	return func(frame *interpreter.ExecutionFrame, v, factor ref.Val) ref.Val {
		if row, _ := frame.ResolveName(rowVariable); !charge(row.(*Row), v, int(factor.(types.Int))) {
			return types.WrapErr(ErrTooCostly)
		}
		return v
	}
}

// addMeters wraps in a meter what each loop goes over, and each argument whose size a call's time may follow.
func addMeters(tree *ast.AST) error {
	factory, id := ast.NewExprFactory(), ast.MaxID(tree)
	wrap := func(node ast.Expr, meter string, factor int) {
		inner := factory.NewUnspecifiedExpr(id + 1)
		inner.SetKindCase(node)
		node.SetKindCase(factory.NewCall(0, meter, inner, factory.NewLiteral(id+2, types.Int(factor))))
		id += 2
	}
	patterns, classes := 0, 0
	for _, node := range nodesOf(tree.Expr()) {
		switch node.Kind() {
		case ast.ComprehensionKind:
			loop := node.AsComprehension()
			wrap(loop.IterRange(), meterLoop, len(nodesOf(loop.LoopStep())))
		case ast.StructKind:
			return fmt.Errorf("there is no type %s", node.AsStruct().TypeName())
		case ast.CallKind:
			if classes += classWork(patternOf(node.AsCall())); classes > maxClassWork {
				return errWideClasses
			}
			arguments, passes, err := costlyArguments(node.AsCall())
			if err != nil {
				return err
			}
			if node.AsCall().FunctionName() == "matches" {
				if patterns += passes; patterns > maxPatternSize {
					return errors.New("its regular expressions are too large; repeat less")
				}
			}
			for _, argument := range arguments {
				wrap(argument, meterArgument, passes)
			}
		default:
		}
	}
	return nil
}

// patternOf returns the literal pattern of a call of matches, or "".
func patternOf(call ast.CallExpr) string {
	args := call.Args()
	if call.FunctionName() != "matches" {
		return ""
	}
	var patterns strings.Builder
	for i, arg := range args {
		if arg.Kind() == ast.LiteralKind && (i > 0 || call.IsMemberFunction()) {
			fmt.Fprint(&patterns, arg.AsLiteral().Value())
		}
	}
	return patterns.String()
}

// costlyArguments returns the arguments that a call may go over, and how many times it may do so.
func costlyArguments(call ast.CallExpr) (arguments []ast.Expr, passes int, _ error) {
	if arguments = slices.Clone(call.Args()); call.IsMemberFunction() {
		arguments = slices.Insert(arguments, 0, call.Target())
	}
	isLiteral := func(e ast.Expr) bool { return e.Kind() == ast.LiteralKind }
	switch name := call.FunctionName(); name {
	case celoperators.LogicalAnd, celoperators.LogicalOr, celoperators.LogicalNot, celoperators.NotStrictlyFalse, celoperators.Conditional,
		celoperators.OptSelect, "or", "orValue", "hasValue", "value", "of", "ofNonZeroValue", "none", "unwrap",
		celoperators.Negate, celoperators.Subtract, celoperators.Multiply, celoperators.Divide, celoperators.Modulo, "type", "dyn":
		return nil, 0, nil
	case celoperators.Index, celoperators.OptIndex: // a name is hashed
		return slices.DeleteFunc(arguments[1:], isLiteral), 1, nil
	case celoperators.Equals, celoperators.NotEquals, celoperators.Less, celoperators.LessEquals, celoperators.Greater, celoperators.GreaterEquals:
		if slices.ContainsFunc(arguments, isLiteral) {
			return nil, 0, nil
		}
	case "matches", "replace", "join", "indexOf", "lastIndexOf":
		// These take the product of their arguments' sizes, so all but the first must be known now.
		texts := arguments[1:]
		if name != "replace" {
			texts = texts[:min(1, len(texts))]
		}
		for _, text := range texts {
			if !isLiteral(text) {
				return nil, 0, fmt.Errorf("the arguments of %s must be literals", name)
			}
			size, err := patternSize(name, fmt.Sprint(text.AsLiteral().Value()))
			if passes += size; err != nil {
				return nil, 0, err
			}
		}
		return arguments[:1], 1 + passes, nil
	}
	// A loop's result so far has a name that starts with @. CEL grows it in place only if the call that does so is left as it is.
	if len(arguments) > 0 && strings.HasPrefix(arguments[0].AsIdent(), "@") {
		return nil, 0, nil
	}
	return slices.DeleteFunc(arguments, func(e ast.Expr) bool { return isLiteral(e) && e.AsLiteral().Type() != types.StringType }), 1, nil
}

func patternSize(function, pattern string) (int, error) {
	if function != "matches" {
		return len(pattern), nil
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return 0, err
	}
	return instructions(parsed), nil
}

// instructions estimates the size of a compiled pattern. Compiling it to find out could take a second and 100 MB.
func instructions(re *syntax.Regexp) int {
	n := 1
	for _, sub := range re.Sub {
		n += instructions(sub)
	}
	switch re.Op {
	case syntax.OpLiteral:
		return len(re.Rune)
	case syntax.OpRepeat:
		return n * max(re.Min, re.Max, 1)
	default:
		return n
	}
}
