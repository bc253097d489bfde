//go:build linux

package main

import "testing"

func TestTableGivesMedianSpreadAndRatio(t *testing.T) {
	var results table
	for _, figure := range []float64{61_000, 58_000, 90_000} {
		results.add("ops/s", "Ebb", figure)
	}
	results.add("rewind, s", "Ebb", 0.01234)
	results.add("ops/s", "etcd", 19_000)
	results.add("ops/s", "etcd", 21_000)
	want := `| Measure | Ebb | etcd | Ebb ÷ etcd |
|---|---|---|---|
| ops/s | 61,000 (58,000 to 90,000) | 20,000 (19,000 to 21,000) | 3.05 |
| rewind, s | 0.0123 |  |  |
`
	if got := results.markdown(); got != want {
		t.Errorf("got\n%swant\n%s", got, want)
	}
}
