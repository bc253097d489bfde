//go:build integration

package client_test

import (
	"bytes"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// An answer of this size is decoded in place between nodes.
func TestAppendingToAValueChangesNoOther(t *testing.T) {
	s := newSpace(t, c)
	a, b := bytes.Repeat([]byte("a"), 1100_000), bytes.Repeat([]byte("b"), 1100_000)
	before := s.txn("", client.Put(s.key(0), a), client.Put(s.key(1), b))
	versions, _, err := s.GetMany(ctx, [][]byte{s.key(0), s.key(1)}, client.Current)
	s.ok(err)
	if _ = append(versions[0].Value, make([]byte, 100)...); !bytes.Equal(versions[1].Value, b) {
		t.Error("appending to one value changed the next")
	}
	s.txn("", client.Put(s.key(0), b))
	changes, err := s.Diff(ctx, s.all(), client.DiffOptions{From: before}).Collect()
	s.ok(err)
	if _ = append(changes[0].Key, make([]byte, 100)...); !bytes.Equal(changes[0].Before.Value, a) {
		t.Error("appending to a key changed its value")
	}
}
