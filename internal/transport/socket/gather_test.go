package socket

import (
	"math/rand/v2"
	"testing"
	"time"
)

// callers returns the bytes that wait at a skipped beat and at the next.
type callers func(*rand.Rand) (early, all int)

// independent callers send so many requests a second between them, a fifth of them large.
func independent(rate float64) callers {
	return func(random *rand.Rand) (early, all int) {
		for at := random.ExpFloat64() / rate; at < 2*beatEvery.Seconds(); at += random.ExpFloat64() / rate {
			size := 60 + 270*(random.IntN(5)/4)
			if all += size; at < beatEvery.Seconds() {
				early += size
			}
		}
		return early, all
	}
}

// waiting callers have all been heard from by the first beat, but for a straggler now and then.
func waiting(random *rand.Rand) (early, all int) { return 1000, 1000 + 330*random.IntN(2) }

// shareHolding returns how much of a minute's beats clients are held for, under requests that overlap all the time.
func shareHolding(g *gatherer, minute int, c callers) float64 {
	const beats = int64(time.Minute / beatEvery)
	random, held := rand.New(rand.NewPCG(1, 2)), 0
	var early, all int
	for beat := int64(minute) * beats; beat < int64(minute+1)*beats; beat++ {
		if g.holding {
			held++
			bytes := all
			if beat%sampleEvery == 1 {
				early, all = c(random)
				bytes = early
			}
			g.pass(beat, true, bytes)
		}
		g.overlap(beat, overlapsToSample)
	}
	return float64(held) / float64(beats)
}

func TestGatheringLastsOnlyWhileItGathers(t *testing.T) {
	var g gatherer // each kind of caller meets what the last has left
	for i, c := range []struct {
		name        string
		callers     callers
		least, most float64
	}{
		{"4,000 a second", independent(4000), 0.97, 1},
		{"callers that wait", waiting, 0, 0.02},
		{"50,000 a second", independent(50_000), 0.9, 1},
		{"100 a second", independent(100), 0, 0.02},
		{"2,000 a second", independent(2000), 0.8, 1},
	} {
		if got := shareHolding(&g, i, c.callers); got < c.least || got > c.most {
			t.Errorf("%s: holding %.1f%% of the time", c.name, 100*got)
		}
	}
}

func TestRareOverlapsHoldNobody(t *testing.T) {
	var g gatherer
	for beat := range int64(10 * rarestSamples) {
		if g.overlap(beat, overlapsToSample-1) {
			t.Fatalf("holding began at beat %d", beat)
		}
	}
}

func TestLateBeatIsNeverSkipped(t *testing.T) {
	g := gatherer{holding: true}
	if !g.pass(sampleEvery+1, false, 100) || g.holding {
		t.Error("a node that was behind its beat went on with the sample")
	}
}
