//go:build integration

package client_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
)

// Several ranges are asked at once for all that is still wanted, so the last page has more than that.
func TestScanWithALimitCountsTheUnjudgedRowsThatItPassed(t *testing.T) {
	s := newSpace(t, c, 10, 20, 30, 40)
	s.set("", map[int]string{0: "1", 10: "1", 20: "1", 30: "1", 40: "junk", 41: "1", 42: "junk", 43: "1", 44: "1", 45: "1"})
	for range 50 {
		rows := s.Scan(ctx, s.all(), client.ScanOptions{Where: "value > 0", KeysOnly: true, Limit: 5})
		s.same(s.show(rows), []string{"0=", "10=", "20=", "30=", "41="})
		s.same(rows.Unjudged().Count, 1)
	}
}
