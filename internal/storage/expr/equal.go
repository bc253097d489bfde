package expr

import (
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
)

// equal is the only equality that an expression can reach. CEL's own drops the errors of a list's items.
//
// It has no result for a number and a string that spells it, at any depth. CEL says that they differ, so a filter for a total
// of 0 would pass over "0.00" without a word. Any other string does differ, which lets a filter exclude a total of "n/a".
func equal(a, b ref.Val) ref.Val {
	if types.IsError(b) {
		return b
	}
	if types.IsError(a) {
		return a
	} else if (a.Type() == types.OptionalType) != (b.Type() == types.OptionalType) {
		return types.NewErr("an optional cannot be compared with a value; x.?field.orValue(null) gives the field or null")
	}
	switch a := a.(type) {
	case *types.Optional:
		other := b.(*types.Optional)
		if a.HasValue() && other.HasValue() {
			return equal(a.GetValue(), other.GetValue())
		}
		return types.Bool(a.HasValue() == other.HasValue())
	case traits.Lister:
		other, ok := b.(traits.Lister)
		if !ok || a.Size() != other.Size() {
			return types.False
		}
		items := other.Iterator()
		return until(types.False, a, func(item ref.Val) ref.Val { return equal(item, items.Next()) })
	case traits.Mapper:
		other, ok := b.(traits.Mapper)
		if !ok || a.Size() != other.Size() {
			return types.False
		}
		return until(types.False, a, func(key ref.Val) ref.Val {
			if v, _ := other.Find(key); v != nil {
				return equal(a.Get(key), v)
			}
			return types.False
		})
	}
	if spells(a, b) {
		return errSpelled(b)
	} else if spells(b, a) {
		return errSpelled(a)
	}
	return types.Equal(a, b)
}

// until joins the results of a test as && does if decisive is false, and as || does if it is true. So an error counts only if no result decides.
func until(decisive types.Bool, items traits.Iterable, test func(ref.Val) ref.Val) ref.Val {
	var result ref.Val = !decisive
	for it := items.Iterator(); result != decisive && it.HasNext() == types.True; {
		if next := test(it.Next()); next != !decisive {
			result = next
		}
	}
	return result
}

// spells reports whether text is a string that reads as a value of another type.
func spells(text, value ref.Val) bool {
	s, ok := text.(types.String)
	switch value.(type) {
	case types.Int, *exact:
		return ok && value.Equal(parseNumber(string(s))) == types.True
	case types.Timestamp:
		return ok && value.Equal(toTimestamp(s)) == types.True
	case types.Bool, types.Bytes, types.Duration:
		return ok && value.Equal(s.ConvertToType(value.Type())) == types.True
	}
	return false
}

func errSpelled(value ref.Val) ref.Val {
	kind := describe(value)
	reader := kind[len("a "):]
	if reader == "number" {
		reader = "decimal"
	}
	return types.NewErr("a string cannot be compared with %s; %s(x) reads %[1]s from a string", kind, reader)
}

func notEqual(a, b ref.Val) ref.Val {
	result := equal(a, b)
	if same, ok := result.(types.Bool); ok {
		return !same
	}
	return result
}

func isIn(item, container ref.Val) ref.Val {
	if o, ok := container.(*object); ok && item.Type() == types.StringType {
		return o.Contains(item)
	} else if items, ok := container.(traits.Iterable); ok {
		return among(item, items)
	}
	return types.NewErr("in does not apply to %s", describe(container))
}

// among compares a value with the items of a list, or the keys of a map.
func among(v ref.Val, items traits.Iterable) ref.Val {
	return until(types.True, items, func(item ref.Val) ref.Val { return equal(v, item) })
}

// notFound is what a map's Find returns for a key that it lacks. That is an error if the key cannot be told from one that it has.
func notFound(key ref.Val, entries traits.Mapper) (ref.Val, bool) {
	if result := among(key, entries); types.IsError(result) {
		return result, false
	}
	return nil, false
}

// literalMap is a map that an expression spells out.
type literalMap struct{ traits.Mapper }

func (m literalMap) Find(key ref.Val) (ref.Val, bool) {
	if v, found := m.Mapper.Find(key); found {
		return v, true
	}
	return notFound(key, m.Mapper)
}

func (m literalMap) IsZeroValue() bool { return m.Size() == types.IntZero }
