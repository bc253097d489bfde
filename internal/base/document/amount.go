package document

import (
	"bytes"
	"strconv"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
)

// IsNumber reports whether a valid value is a number.
func IsNumber(value []byte) bool { return at(value, 0) == '-' || at(value, 0)-'0' <= 9 }

// Amount reads a number, or a string that spells one, as money is often kept. The value need not be valid.
func Amount(d *apd.Decimal, value []byte) bool {
	digits := bare(value)
	return skipNumber(digits, 0) == len(digits) && decimal.Parse(d, digits) == nil
}

func bare(value []byte) []byte {
	if value = Trim(value); len(value) >= 2 && value[0] == '"' && value[len(value)-1] == '"' {
		return value[1 : len(value)-1]
	}
	return value
}

// Places returns how many decimal places an amount is written with. It is 0 for any other value.
func Places(value []byte) int {
	var d apd.Decimal
	if !Amount(&d, value) {
		return 0
	}
	digits := bare(value)
	if point := bytes.IndexByte(digits, '.'); point >= 0 && !bytes.ContainsAny(digits, "eE") {
		return len(digits) - point - 1
	}
	return max(0, -int(d.Exponent))
}

// AppendNumber appends a number with no exponent. It has the given decimal places, or more if it needs them.
func AppendNumber(dst []byte, d *apd.Decimal, places int) []byte {
	start := len(dst)
	if d.Exponent == 0 && d.Coeff.IsInt64() {
		whole := d.Coeff.Int64()
		if d.Negative {
			whole = -whole
		}
		dst = strconv.AppendInt(dst, whole, 10)
	} else {
		dst = append(dst, decimal.Format(d)...)
	}
	if point := bytes.IndexByte(dst[start:], '.'); point >= 0 {
		places -= len(dst) - start - point - 1
	} else if places > 0 {
		dst = append(dst, '.')
	}
	for range places {
		dst = append(dst, '0')
	}
	return dst
}

// AppendLike appends a number in the style of another amount: with its decimal places, and as a string if that is one.
func AppendLike(dst []byte, d *apd.Decimal, model []byte) []byte {
	if at(model, 0) != '"' {
		return AppendNumber(dst, d, Places(model))
	}
	return append(AppendNumber(append(dst, '"'), d, Places(model)), '"')
}
