//go:build integration

package client_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestReverseScanGoesOnFromStart(t *testing.T) {
	s := newSpace(t, c, 2)
	s.set("", map[int]string{0: "a", 1: "b", 2: "c", 3: "d", 4: "e"})
	s.same(s.show(s.Scan(ctx, s.all(), client.ScanOptions{Reverse: true, Start: s.key(2), Limit: 2})), []string{"2=c", "1=b"})
	_, err := s.Scan(ctx, s.all(), client.ScanOptions{Reverse: true, Start: []byte("a")}).Collect()
	s.fails(err, client.ErrInvalid)
}
