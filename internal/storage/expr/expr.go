// Package expr evaluates users' expressions over keys and JSON values.
//
// The language is CEL, with one change: there are no floats. A number, in a value or in the expression, is an exact decimal,
// so 0.1 + 0.2 == 0.3, and whole numbers and fractions mix freely (number.go). A value is parsed only if the expression
// reads it, and only as deep as it reads (json.go). The work for one row is bounded by the row's size (meter.go).
// An expression is right about a row, or has no result for it (equal.go and guards.go). No result depends on the machine (zones.go).
//
// Only nodes link this package. Clients send expressions as text.
package expr

import (
	"errors"
	"fmt"
	"strings"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/interpreter"
	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Row is what expressions are evaluated over. One Row serves many rows in turn, on one goroutine.
//
// An error from one of its evaluations means that the row cannot be judged, unless it is ErrTooCostly.
type Row struct {
	// Yield, if set, is called between the short steps of long work.
	Yield func()
	meter
	key []byte
	// A scan's value is after, and so is a fix's. A fix's old is before.
	before, after stored
	// scope is that of the latest expression, for Explain.
	scope  Scope
	editor editor
	// cells are the values of a secondary index's columns, and tuple is memory for their encoding.
	cells []ref.Val
	tuple []byte
}

// SetValue moves to a row of a scan. The Row uses the bytes until it moves again.
func (r *Row) SetValue(key, value []byte) { r.SetChange(key, nil, false, value, true) }

// SetChange moves to a change of a key. A value that does not exist is null.
func (r *Row) SetChange(key, before []byte, existed bool, after []byte, exists bool) {
	r.key = key
	r.before.reset(before, existed)
	r.after.reset(after, exists)
	r.allow(len(key) + len(before) + len(after))
}

// ResolveName is for CEL's interpreter.
func (r *Row) ResolveName(name string) (any, bool) {
	if name == rowVariable {
		return r, true
	}
	v := r.variable(name)
	return v, v != nil
}

// Parent is for CEL's interpreter.
func (r *Row) Parent() interpreter.Activation { return nil }

func (r *Row) variable(name string) ref.Val {
	switch name {
	case "key":
		return types.String(r.key)
	case "value", "after":
		return r.after.value(r)
	case "before", "old":
		return r.before.value(r)
	}
	return nil
}

func (r *Row) eval(e *Expr) (ref.Val, error) {
	r.scope = e.scope
	if v := r.follow(e.path); v != nil {
		return v, nil
	}
	v, _, err := e.program.Eval(r)
	if r.overspent() { // CEL's || and && would hide the error
		return nil, ErrTooCostly
	}
	return v, err
}

// follow evaluates an expression such as value.total without the interpreter. It returns nil if there is any error to word.
func (r *Row) follow(path []string) ref.Val {
	if path == nil {
		return nil
	}
	v := r.variable(path[0])
	for _, name := range path[1:] {
		o, isObject := v.(*object)
		if !isObject {
			return nil
		}
		v = o.member(name)
	}
	if v == nil || types.IsError(v) {
		return nil
	}
	return v
}

// Test evaluates a condition. A nil one holds.
func (r *Row) Test(e *Expr) (bool, error) {
	if e == nil {
		return true, nil
	}
	v, err := r.eval(e)
	if holds, ok := v.(types.Bool); ok || err != nil {
		return bool(holds), err
	}
	return false, fmt.Errorf("%.60s is %s, not true or false", e.source, describe(v))
}

// Number evaluates a number into d, and returns d. It returns nil if e is nil.
func (r *Row) Number(e *Expr, d *apd.Decimal) (*apd.Decimal, error) {
	if e == nil {
		return nil, nil
	}
	v, err := r.eval(e)
	if err != nil || toDecimal(d, v) {
		return d, err
	}
	if _, isText := v.(types.String); isText {
		return nil, fmt.Errorf("%.60s is a string, not a number; decimal(%.60[1]s) reads a number from a string", e.source)
	}
	return nil, fmt.Errorf("%.60s is %s, not a number", e.source, describe(v))
}

// AppendGroup appends the canonical JSON of any result, or null if e is nil.
func (r *Row) AppendGroup(dst []byte, e *Expr) ([]byte, error) {
	if e == nil {
		return append(dst, "null"...), nil
	}
	v, err := r.eval(e)
	if err != nil {
		return dst, err
	}
	return appendJSON(dst, v, len(dst)+rows.MaxGroupBytes)
}

// Explain words the error of an evaluation of the present row.
func (r *Row) Explain(err error) string {
	const longest = 300
	reason := err.Error()
	if field, missing := strings.CutPrefix(reason, "no such key: "); missing {
		reason = fmt.Sprintf("there is no field %q", field)
	} else if strings.HasPrefix(reason, "no such overload") {
		reason = "a value has the wrong type for what is done with it (" + reason + ")"
	}
	if r.before.readAbsent() && !errors.Is(err, document.ErrNotJSON) {
		reason += "; the key did not exist, so " + r.scope.values()[0] + " is null"
	} else if r.after.readAbsent() && !errors.Is(err, document.ErrNotJSON) {
		reason += "; the key was deleted, so after is null"
	}
	return strings.ToValidUTF8(reason[:min(len(reason), longest)], "?")
}

func describe(v ref.Val) string {
	switch v.Type() {
	case types.NullType:
		return "null"
	case types.IntType, types.UintType, types.DoubleType:
		return "a number"
	case types.MapType:
		return "an object"
	}
	return "a " + strings.ToLower(strings.TrimPrefix(v.Type().TypeName(), "google.protobuf."))
}
