package keys

import (
	"math"
	"math/big"
	"testing"
)

func TestNumber(t *testing.T) {
	for value, want := range map[string]int64{"0": 0, "-30": -30, "+7": 7, "007": 7, "-9223372036854775808": math.MinInt64} {
		if n, ok := Number(true, []byte(value)); !ok || n != want {
			t.Errorf("%q reads as %d, %t", value, n, ok)
		}
	}
	for _, value := range []string{"", " 1", "1\n", "1.0", "1e3", "0x10", "1_000", "9223372036854775808", `"1"`} {
		if n, ok := Number(true, []byte(value)); ok {
			t.Errorf("%q reads as %d", value, n)
		}
	}
}

func TestAddRefusesExactlyTheOverflows(t *testing.T) {
	edges := []int64{math.MinInt64, math.MinInt64 + 1, -1, 0, 1, math.MaxInt64 - 1, math.MaxInt64}
	for _, n := range edges {
		for _, amount := range edges {
			want := new(big.Int).Add(big.NewInt(n), big.NewInt(amount))
			if sum, ok := Add(n, amount); ok != want.IsInt64() || ok && sum != want.Int64() {
				t.Errorf("%d + %d is %d, %t", n, amount, sum, ok)
			}
		}
	}
}
