//go:build integration

package client_test

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestEmptyOnlyTagRewindsNothing(t *testing.T) {
	s := newSpace(t, c)
	before, err := s.Now(ctx)
	s.ok(err)
	s.set("good", map[int]string{0: "paid"})
	for _, tag := range []any{"", []string{"bad"}} {
		if _, err := s.Rewind(ctx, client.RewindPlan{Spans: s.all(), To: before, OnlyTag: tag}); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a rewind of only the tag %q gave %v", tag, err)
		}
	}
	s.same(s.rows(client.Current), "[0=paid]")
}
