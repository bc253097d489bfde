//go:build linux

package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/internal/harness/drill/report"
)

// table holds every run's figures, in the order in which measures and systems first appear.
type table struct {
	measures, systems []string
	figures           map[[2]string][]float64
}

func (t *table) add(measure, system string, figure float64) {
	if !slices.Contains(t.measures, measure) {
		t.measures = append(t.measures, measure)
	}
	if !slices.Contains(t.systems, system) {
		t.systems = append(t.systems, system)
	}
	if t.figures == nil {
		t.figures = map[[2]string][]float64{}
	}
	t.figures[[2]string{measure, system}] = append(t.figures[[2]string{measure, system}], figure)
}

// markdown gives a column to each system, and one to the first system's ratio to each other.
func (t *table) markdown() string {
	if len(t.systems) == 0 {
		return ""
	}
	header := append([]string{"Measure"}, t.systems...)
	for _, other := range t.systems[1:] {
		header = append(header, t.systems[0]+" ÷ "+other)
	}
	out := "| " + strings.Join(header, " | ") + " |\n" + strings.Repeat("|---", len(header)) + "|\n"
	for _, measure := range t.measures {
		row := []string{measure}
		for _, system := range t.systems {
			row = append(row, spread(t.figures[[2]string{measure, system}]))
		}
		for _, other := range t.systems[1:] {
			a, b, ratio := t.figures[[2]string{measure, t.systems[0]}], t.figures[[2]string{measure, other}], ""
			if len(a) > 0 && len(b) > 0 && median(b) > 0 {
				ratio = number(median(a) / median(b))
			}
			row = append(row, ratio)
		}
		out += "| " + strings.Join(row, " | ") + " |\n"
	}
	return out
}

func spread(figures []float64) string {
	switch len(figures) {
	case 0:
		return ""
	case 1:
		return number(figures[0])
	}
	return fmt.Sprintf("%s (%s to %s)", number(median(figures)), number(slices.Min(figures)), number(slices.Max(figures)))
}

func median(figures []float64) float64 {
	sorted := slices.Sorted(slices.Values(figures))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func number(x float64) string {
	if x >= 100 {
		return report.Rate(x)
	}
	return strconv.FormatFloat(x, 'g', 3, 64)
}
