package expr

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/env"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/ext"
	"cel.dev/cel-go/interpreter"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Scope is the variables that an expression may use.
type Scope int

// The scopes.
const (
	Values  Scope = iota // key and value
	Changes              // key, before and after
	Fixes                // key, old and value. Only this scope has the function round.
)

func (s Scope) values() []string {
	return [...][]string{Values: {"value"}, Changes: {"before", "after"}, Fixes: {"old", "value"}}[s]
}

// Result is what an expression has to give.
type Result int

// The results.
const (
	Condition Result = iota
	Number
	Anything
	// Columns is what a secondary index is on: a list of expressions, or one alone. Each is a column.
	Columns
	column
	// assigned is anything that a fix gives a field.
	assigned
)

// Expr is a compiled expression. Any number of goroutines may evaluate it.
type Expr struct {
	source  string
	program cel.Program
	// path is set if the expression only selects fields from a variable.
	path    []string
	scope   Scope
	usesOld bool
	// computes says that it does more than select fields, and readsTimes that it calls timestamp.
	computes, readsTimes bool
	// doubt is why it is refused unless it has been accepted before.
	doubt error
	// places says how an assignment writes the result, and amounts how it writes each number that becomes a string.
	places  places
	amounts []places
	// columns stand in for the program, if the result is Columns.
	columns []*Expr
}

// UsesOld reports whether the expression names the variable old.
func (e *Expr) UsesOld() bool { return e != nil && e.usesOld }

type cacheKey struct {
	source string
	scope  Scope
	result Result
}

// cache spares each page of a query the compiling, which takes as long as several hundred rows.
var cache struct {
	sync.Mutex
	compiled    map[cacheKey]*Expr
	sourceBytes int
}

// The cache is emptied at either limit. A pattern can take a thousand times the memory of its source.
const (
	maxCached            = 256
	maxCachedSourceBytes = 128 << 10
)

// Compile returns nil for an empty source. Its error is INVALID, and says what is wrong and where.
func Compile(source string, scope Scope, result Result) (*Expr, error) {
	e, err := CompileAccepted(source, scope, result)
	if e != nil && e.doubt != nil {
		return nil, e.doubt
	}
	return e, err
}

// CompileAccepted is Compile for an expression that the cluster has stored. An earlier release may have had fewer doubts about it.
func CompileAccepted(source string, scope Scope, result Result) (*Expr, error) {
	if source == "" {
		return nil, nil
	}
	key := cacheKey{source, scope, result}
	cache.Lock()
	e := cache.compiled[key]
	cache.Unlock()
	if e != nil {
		return e, nil
	}
	refusal := func(why error) error {
		return pb.Errorf(pb.Code_INVALID, "the expression `%.200s` is not valid: %v", source, why)
	}
	e, err := compile(source, scope, result)
	if err != nil {
		return nil, refusal(err)
	} else if e.doubt != nil {
		e.doubt = refusal(e.doubt)
	}
	cache.Lock()
	defer cache.Unlock()
	if cache.compiled == nil || len(cache.compiled) >= maxCached || cache.sourceBytes >= maxCachedSourceBytes {
		cache.compiled, cache.sourceBytes = map[cacheKey]*Expr{}, 0
	}
	cache.compiled[key], cache.sourceBytes = e, cache.sourceBytes+len(source)
	return e, nil
}

var environments = [...]func() (*cel.Env, error){
	Values:  sync.OnceValues(Values.environment),
	Changes: sync.OnceValues(Changes.environment),
	Fixes:   sync.OnceValues(Fixes.environment),
}

func (s Scope) environment() (*cel.Env, error) {
	options := []cel.EnvOption{
		cel.StdLib(cel.StdLibSubset(&env.LibrarySubset{ExcludeFunctions: []*env.Function{{Name: "double"}, {Name: "uint"}}})),
		cel.OptionalTypes(),
		ext.Strings(ext.StringsVersion(0)), // later versions format floats
		cel.Variable("key", cel.StringType),
	}
	for _, name := range []string{"decimal", "double"} {
		options = append(options, cel.Function(name, cel.Overload("to_"+name, []*cel.Type{cel.DynType}, cel.IntType, cel.UnaryBinding(toNumber))))
	}
	if s == Fixes {
		options = append(options, cel.Function("round", cel.Overload("round", []*cel.Type{cel.DynType, cel.IntType}, cel.IntType, cel.BinaryBinding(round))))
	}
	for _, name := range s.values() {
		options = append(options, cel.Variable(name, cel.DynType))
	}
	return cel.NewCustomEnv(options...)
}

func compile(source string, scope Scope, result Result) (*Expr, error) {
	environment, err := environments[scope]()
	if err != nil {
		return nil, err
	}
	if source = widenIntegers(environment, source); result == Columns {
		return compileColumns(environment, source, scope)
	}
	if err := check(environment, source, scope, result); err != nil {
		return nil, err
	}
	// The program is made from a tree without types, so that each call goes by the values that it meets.
	parsed, _ := environment.Parse(source) // check has done so
	tree := parsed.NativeRep()
	e := &Expr{source: source, path: pathOf(tree.Expr()), scope: scope, places: placesOf(tree.Expr())}
	e.usesOld = slices.ContainsFunc(nodesOf(tree.Expr()), func(node ast.Expr) bool { return node.AsIdent() == "old" })
	e.computes, e.doubt = slices.ContainsFunc(nodesOf(tree.Expr()), computes), doubtOf(tree, source)
	e.readsTimes = slices.ContainsFunc(nodesOf(tree.Expr()), func(node ast.Expr) bool { return node.AsCall().FunctionName() == "timestamp" })
	literals, err := exactLiterals(tree, source)
	if result == assigned {
		e.amounts = addAmounts(tree)
	}
	if err == nil {
		err = addMeters(tree)
	}
	if err != nil {
		return nil, err
	}
	addGuards(tree)
	e.program, err = environment.Program(parsed,
		cel.OptimizeRegex(interpreter.MatchesRegexOptimization),
		cel.CustomDecoratorV2(func(step interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
			switch step := step.(type) {
			case interpreter.InterpretableConst:
				if exact := literals[step.ID()]; exact != nil {
					return interpreter.NewConstValue(step.ID(), exact), nil
				}
			case interpreter.InterpretableCall:
				if operator := operators[step.Function()]; operator != nil {
					return newBinary(step, func(_ *interpreter.ExecutionFrame, a, b ref.Val) ref.Val { return operator(a, b) }), nil
				} else if metered := meters[step.Function()]; metered != nil {
					return newBinary(step, metered), nil
				} else if step.Function() == writeAmount {
					return newBinary(step, e.amountText), nil
				} else if function := unaryFunctions[step.Function()]; function != nil {
					return &unary{step.ID(), step.Args()[0], function}, nil
				}
			}
			return step, nil
		}))
	return e, err
}

// nodesOf returns the nodes of an expression, each after those inside it.
func nodesOf(e ast.Expr) (nodes []ast.Expr) {
	ast.PostOrderVisit(e, ast.NewExprVisitor(func(node ast.Expr) { nodes = append(nodes, node) }))
	return nodes
}

// inexactLiterals returns the numbers that the parser has read as floats, or as unsigned.
func inexactLiterals(tree *ast.AST) (literals []ast.Expr) {
	for _, node := range nodesOf(tree.Expr()) {
		if node.Kind() == ast.LiteralKind && (node.AsLiteral().Type() == types.DoubleType || node.AsLiteral().Type() == types.UintType) {
			literals = append(literals, node)
		}
	}
	return literals
}

var integerLiteral = regexp.MustCompile(`^-?\s*[0-9]+\b`)

// widenIntegers gives a fraction to each integer that the parser refuses for taking over 64 bits.
func widenIntegers(environment *cel.Env, source string) string {
	_, issues := environment.Parse(source)
	text, runes := common.NewTextSource(source), []rune(source)
	var ends []int
	for _, issue := range issues.Errors() {
		if start, ok := text.LocationOffset(issue.Location); ok && strings.Contains(issue.Message, "invalid int literal") {
			if digits := integerLiteral.FindString(string(runes[min(int(start), len(runes)):])); digits != "" {
				ends = append(ends, int(start)+len(digits))
			}
		}
	}
	slices.Sort(ends)
	for _, end := range slices.Backward(ends) {
		runes = slices.Insert(runes, end, '.', '0')
	}
	return string(runes)
}

var floatLiteral = regexp.MustCompile(`^(-?)\s*([0-9]*\.?[0-9]+(?:[eE][-+]?[0-9]+)?)`)

// exactLiterals reads those numbers again from the source, since the parser has rounded them. It returns them by node.
func exactLiterals(tree *ast.AST, source string) (map[int64]ref.Val, error) {
	exact, runes := map[int64]ref.Val{}, []rune(source)
	for _, literal := range inexactLiterals(tree) {
		text := fmt.Sprint(literal.AsLiteral().Value())
		if literal.AsLiteral().Type() == types.DoubleType {
			place, _ := tree.SourceInfo().GetOffsetRange(literal.ID())
			parts := floatLiteral.FindStringSubmatch(string(runes[min(int(place.Start), len(runes)):]))
			if parts == nil {
				return nil, fmt.Errorf("the number %s cannot be read exactly", text)
			}
			text = parts[1] + parts[2]
		}
		if exact[literal.ID()] = parseNumber(text); types.IsError(exact[literal.ID()]) {
			return nil, fmt.Errorf("%v", exact[literal.ID()])
		}
	}
	return exact, nil
}

func pathOf(e ast.Expr) []string {
	switch {
	case e.Kind() == ast.IdentKind:
		return []string{e.AsIdent()}
	case e.Kind() == ast.SelectKind && !e.AsSelect().IsTestOnly():
		if path := pathOf(e.AsSelect().Operand()); path != nil {
			return append(path, e.AsSelect().FieldName())
		}
	}
	return nil
}

// unary is a step of a program that takes the place of a call with one argument.
type unary struct {
	id       int64
	argument interpreter.InterpretableV2
	apply    func(ref.Val) ref.Val
}

func (u *unary) ID() int64 { return u.id }

func (u *unary) Eval(a interpreter.Activation) ref.Val { return interpreter.EvalActivation(a, u.Exec) }

func (u *unary) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	v := u.argument.Exec(frame)
	if types.IsError(v) {
		return v
	}
	return u.apply(v)
}

// binary is a step of a program that takes the place of a call with two arguments.
type binary struct {
	id          int64
	left, right interpreter.InterpretableV2
	apply       binaryFunc
}

type binaryFunc func(frame *interpreter.ExecutionFrame, a, b ref.Val) ref.Val

func newBinary(call interpreter.InterpretableCall, apply binaryFunc) *binary {
	return &binary{call.ID(), call.Args()[0], call.Args()[1], apply}
}

func (b *binary) ID() int64 { return b.id }

func (b *binary) Eval(a interpreter.Activation) ref.Val { return interpreter.EvalActivation(a, b.Exec) }

func (b *binary) Exec(frame *interpreter.ExecutionFrame) ref.Val {
	left := b.left.Exec(frame)
	if types.IsError(left) {
		return left
	}
	right := b.right.Exec(frame)
	if types.IsError(right) {
		return right
	}
	return b.apply(frame, left, right)
}
