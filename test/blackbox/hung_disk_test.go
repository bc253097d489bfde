//go:build integration && long

package main

import (
	"bytes"
	"context"
	"errors"
	"os"
	"sync"
	"testing"
)

// The log's writes pass the file system's wrappers by, on a thread of their own, so only a real disk shows that they are watched.
func TestNodeWhoseLogHangsStandsAside(t *testing.T) {
	const shelves = 10
	s := newSmallSite(t, shelves, true)
	s.await(s.Healed)
	writeAll := func(ctx context.Context) (err error) {
		for shelf := 0; shelf < shelves && err == nil; shelf++ {
			_, err = s.Admin.Put(ctx, shelfKey(shelf, 0), nil)
		}
		return err
	}
	mend, err := s.HangDisk(0)
	s.must(err)
	mend = sync.OnceValue(mend)
	defer func() { s.must(mend()) }()
	s.await(func(ctx context.Context) error {
		log, err := os.ReadFile(s.LogFile(0))
		if !bytes.Contains(log, []byte("has a disk that does not answer")) {
			return errors.Join(errors.New("the node has not stood aside"), err)
		}
		return writeAll(ctx)
	})
	s.must(mend())
	s.await(s.Healed)
	s.await(writeAll)
}
