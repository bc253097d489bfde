//go:build integration

package client_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestUnchangedSinceTheFutureIsRefused(t *testing.T) {
	s := newSpace(t, c, 10)
	nanoseconds := 1000 * (s.set("", map[int]string{0: "new", 10: "new"}) - 1)
	for _, key := range []int{0, 10} {
		_, err := s.Txn(ctx, client.Txn{If: []client.Condition{client.Unchanged(client.Key(s.key(key)), nanoseconds)}, Then: []client.Write{s.put(1)}})
		s.fails(err, client.ErrFuture)
	}
}

func TestUpdateRunsAgainIfAnAbsentKeyCameAndWent(t *testing.T) {
	s := newSpace(t, c, 10)
	for _, key := range []int{0, 10} {
		var tags []string
		_, err := s.Update(ctx, [][]byte{s.key(key)}, func(current []client.Version) ([]client.Write, error) {
			if tags = append(tags, current[0].Tag); len(tags) == 1 {
				s.ok(s.try("issue", s.put(key)))
				s.ok(s.try("cancel", client.Delete(s.key(key))))
			}
			return []client.Write{s.put(1)}, nil
		})
		s.ok(err)
		s.same(tags, []string{"", "cancel"})
	}
}
