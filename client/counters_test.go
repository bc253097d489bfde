package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestPreviewTellsCountersFromData(t *testing.T) {
	s := newSpace(t, c)
	key := func(name string) []byte { return []byte(s.prefix + name) }
	names := func(counts []client.PrefixCount) (all []string) {
		for _, c := range counts {
			all = append(all, string(c.Prefix[len(s.prefix):]))
		}
		return slices.Sorted(slices.Values(all))
	}
	to := s.txn("app", client.Put(key("json/a"), []byte(`{"owed":0}`)), client.Add(key("once/a"), 41))
	for i, tag := range []string{"bad", "bad", "app"} {
		s.txn(tag, client.Add(key("batch/a"), int64(max(i, 1))), client.Add(key("block/a"), 100), client.Add(key("charged/a"), []int64{9000, 9000, 15}[i]))
		s.txn(tag, client.Put(key("json/a"), fmt.Appendf(nil, `{"owed":%d}`, i)))
	}
	s.txn("bad", client.Add(key("once/a"), 1), client.Put(key("outbox/a"), []byte("mail")), client.Put(key("flag/a"), []byte("1")))
	p := s.preview(s.repairOf(to, "bad"))
	s.same([]any{names(p.Lowered), names(p.Data)}, "[[batch/ block/ charged/ once/] [charged/ json/ once/]]")
	p = s.preview(client.RewindPlan{Spans: s.all(), To: to})
	s.same(names(p.Lowered), "[batch/ block/ charged/ once/]")
	s.same(slices.ContainsFunc(p.Warnings, func(w client.Warning) bool { return w.Kind == client.LowersCounters }), true)
}
