//go:build integration

package client_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestDraftThatIsCommittedAgainRepeatsNothing(t *testing.T) {
	t.Parallel()
	s := newSpace(t, c)
	s.set("", map[int]string{1: "a"})
	d := s.Fixes().Draft()
	s.ok(s.copying(d, 1, 1))
	s.set("", map[int]string{1: "b"})
	for range 2 {
		_, err := d.Commit(ctx, "")
		s.ok(err)
		s.same(s.rows(client.Current), "[1=b+]")
	}
	s.ok(s.copying(d, 2, 2))
	_, err := d.Commit(ctx, "")
	s.fails(err, client.ErrInvalid)
}
