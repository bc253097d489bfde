// Package decimal reads, adds and prints the exact numbers of filters and aggregates.
package decimal

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/apd/v3"
)

// A number may have MaxDigits significant digits, none of them more than MaxPlaces from the decimal point. That takes in
// whatever a float64 prints as, and keeps a sum small: adding 1e999999 to 1 would take a million digits.
const (
	MaxDigits = 100
	MaxPlaces = 400
)

// ErrRange is for a number past those limits.
var ErrRange = fmt.Errorf("a number has over %d digits, or reaches over %d places from the decimal point", MaxDigits, MaxPlaces)

var errSyntax = errors.New("not a decimal number")

// Parse sets d to a number in JSON's notation.
func Parse[T string | []byte](d *apd.Decimal, text T) error {
	if coefficient, exponent, ok := Short(text); ok {
		d.SetFinite(coefficient, exponent)
		return nil
	}
	if len(text) > 2*MaxPlaces {
		return ErrRange
	}
	if _, _, err := d.SetString(string(text)); err != nil || d.Form != apd.Finite {
		return fmt.Errorf("%.40q is %w", text, errSyntax)
	}
	d.Reduce(d)
	return Check(d)
}

// Short reads the usual number, of up to 18 digits and with no exponent, several times as quickly as apd does.
// The exponent that it returns is 0 if the number is whole, and otherwise the coefficient does not end in 0.
func Short[T string | []byte](text T) (coefficient int64, exponent int32, ok bool) {
	sign, digits, point := int64(1), 0, -1
	for i := range len(text) {
		switch c := text[i]; {
		case '0' <= c && c <= '9' && digits < 18:
			coefficient, digits = 10*coefficient+int64(c-'0'), digits+1
		case c == '-' && i == 0:
			sign = -1
		case c == '.' && point < 0:
			point = digits
		default:
			return 0, 0, false
		}
	}
	if point >= 0 {
		exponent = int32(point - digits)
	}
	for ; exponent < 0 && coefficient%10 == 0; exponent++ {
		coefficient /= 10
	}
	return sign * coefficient, exponent, digits > 0
}

// Check returns ErrRange for a number past the limits.
func Check(d *apd.Decimal) error {
	if digits := d.NumDigits(); digits > MaxDigits || d.Exponent < -MaxPlaces || int64(d.Exponent)+digits > MaxPlaces {
		return ErrRange
	}
	return nil
}

// Add adds x to sum, without rounding.
func Add(sum, x *apd.Decimal) {
	_, _ = apd.BaseContext.Add(sum, sum, x) // it fails only on exponents that are hundreds of times MaxPlaces
}

// Format prints a number with no exponent and no trailing zeros, so equal numbers print alike.
func Format(d *apd.Decimal) string {
	if d.IsZero() {
		return "0"
	}
	var reduced apd.Decimal
	reduced.Reduce(d)
	return reduced.Text('f')
}
