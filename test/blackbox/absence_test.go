//go:build integration

package main

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// A node misses a split and a rewind, and then more than the log holds. Each of its replicas must have the same history as the others.
func TestNodeReturnsFromALongAbsence(t *testing.T) {
	const items = 10
	s := newSite(t, 1)
	large := func(letter string) string { return strings.Repeat(letter, 1<<20) }
	s.fill(1, items, large("a"))
	first, away := s.now(), int(s.ranges()[0].Voters[0]-1)
	s.Crash(away)

	s.fill(1, items, "bad")
	bad := s.now()
	job, err := s.Admin.StartRewind(s.ctx, client.RewindPlan{Spans: allKeys, To: first})
	s.must(err)
	_, err = s.Admin.WaitRewind(s.ctx, job.ID, nil)
	s.must(err)
	rewound := s.now()
	s.must(s.Admin.Split(s.ctx, shelfKey(0, items)))
	for range 28 {
		s.fill(1, items, large("b"))
	}

	s.must(s.Revive(away))
	s.await(s.Healed)
	for at, value := range map[client.Timestamp]string{first: large("a"), bad: "bad", rewound: large("a"), s.now(): large("b")} {
		s.wantAll(at, items, value)
	}
}
