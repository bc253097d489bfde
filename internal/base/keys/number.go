package keys

import "strconv"

// Number returns the number that adds and numeric conditions see in a key: 0 if it is absent, and
// otherwise its value, if that is a signed 64-bit integer in decimal.
func Number(exists bool, value []byte) (n int64, ok bool) {
	if !exists {
		return 0, true
	}
	n, err := strconv.ParseInt(string(value), 10, 64)
	return n, err == nil
}

// Add returns n + amount, unless that overflows.
func Add(n, amount int64) (sum int64, ok bool) {
	sum = n + amount
	return sum, (sum > n) == (amount > 0)
}

// NumberValue returns the value that an add leaves for its result.
func NumberValue(n int64) []byte { return AppendNumber(nil, n) }

// AppendNumber appends a NumberValue.
func AppendNumber(buf []byte, n int64) []byte { return strconv.AppendInt(buf, n, 10) }
