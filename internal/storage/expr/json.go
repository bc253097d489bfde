package expr

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strconv"

	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/base/decimal"
	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// stored is a value of a key, which is parsed when an expression first reads it.
type stored struct {
	raw    []byte
	exists bool
	parsed ref.Val
	// top keeps its memory from row to row.
	top object
}

func (d *stored) reset(raw []byte, exists bool) { d.raw, d.exists, d.parsed = raw, exists, nil }

// readAbsent reports whether an expression has read the value, and found none.
func (d *stored) readAbsent() bool { return d.parsed != nil && !d.exists }

func (d *stored) value(r *Row) ref.Val {
	switch {
	case d.parsed != nil:
	case !d.exists:
		d.parsed = types.NullValue
	default:
		raw := document.Trim(d.raw)
		if len(raw) > 0 && raw[0] == '{' {
			d.parsed = d.top.parse(r, raw)
		} else if document.Split(raw, nil) {
			d.parsed = r.convert(raw)
		} else {
			d.parsed = types.WrapErr(document.ErrNotJSON)
		}
	}
	return d.parsed
}

// convert returns the value of JSON that is known to be valid.
func (r *Row) convert(raw []byte) ref.Val {
	switch raw[0] {
	case '"':
		if text, exact := document.Unquote(raw); exact {
			return types.String(text)
		}
		return types.WrapErr(errNotUnicode)
	case 't', 'f':
		return types.Bool(raw[0] == 't')
	case 'n':
		return types.NullValue
	case '{':
		return new(object).parse(r, raw)
	case '[':
		return r.list(raw)
	}
	return parseNumber(raw)
}

var errNotUnicode = errors.New("a string in the value is not Unicode")

// object is a JSON object whose members are converted when they are first read.
type object struct {
	row     *Row
	raw     []byte
	members []member
	// byName is made only for an expression that takes the object as a whole, or if searching members would be slow.
	byName map[string]*member
}

type member struct {
	name, raw []byte
	value     ref.Val
}

const fewMembers = 128

func (o *object) parse(r *Row, raw []byte) ref.Val {
	*o = object{row: r, raw: raw, members: o.members[:0]}
	named := true
	valid := document.Split(raw, func(quoted, value []byte) {
		name, exact := document.Unquote(quoted)
		o.members, named = append(o.members, member{name: name, raw: value}), named && exact
	})
	if !r.charge(len(o.members) + len(raw)/bytesPerStep) {
		return types.WrapErr(ErrTooCostly)
	} else if !valid {
		return types.WrapErr(document.ErrNotJSON)
	} else if !named {
		return types.WrapErr(errNotUnicode)
	}
	return o
}

func (o *object) index() map[string]*member {
	if o.byName == nil {
		o.byName = make(map[string]*member, len(o.members))
		for i := range o.members {
			o.byName[string(o.members[i].name)] = &o.members[i]
		}
	}
	return o.byName
}

func (o *object) lookUp(name string) *member {
	if len(o.members) > fewMembers {
		return o.index()[name]
	}
	for i := len(o.members) - 1; i >= 0; i-- {
		if string(o.members[i].name) == name {
			return &o.members[i]
		}
	}
	return nil
}

// member returns nil if there is none of that name.
func (o *object) member(name string) ref.Val {
	found := o.lookUp(name)
	if found == nil {
		return nil
	}
	if found.value == nil {
		found.value = o.row.convert(found.raw)
	}
	return found.value
}

// The rest of its methods make it a traits.Mapper.

func (o *object) Find(key ref.Val) (ref.Val, bool) {
	name, ok := key.(types.String)
	if !ok {
		if !o.row.charge(len(o.members) + len(o.raw)/bytesPerStep) {
			return types.WrapErr(ErrTooCostly), false
		}
		return notFound(key, o)
	}
	v := o.member(string(name))
	return v, v != nil
}

func (o *object) Get(key ref.Val) ref.Val {
	if v, found := o.Find(key); found {
		return v
	}
	return types.NewErr("no such key: %v", key)
}

func (o *object) Contains(key ref.Val) ref.Val {
	_, found := o.Find(key)
	return types.Bool(found)
}

// Iterator goes in the document's order, so that every replica gets the same result.
func (o *object) Iterator() traits.Iterator {
	var names []string
	for i := range o.members {
		if m := &o.members[i]; o.index()[string(m.name)] == m {
			names = append(names, string(m.name))
		}
	}
	return types.NewStringList(types.DefaultTypeAdapter, names).Iterator()
}

func (o *object) ConvertToType(t ref.Type) ref.Val {
	if t == types.TypeType {
		return types.MapType
	}
	return types.NewErr("an object cannot be converted to %s", t.TypeName())
}

func (o *object) ConvertToNative(reflect.Type) (any, error) { return nil, errNotNative }
func (o *object) Equal(other ref.Val) ref.Val               { return equal(o, other) }
func (o *object) IsZeroValue() bool                         { return len(o.members) == 0 }
func (o *object) Size() ref.Val                             { return types.Int(len(o.index())) }
func (o *object) Type() ref.Type                            { return types.MapType }
func (o *object) Value() any                                { return o }

var errLongGroup = fmt.Errorf("its group takes over %d bytes to name", rows.MaxGroupBytes)

// appendJSON appends the one JSON text that a value and all that equal it have. It fails once dst is longer than limit.
func appendJSON(dst []byte, v ref.Val, limit int) (_ []byte, err error) {
	switch v := v.(type) {
	case *types.Err:
		return dst, v
	case types.Null:
		dst = append(dst, "null"...)
	case types.Bool:
		dst = strconv.AppendBool(dst, bool(v))
	case types.Int:
		dst = strconv.AppendInt(dst, int64(v), 10)
	case *exact:
		dst = append(dst, decimal.Format(&v.Decimal)...)
	case types.String:
		if dst, err = jsontext.AppendQuote(dst, string(v)); err != nil {
			err = errors.New("its group is not UTF-8")
		}
	case types.Timestamp:
		return appendJSON(dst, types.Timestamp{Time: v.UTC()}.ConvertToType(types.StringType), limit)
	case types.Duration, *types.Type:
		return appendJSON(dst, v.ConvertToType(types.StringType), limit)
	case traits.Iterable:
		dst, err = appendItems(dst, v, limit)
	default:
		err = fmt.Errorf("%s cannot name a group", describe(v))
	}
	if err == nil && len(dst) > limit {
		err = errLongGroup
	}
	return dst, err
}

// appendItems appends a list, or an object with its members in order.
func appendItems(dst []byte, v traits.Iterable, limit int) ([]byte, error) {
	entries, isMap := v.(traits.Mapper)
	var items [][]byte
	for it, room := v.Iterator(), limit-len(dst); it.HasNext() == types.True; {
		next := it.Next()
		if isMap && next.Type() != types.StringType {
			return dst, errors.New("a group's members must be named by strings")
		}
		item, err := appendJSON(nil, next, room)
		if isMap && err == nil {
			item, err = appendJSON(append(item, ':'), entries.Get(next), room)
		}
		if err != nil {
			return dst, err
		}
		items, room = append(items, item), room-len(item)
	}
	brackets := "[]"
	if isMap {
		brackets = "{}"
		slices.SortFunc(items, bytes.Compare)
	}
	return append(append(append(dst, brackets[0]), bytes.Join(items, []byte(","))...), brackets[1]), nil
}
