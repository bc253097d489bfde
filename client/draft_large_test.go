//go:build integration

package client_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
)

func TestDraftNamesMoreKeysOfARangeThanARequestCan(t *testing.T) {
	s, _ := ownCluster(t, nil)
	now, err := s.Now(ctx)
	s.ok(err)
	const each = 1000
	d, count := s.Fixes().Draft(), keys.MaxRewindSpans/each+1
	name := func(i, j int) []byte { return append(append(s.key(i), '/'), s.key(j)[len(s.prefix):]...) }
	for i := range count {
		txn := client.DraftTxn{ReadAt: now, Writes: []client.Write{s.putOf(i, "")}}
		for j := range each {
			txn.Reads = append(txn.Reads, name(i, j))
		}
		s.ok(d.Append(txn))
	}
	for _, key := range [][]byte{name(0, 0), name(count-1, each-1)} {
		s.txn("", client.Put(key, nil))
	}
	fix, err := s.Fixes().Run(ctx, client.FixPlan{Draft: d})
	s.ok(err)
	s.same([]uint64{fix.Fix.Account.Fixed, fix.Fix.Account.Kept}, "[99 2]")
}
