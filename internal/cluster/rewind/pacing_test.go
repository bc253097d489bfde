package rewind

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// paced drives a pacing beside a writer in one range, who wants to make so many writes in a second.
type paced struct {
	pacing
	now          time.Duration
	wanted, rate float64
	missed       bool
}

// round runs one, and returns the writer's rate at its end.
func (p *paced) round(took time.Duration) float64 {
	p.begin(p.now)
	for end := p.now + took; p.now < end; {
		p.now += baseAsking
		ceiling := p.hear(p.now, &writeRates{WriteRates: pb.WriteRates{Passed: p.rate, Paid: p.rate, Busiest: p.rate}, nodes: 1, missed: p.missed})
		if p.rate = p.wanted; ceiling > 0 {
			p.rate = min(p.wanted, ceiling)
		}
	}
	p.end(p.now, baseStall)
	return p.rate
}

func TestTheLimitOnWriters(t *testing.T) {
	const wanted = 10_000
	for name, test := range map[string]struct {
		play func(*paced) float64
		want float64
	}{
		"is none in the first round":       {func(p *paced) float64 { return p.round(time.Hour) }, wanted},
		"is none beside a quick reading":   {func(p *paced) float64 { p.round(10 * time.Second); return p.round(4 * time.Second) }, wanted},
		"is half of the reading's speed":   {func(p *paced) float64 { p.round(10 * time.Second); return p.round(10 * time.Second) }, wanted / 2},
		"leaves a quarter in a long round": {func(p *paced) float64 { p.round(10 * time.Second); return p.round(time.Hour) }, wanted / 4},
		"does not fall while a range is silent": {func(p *paced) float64 {
			p.round(10 * time.Second)
			p.missed = true
			return p.round(time.Minute)
		}, wanted},
		"outlasts an attempt": {func(p *paced) float64 {
			p.round(10 * time.Second)
			p.round(10 * time.Second)
			p.restart(p.now, true)
			return p.round(time.Second)
		}, wanted / 2},
	} {
		if got := test.play(&paced{wanted: wanted, rate: wanted}); got < 0.99*test.want || got > 1.01*test.want {
			t.Errorf("%s: the writer makes %.0f a second, and not %.0f", name, got, test.want)
		}
	}
}
