package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const (
	shownTags    = 12
	shownSamples = 5
	sampleBytes  = 40
)

func (a *app) printSummary(summary client.Summary, style changeStyle) {
	if a.printTags(summary, style); summary.Estimated {
		a.printf("%s Add --exact to compare them all.", view.Estimated)
	}
	a.printSamples(summary.Samples, style)
}

func (a *app) printTags(summary client.Summary, style changeStyle) {
	if len(summary.Tags) == 0 {
		return
	}
	header := []any{"TAG"}
	for _, c := range style.Counts(summary.Total) {
		header = append(header, strings.ToUpper(c.Name))
	}
	a.printf("")
	t := a.table(append(header, "LAST WRITE")...)
	row := func(label string, counts client.Counts) {
		cells := []any{label}
		for _, c := range style.Counts(counts) {
			cells = append(cells, text.Number(c.N))
		}
		t.row(append(cells, a.showTime(counts.LastWrite))...)
	}
	for _, tag := range view.Heaviest(summary.Tags, shownTags) {
		row(view.Tag(tag.Tag), tag.Counts)
	}
	if len(summary.Tags) > 1 {
		row(fmt.Sprintf("(total of %s tags)", text.Number(len(summary.Tags))), summary.Total)
	}
	t.flush()
}

func (a *app) printSamples(samples []client.Change, style changeStyle) {
	if len(samples) == 0 {
		return
	}
	a.printf("\nFor example:")
	t := a.table()
	for _, c := range samples[:min(len(samples), shownSamples)] {
		before, after := showDifference(c.Before, c.After)
		if c.Conflict && !c.Rewound {
			t.row("  "+text.Short(c.Key, 60), style.Kind(c), "stays "+before)
		} else {
			c.Conflict = false
			t.row("  "+text.Short(c.Key, 60), style.Kind(c), before+" -> "+after)
		}
	}
	t.flush()
}

// showDifference shortens two values to where they start to differ, since long documents mostly begin alike.
func showDifference(before, after client.Version) (string, string) {
	same := 0
	for same < min(len(before.Value), len(after.Value)) && before.Value[same] == after.Value[same] {
		same++
	}
	skip := 0
	if same > sampleBytes*3/4 && same < max(len(before.Value), len(after.Value)) {
		for skip = same - sampleBytes/2; skip > 0 && before.Value[skip]&0xc0 == 0x80; { // not inside a character
			skip--
		}
	}
	show := func(v client.Version) string {
		switch {
		case !v.Exists:
			return "(absent)"
		case skip > 0:
			return text.Short(slices.Concat([]byte("…"), v.Value[skip:]), sampleBytes)
		default:
			return text.Short(v.Value, sampleBytes)
		}
	}
	return show(before), show(after)
}
