package mvcc

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// Every other body is damaged, since the two ways of decoding must also agree on what is malformed.
func TestUsualChangesDecodeLikeAnyOther(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 1000 {
		changes, prefix := make([]change, 1+random.IntN(200)), make([]byte, random.IntN(140))
		for i := range changes {
			key := append(bytes.Clone(prefix), bytes.Repeat([]byte{byte(random.Int())}, random.IntN(20))...)
			changes[i] = change{key: key, at: random.Int64N(1 << random.IntN(40)), writer: []byte{byte(random.Int())}, facts: make([]byte, random.IntN(20))}
		}
		chunk := encodeChunk(changes)
		if round%2 == 1 {
			chunk.body[random.IntN(len(chunk.body))] = byte(random.Int())
		}
		got := bodyReader{body: chunk.body, facts: chunk.facts, earliest: 7, keyless: round%3 == 0}
		for want, more := got, true; more; {
			if more = want.nextAny(); got.next() != more || got.malformed != want.malformed || got.read != want.read || !bytes.Equal(got.key, want.key) ||
				got.shared != want.shared || got.at != want.at || got.writer != want.writer || got.fact != want.fact {
				t.Fatalf("in round %d the reader is %+v, want %+v", round, got, want)
			}
		}
	}
}
