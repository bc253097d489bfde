package expr

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/cockroachdb/apd/v3"
	"github.com/go-json-experiment/json/jsontext"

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

// WholeValue is the name by which a fix addresses a row's whole value. In an object that has a field of this name,
// it is that field, unless the result is the row's own value or its old one.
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
	a.expr, err = CompileAccepted(rest, Fixes, assigned)
	return a, err
}

// Doubt is the error that Compile would give for the first expression that has one.
func (a *Assignments) Doubt() error {
	for _, one := range a.list {
		if one.expr.doubt != nil {
			return one.expr.doubt
		}
	}
	return nil
}

// UsesOld reports whether any expression names the variable old.
func (a *Assignments) UsesOld() bool {
	return slices.ContainsFunc(a.list, func(a assignment) bool { return a.expr.usesOld })
}

// editor is the memory that Assign reuses.
type editor struct {
	top document.Object
	// results has the texts of the row's new fields.
	results []byte
	// assigning is being evaluated, and present is the text of its field.
	assigning *assignment
	present   []byte
}

// Assign appends the row's value with the assignments made, and reports whether that differs from the value.
// An optional with no value, such as old.?note, removes its field.
func (r *Row) Assign(dst []byte, all *Assignments) (_ []byte, changed bool, err error) {
	start, top := len(dst), &r.editor.top
	r.editor.results = r.editor.results[:0]
	var whole *assignment
	if i := slices.IndexFunc(all.list, func(a assignment) bool { return a.target == WholeValue }); i >= 0 {
		whole = &all.list[i]
	}
	err = top.Parse(r.after.raw)
	switch isObject := err == nil; {
	case !isObject && !errors.Is(err, document.ErrNotObject):
	case whole != nil && len(all.list) == 1 && (!isObject || r.givesRow(whole)):
		var text []byte
		if text, err = r.result(whole, document.Trim(r.after.raw)); err == nil && text == nil {
			err = errors.New("the whole value cannot be removed")
		}
		dst = append(dst, text...)
	case !isObject:
	case whole != nil && (top.Get([]byte(WholeValue)) == nil || r.givesRow(whole)):
		err = errWholeObject
	default:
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

var (
	errLongResult  = fmt.Errorf("the value would take over %d bytes", keys.MaxValue)
	errWholeObject = errors.New("an object can be replaced only by value=old, with no other assignment; to set a field that is named value, write value.value=")
)

// givesRow reports whether an assignment's result is the row's value, now or as it was, and not something taken from that.
func (r *Row) givesRow(a *assignment) bool {
	if len(a.expr.path) == 1 && a.expr.path[0] != "key" {
		return true
	}
	r.editor.assigning, r.editor.present = a, nil
	v, _ := r.eval(a.expr) // it is evaluated again, with the same error
	o, _ := v.(*object)
	return o == &r.before.top || o == &r.after.top
}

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
	r.editor.assigning, r.editor.present = a, present
	v, err := r.eval(a.expr)
	if err != nil {
		return nil, err
	} else if v == types.NullValue && a.target == WholeValue && a.expr.usesOld && !r.before.exists {
		return nil, errors.New("there is no value to put back")
	} else if copied := r.textOf(a.expr.path); copied != nil {
		return copied, nil
	}
	if optional, ok := v.(*types.Optional); ok {
		if !optional.HasValue() {
			return nil, nil
		}
		v = optional.GetValue()
	}
	start := len(r.editor.results)
	var number apd.Decimal
	if toDecimal(&number, v) {
		r.editor.results, err = a.expr.places.append(r.editor.results, &number, &r.editor)
		return r.editor.results[start:], err
	}
	if t, isTime := v.(types.Timestamp); isTime {
		r.editor.results = appendTimeLike(r.editor.results, t.Time, present)
	} else if r.editor.results, err = appendResult(r.editor.results, v, a); err != nil {
		return nil, err
	}
	if text := r.editor.results[start:]; !document.Equal(text, present) {
		return text, nil
	}
	return present, nil
}

// textOf returns the stored text of what a path such as old.address selects, or nil if there is no such path.
func (r *Row) textOf(path []string) []byte {
	if slices.Equal(path, []string{"old"}) && r.before.exists {
		return document.Trim(r.before.raw)
	} else if len(path) < 2 {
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
