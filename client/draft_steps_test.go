package client

import (
	"math/rand/v2"
	"testing"
)

func TestRankedKeysAgreeWithAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	const keys = 12
	spanOf := func() (span Span, from, to int) {
		from = random.IntN(keys)
		if to = from + 1 + random.IntN(keys-from); to < keys {
			span.End = []byte{byte(to)}
		}
		span.Start = []byte{byte(from)}
		return span, from, to
	}
	for range 500 {
		ranked, ranks := newRankedKeys(), map[int]int{}
		for rank := 1; rank < 8; rank++ {
			span, from, to := spanOf()
			for ranked.set(span, rank); from < to; from++ {
				ranks[from] = rank
			}
			least := 1 + random.IntN(rank)
			for span, from, to = spanOf(); from < to && ranks[from] < least; {
				from++
			}
			if key, found := ranked.find(span, least); found != (from < to) || found && int(key[0]) != from {
				t.Fatalf("rank %d in %v was found at %v, %v; the ranks are %v", least, span, key, found, ranks)
			}
		}
	}
}
