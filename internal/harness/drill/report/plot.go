package report

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
)

// The plot's geometry, in pixels.
const (
	plotWidth, plotHeight = 900, 500
	plotLeft, plotRight   = 80, 880
	panelHeight           = 160
	upperTop, lowerTop    = 100, 300
	plotBottom            = lowerTop + panelHeight
)

type plot struct {
	bytes.Buffer
	seconds int
}

// SVG plots throughput and p99 for each whole second of the run, with its phases.
func (r *Report) SVG() []byte {
	timeline := r.Timeline[:min(len(r.Timeline), int(r.DurationS))]
	p := &plot{seconds: max(1, len(timeline))}
	p.addf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12" fill="#222">`, plotWidth, plotHeight)
	p.addf(`<title>Throughput and p99 latency through the drill</title><rect width="100%%" height="100%%" fill="#fff"/>`)
	p.phases(r)
	var ops, p99 []float64
	for _, s := range timeline {
		ops, p99 = append(ops, float64(s.Ops)), append(p99, s.P99)
	}
	p.panel(upperTop, "operations a second", "#1f6fb2", ops)
	p.panel(lowerTop, "p99, ms", "#b2411f", p99)
	for t, step := 0.0, math.Ceil(roundUp(float64(p.seconds)/10)); t <= float64(p.seconds); t += step {
		p.addf(`<text x="%.1f" y="%d" text-anchor="middle">%g</text>`, p.x(t), plotBottom+16, t)
	}
	p.addf(`<text x="%d" y="%d" text-anchor="middle">seconds</text></svg>`, (plotLeft+plotRight)/2, plotBottom+34)
	return p.Bytes()
}

func (p *plot) addf(format string, args ...any) { fmt.Fprintf(p, format+"\n", args...) }

func (p *plot) x(t float64) float64 {
	return plotLeft + min(1, t/float64(p.seconds))*(plotRight-plotLeft)
}

// phases shades the incident, and names the start of each phase. Names of short phases are pushed apart.
func (p *plot) phases(r *Report) {
	label := 0.0
	for i, m := range r.Marks {
		x := p.x(m.AtS)
		if slices.Contains(incident, m.Phase) {
			p.addf(`<rect x="%.1f" y="%d" width="%.1f" height="%d" fill="#fbeedd"/>`, x, upperTop, p.x(r.end(i))-x, plotBottom-upperTop)
		}
		label = min(max(x, label+14), plotWidth-6-14*float64(len(r.Marks)-1-i))
		p.addf(`<path d="M%.1f %dV%dL%.1f %d" fill="none" stroke="#bbb"/>`, x, plotBottom, upperTop, label, upperTop-12)
		p.addf(`<text transform="translate(%.1f %d) rotate(-90)" dy="4">%s</text>`, label, upperTop-15, html.EscapeString(m.Phase))
	}
}

func (p *plot) panel(top float64, title, colour string, values []float64) {
	step := roundUp(slices.Max(append(values, 1)) / 4)
	ticks := int(slices.Max(append(values, 1))/step) + 1
	y := func(v float64) float64 { return top + panelHeight*(1-v/(step*float64(ticks))) }
	for tick := range ticks + 1 {
		v := step * float64(tick)
		label := fmt.Sprintf("%g", v)
		if step >= 1 {
			label = Rate(v)
		}
		p.addf(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%s</text>`, plotLeft, y(v), plotRight, plotLeft-4, y(v)+4, label)
	}
	p.addf(`<text transform="translate(12 %.1f) rotate(-90)" text-anchor="middle" fill="%s">%s</text>`, top+panelHeight/2, colour, title)
	fmt.Fprintf(p, `<polyline fill="none" stroke="%s" stroke-width="2" points="`, colour)
	for t, v := range values {
		fmt.Fprintf(p, "%.1f,%.1f ", p.x(float64(t)+0.5), y(v))
	}
	p.addf(`"/>`)
}

// roundUp returns the least of 1, 2 or 5 times a power of ten that is at least v.
func roundUp(v float64) float64 {
	unit := math.Pow(10, math.Floor(math.Log10(v)))
	for _, factor := range []float64{1, 2, 5} {
		if unit*factor >= v {
			return unit * factor
		}
	}
	return unit * 10
}
