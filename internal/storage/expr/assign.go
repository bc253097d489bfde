package expr

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/ast"
	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/cockroachdb/apd/v3"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Assignments give fields the results of expressions. As in SQL, every expression sees the row as it was before any of them.
type Assignments struct{ list []assignment }

type assignment struct {
	// target is the field as it was typed, and path is the names that lead to it.
	target string
	path   [][]byte
	expr   *Expr
}

// WholeValue is the name by which a fix addresses a value that is not an object, such as a bare number.
const WholeValue = "value"

const maxAssignments = 64

// nextName matches a name, bare or as a JSON string, and the dot or the equals sign after it.
var nextName = regexp.MustCompile(`^\s*("(?:[^"\\]|\\.)*"|[\pL\pN_$@]+(?:-[\pL\pN_$@]+)*)\s*([.=])`)

// CompileAssignments reads texts such as `tax=int(value.net / 5)` and `address."post code"=old.zip`. Its error is INVALID.
func CompileAssignments(sources []string) (*Assignments, error) {
	if len(sources) > maxAssignments {
		return nil, pb.Errorf(pb.Code_INVALID, "a fix can set up to %d fields", maxAssignments)
	}
	all := &Assignments{}
	for _, source := range sources {
		a, err := compileAssignment(source)
		if err != nil {
			return nil, err
		}
		for _, other := range all.list {
			if n := min(len(a.path), len(other.path)); slices.EqualFunc(a.path[:n], other.path[:n], bytes.Equal) {
				return nil, pb.Errorf(pb.Code_INVALID, "`%.100s` and `%.100s` set the same field", other.target, a.target)
			}
		}
		all.list = append(all.list, a)
	}
	return all, nil
}

func compileAssignment(source string) (a assignment, err error) {
	refuse := func(why string) (assignment, error) {
		return a, pb.Errorf(pb.Code_INVALID, "the assignment `%.200s` is not valid: %s", source, why)
	}
	const form = "write FIELD=EXPRESSION, as in tax=int(value.net / 5); a name with other characters than letters and digits goes in double quotes"
	rest, inValue := source, false
	for more := true; more; {
		match := nextName.FindStringSubmatch(rest)
		if match == nil || !utf8.ValidString(match[1]) {
			return refuse(form)
		}
		name := []byte(match[1])
		if name[0] == '"' {
			if name, err = jsontext.AppendUnquote(nil, name); err != nil {
				return refuse(form)
			}
		}
		rest, more = rest[len(match[0]):], match[2] == "."
		// value.tax is the field tax, as it is in an expression.
		if more && match[1] == "value" && len(a.path) == 0 && !inValue {
			inValue = true
			continue
		}
		a.path = append(a.path, name)
	}
	if rest = strings.TrimSpace(rest); rest == "" || rest[0] == '=' {
		return refuse(form)
	}
	a.target = strings.TrimSpace(strings.TrimSuffix(strings.TrimSpace(strings.TrimSuffix(strings.TrimSpace(source), rest)), "="))
	a.expr, err = Compile(rest, Fixes, Anything)
	return a, err
}

// UsesOld reports whether any expression names the variable old.
func (a *Assignments) UsesOld() bool {
	return slices.ContainsFunc(a.list, func(a assignment) bool { return a.expr.usesOld })
}

// places is what an expression says about the decimal places of its result. Cents must not turn into 246.8 or 33.333…
// because someone forgot to round, and 12.50 should not turn into 12.5.
type places struct {
	// stated is set for int(x) and round(x, n), whose results are written with count places. Others follow the field.
	stated bool
	count  int
	// unrounded says that a product or a quotient can reach the result. That may then have no more places than the field has.
	unrounded bool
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

// editor is the memory that Assign reuses.
type editor struct {
	top document.Object
	// results has the texts of the row's new fields.
	results []byte
}

// Assign appends the row's value with the assignments made, and reports whether that differs from the value.
// An optional with no value, such as old.?note, removes its field.
func (r *Row) Assign(dst []byte, all *Assignments) (_ []byte, changed bool, err error) {
	start, top := len(dst), &r.editor.top
	r.editor.results = r.editor.results[:0]
	switch err = top.Parse(r.after.raw); {
	case errors.Is(err, document.ErrNotObject) && len(all.list) == 1 && all.list[0].target == WholeValue:
		var text []byte
		if text, err = r.result(&all.list[0], document.Trim(r.after.raw)); err == nil && text == nil {
			err = errors.New("the whole value cannot be removed")
		}
		dst = append(dst, text...)
	case err == nil:
		for i := 0; i < len(all.list) && err == nil; i++ {
			err = r.assign(top, all.list[i].path, &all.list[i])
		}
		dst = top.Append(dst)
	}
	if err == nil && len(dst)-start > keys.MaxValue {
		err = errLongResult
	}
	if err != nil {
		return dst[:start], false, err
	}
	return dst, !bytes.Equal(dst[start:], r.after.raw), nil
}

var errLongResult = fmt.Errorf("the value would take over %d bytes", keys.MaxValue)

func (r *Row) assign(o *document.Object, path [][]byte, a *assignment) error {
	present := o.Get(path[0])
	if len(path) == 1 {
		text, err := r.result(a, present)
		o.Set(path[0], text)
		return err
	}
	var inner document.Object
	if inner.Parse(present) != nil {
		return fmt.Errorf("%.60s cannot be set, since the field %.60q is not an object with distinct fields", a.target, path[0])
	}
	err := r.assign(&inner, path[1:], a)
	o.Set(path[0], inner.Append(nil))
	return err
}

// result returns the text that an assignment gives a field, or nil to remove it.
func (r *Row) result(a *assignment, present []byte) ([]byte, error) {
	v, err := r.eval(a.expr)
	if err != nil {
		return nil, err
	} else if copied := r.textOf(a.expr.path); copied != nil {
		return copied, nil
	}
	if optional, ok := v.(*types.Optional); ok {
		if !optional.HasValue() {
			return nil, nil
		}
		v = optional.GetValue()
	}
	style, start := a.expr.places, len(r.editor.results)
	var number apd.Decimal
	if toDecimal(&number, v) {
		if !style.stated {
			style.count = document.Places(present)
		}
		if style.unrounded && -int(number.Exponent) > style.count {
			return nil, errUnrounded(a, &number)
		}
		r.editor.results = document.AppendNumber(r.editor.results, &number, style.count)
		return r.editor.results[start:], nil
	}
	if r.editor.results, err = appendResult(r.editor.results, v, a); err != nil {
		return nil, err
	}
	if text := r.editor.results[start:]; !document.Equal(text, present) {
		return text, nil
	}
	return present, nil
}

func errUnrounded(a *assignment, number *apd.Decimal) error {
	return fmt.Errorf("%.60s would be %.24s, which has more decimal places than it has now; "+
		"say how to round, with int(x) or round(x, PLACES)", a.target, decimal.Format(number))
}

// textOf returns the stored text of what a path such as old.address selects, or nil if there is no such path.
func (r *Row) textOf(path []string) []byte {
	if len(path) < 2 {
		return nil
	}
	if parent, ok := r.follow(path[:len(path)-1]).(*object); ok {
		if m := parent.lookUp(path[len(path)-1]); m != nil {
			return m.raw
		}
	}
	return nil
}

// appendResult appends JSON. An object from the row keeps its text, and one that the expression spells out has its fields sorted.
func appendResult(dst []byte, v ref.Val, a *assignment) (_ []byte, err error) {
	if len(dst) > keys.MaxValue {
		return dst, errLongResult
	}
	switch v := v.(type) {
	case *object:
		return append(dst, v.raw...), nil
	case *exact:
		if a.expr.places.unrounded && v.Exponent < 0 {
			return dst, errUnrounded(a, &v.Decimal)
		}
	case types.String:
		if dst, err = jsontext.AppendQuote(dst, string(v)); err != nil {
			err = fmt.Errorf("%.60s would be a string that is not UTF-8", a.target)
		}
		return dst, err
	case traits.Iterable:
		return appendResults(dst, v, a)
	case *types.Err, types.Null, types.Bool, types.Int, types.Timestamp, types.Duration:
	default:
		return dst, fmt.Errorf("%.60s would be %s, which JSON cannot hold", a.target, describe(v))
	}
	return appendJSON(dst, v, len(dst)+keys.MaxValue)
}

func appendResults(dst []byte, v traits.Iterable, a *assignment) (_ []byte, err error) {
	var items []ref.Val
	for it := v.Iterator(); it.HasNext() == types.True; {
		items = append(items, it.Next())
	}
	brackets := "[]"
	entries, isMap := v.(traits.Mapper)
	if isMap {
		if slices.ContainsFunc(items, func(name ref.Val) bool { return name.Type() != types.StringType }) {
			return dst, fmt.Errorf("%.60s would have a field that is not named by a string", a.target)
		}
		brackets = "{}"
		slices.SortFunc(items, func(x, y ref.Val) int { return strings.Compare(string(x.(types.String)), string(y.(types.String))) })
	}
	dst = append(dst, brackets[0])
	for i := 0; i < len(items) && err == nil; i++ {
		if i > 0 {
			dst = append(dst, ',')
		}
		if dst, err = appendResult(dst, items[i], a); isMap && err == nil {
			dst, err = appendResult(append(dst, ':'), entries.Get(items[i]), a)
		}
	}
	return append(dst, brackets[1]), err
}
