package expr

import (
	"cmp"
	"errors"
	"math"
	"reflect"

	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"
	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
)

// Every number has exactly one form: CEL's own int if it is whole and fits, and otherwise an *exact. So CEL's
// indexing is right as it is. No expression may be able to tell the two forms apart.

// exact stands where CEL has double.
type exact struct{ apd.Decimal }

func parseNumber[T string | []byte](text T) ref.Val {
	coefficient, exponent, ok := decimal.Short(text)
	if ok && exponent == 0 {
		return types.Int(coefficient)
	}
	n := new(exact)
	if ok {
		n.SetFinite(coefficient, exponent)
		return n
	}
	if err := decimal.Parse(&n.Decimal, text); err != nil {
		return types.WrapErr(err)
	}
	return n.canonical()
}

func (n *exact) canonical() ref.Val {
	n.Reduce(&n.Decimal)
	if err := decimal.Check(&n.Decimal); err != nil {
		return types.WrapErr(err)
	}
	if n.Exponent >= 0 {
		if whole, err := n.Int64(); err == nil {
			return types.Int(whole)
		}
	}
	return n
}

// toDecimal sets d to v, if that is a number.
func toDecimal(d *apd.Decimal, v ref.Val) bool {
	switch v := v.(type) {
	case types.Int:
		d.SetInt64(int64(v))
	case *exact:
		d.Set(&v.Decimal)
	default:
		return false
	}
	return true
}

// toNumber is the function decimal.
func toNumber(v ref.Val) ref.Val {
	switch v := v.(type) {
	case types.Int, *exact:
		return v
	case types.String:
		return parseNumber(string(v))
	}
	return types.NewErr("%s cannot be read as a number", describe(v))
}

var errNotNative = errors.New("the value has no form in Go")

func (n *exact) ConvertToNative(reflect.Type) (any, error) { return nil, errNotNative }
func (n *exact) Type() ref.Type                            { return types.DoubleType }
func (n *exact) Value() any                                { return decimal.Format(&n.Decimal) }

func (n *exact) ConvertToType(t ref.Type) ref.Val {
	switch t {
	case types.TypeType:
		return types.DoubleType
	case types.StringType:
		return types.String(decimal.Format(&n.Decimal))
	case types.IntType:
		whole := new(exact)
		n.Modf(&whole.Decimal, nil)
		return whole.canonical()
	}
	return types.NewErr("a number cannot be converted to %s", t.TypeName())
}

func (n *exact) Equal(other ref.Val) ref.Val {
	m, ok := other.(*exact)
	return types.Bool(ok && n.Cmp(&m.Decimal) == 0)
}

// unaryFunctions replace CEL's, or are guards.
var unaryFunctions = map[string]func(ref.Val) ref.Val{
	celoperators.Negate: negate,
	"type":              typeOf,
	"timestamp":         toTimestamp,
	guardFields:         withFields,
	guardCharacters:     withCharacters,
	guardMap:            asLiteralMap,
}

func negate(v ref.Val) ref.Val {
	if n := new(exact); toDecimal(&n.Decimal, v) {
		n.Neg(&n.Decimal)
		return n.canonical()
	} else if d, ok := v.(types.Duration); ok {
		return d.Negate()
	}
	return types.NewErr("- does not apply to %s", describe(v))
}

// typeOf calls every number a double, as standard CEL does those of JSON.
func typeOf(v ref.Val) ref.Val {
	if _, whole := v.(types.Int); whole {
		return types.DoubleType
	}
	return v.ConvertToType(types.TypeType)
}

// quotientDigits is where a division that does not come out is rounded. Nothing else is, unasked.
const quotientDigits = 50

func divide(result, x, y *apd.Decimal) (apd.Condition, error) {
	if divideSmall(result, x, y) {
		return 0, nil
	}
	var quotient apd.Decimal
	condition, err := apd.BaseContext.WithPrecision(decimal.MaxDigits).Quo(&quotient, x, y)
	if err != nil || condition.Inexact() {
		return apd.BaseContext.WithPrecision(quotientDigits).Quo(result, x, y)
	}
	result.Set(&quotient)
	return condition, nil
}

// divideSmall does the usual division of money, which comes out within 64 bits, several times as quickly as apd.
func divideSmall(result, x, y *apd.Decimal) bool {
	if !x.Coeff.IsInt64() || !y.Coeff.IsInt64() || y.IsZero() {
		return false
	}
	n, divisor, exponent, negative := x.Coeff.Int64(), y.Coeff.Int64(), x.Exponent-y.Exponent, x.Negative != y.Negative
	for ; n%divisor != 0; n, exponent = 10*n, exponent-1 {
		if n > math.MaxInt64/10 {
			return false
		}
	}
	result.SetFinite(n/divisor, exponent)
	result.Negative = negative
	return true
}

// round takes a half away from zero, as SQL does for exact numbers.
func round(v, places ref.Val) ref.Val {
	n := new(exact)
	if !toDecimal(&n.Decimal, v) {
		return types.NewErr("round does not apply to %s", describe(v))
	}
	count, whole := places.(types.Int)
	if !whole || count < 0 || count > maxRoundedPlaces {
		return types.NewErr("round takes from 0 to %d decimal places", maxRoundedPlaces)
	}
	if n.Exponent >= -int32(count) {
		return v
	}
	context := apd.BaseContext.WithPrecision(decimal.MaxDigits)
	context.Rounding = apd.RoundHalfUp
	if _, err := context.Quantize(&n.Decimal, &n.Decimal, -int32(count)); err != nil {
		return types.WrapErr(err)
	}
	return n.canonical()
}

const maxRoundedPlaces = 40

// operators replace CEL's, or are guards.
var operators = map[string]func(a, b ref.Val) ref.Val{
	guardZone:                  wallClock,
	celoperators.Equals:        equal,
	celoperators.NotEquals:     notEqual,
	celoperators.In:            isIn,
	celoperators.Less:          ordering(func(order int) bool { return order < 0 }),
	celoperators.LessEquals:    ordering(func(order int) bool { return order <= 0 }),
	celoperators.Greater:       ordering(func(order int) bool { return order > 0 }),
	celoperators.GreaterEquals: ordering(func(order int) bool { return order >= 0 }),
	celoperators.Add:           arithmetic("+", apd.BaseContext.Add, traits.Adder.Add),
	celoperators.Subtract:      arithmetic("-", apd.BaseContext.Sub, traits.Subtractor.Subtract),
	celoperators.Multiply:      arithmetic("*", apd.BaseContext.Mul, traits.Multiplier.Multiply),
	celoperators.Divide:        arithmetic("/", divide, traits.Divider.Divide),
	celoperators.Modulo:        arithmetic("%", apd.BaseContext.WithPrecision(2*decimal.MaxPlaces).Rem, traits.Modder.Modulo),
}

func ordering(holds func(order int) bool) func(a, b ref.Val) ref.Val {
	return func(a, b ref.Val) ref.Val {
		if i, ok := a.(types.Int); ok {
			if j, ok := b.(types.Int); ok {
				return types.Bool(holds(cmp.Compare(i, j)))
			}
		}
		var x, y apd.Decimal
		if toDecimal(&x, a) && toDecimal(&y, b) {
			return types.Bool(holds(x.Cmp(&y)))
		}
		if comparer, ok := a.(traits.Comparer); ok {
			if order, ok := comparer.Compare(b).(types.Int); ok {
				return types.Bool(holds(int(order)))
			}
		}
		return types.NewErr("%s cannot be compared with %s", describe(a), describe(b))
	}
}

// arithmetic returns an operator that is exact on numbers, and does what CEL does on strings, lists and times.
func arithmetic[Trait any](symbol string, onNumbers func(result, x, y *apd.Decimal) (apd.Condition, error), onOthers func(Trait, ref.Val) ref.Val) func(a, b ref.Val) ref.Val {
	return func(a, b ref.Val) ref.Val {
		var x, y exact
		leftIsNumber, rightIsNumber := toDecimal(&x.Decimal, a), toDecimal(&y.Decimal, b)
		if leftIsNumber && rightIsNumber {
			if _, err := onNumbers(&x.Decimal, &x.Decimal, &y.Decimal); err != nil {
				return types.WrapErr(err)
			}
			return x.canonical()
		}
		if operand, ok := a.(Trait); ok && !leftIsNumber && !rightIsNumber {
			return onOthers(operand, b)
		}
		return types.NewErr("%s does not apply to %s and %s", symbol, describe(a), describe(b))
	}
}
