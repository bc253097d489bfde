package traffic

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/trial"
)

type timed struct {
	due, took, late int32 // µs
	get             bool
}

// blame prints, for each thing that the nodes did, the share of all requests that were due during it, and of the slowest 1%.
func (r *Run) blame() {
	if trial.Dir == "" || r.Elapsed() < 15*time.Second {
		return
	}
	const grain = 100
	kinds := []string{"mark", "sweep", "flush", "compact", "maintain", "commit", "inturn", "grow", "slowsync", "turn", "faults", "delay", "generator"}
	during := make([]uint16, r.Elapsed().Microseconds()/grain+1)
	total, count := map[string]int64{}, map[string]int64{}
	files, _ := filepath.Glob(trial.Dir + "/*.events")
	for _, name := range files {
		text, _ := os.ReadFile(name)
		for line := range strings.Lines(string(text)) {
			var kind string
			var began, took int64
			_, _ = fmt.Sscan(line, &kind, &began, &took)
			if began -= r.start.UnixMicro(); began > 0 {
				total[kind], count[kind] = total[kind]+took, count[kind]+1
			}
			for i := max(0, (began-1000)/grain); i <= (began+took)/grain && i < int64(len(during)); i++ {
				during[i] |= 1 << slices.Index(kinds, kind)
			}
		}
	}
	var all []timed
	for _, l := range r.lanes {
		all = append(all, l.timed...)
	}
	all = slices.DeleteFunc(all, func(t timed) bool { return t.due < 2e6 })
	slices.SortFunc(all, func(a, b timed) int { return int(a.took - b.took) })
	gets := slices.DeleteFunc(slices.Clone(all), func(t timed) bool { return !t.get })
	describe := func(of []timed, is func(uint16) bool) string {
		var took []int32
		slow := 0
		for i, t := range of {
			mask := during[t.due/grain]
			if t.late > 1500 {
				mask |= 1 << (len(kinds) - 1)
			}
			if is(mask) {
				if took = append(took, t.took); i >= len(of)*99/100 {
					slow++
				}
			}
		}
		if len(took) == 0 {
			return "-"
		}
		return fmt.Sprintf("%.1f%% %.0f%% %.1f/%.1f", 100*float64(len(took))/float64(len(of)), 1e4*float64(slow)/float64(len(of)), float64(took[len(took)/2])/1e3, float64(took[len(took)*99/100])/1e3)
	}
	row := func(name string, is func(uint16) bool) {
		fmt.Printf("@%s %dx%.1f %s get %s\n", name, count[name], float64(total[name])/1e3/float64(max(count[name], 1)), describe(all, is), describe(gets, is))
	}
	row("all", func(uint16) bool { return true })
	for i, kind := range kinds {
		row(kind, func(m uint16) bool { return m&(1<<i) != 0 })
	}
	// Each slot's median over its turns of their p99s: of all requests, and of gets.
	for _, of := range [][]timed{all, gets} {
		turns := map[int64][]int32{}
		for _, t := range of {
			if at := r.start.Add(time.Duration(t.due) * time.Microsecond).UnixMilli(); at%250 >= 30 {
				turns[at/250] = append(turns[at/250], t.took)
			}
		}
		var p99s [3][]int32
		for turn, took := range turns {
			slot := trial.Slot(time.UnixMilli(turn * 250))
			p99s[slot] = append(p99s[slot], took[len(took)*99/100])
		}
		fmt.Print("@slots")
		for _, each := range p99s {
			slices.Sort(each)
			fmt.Printf(" %.2f", float64(each[len(each)/2])/1e3)
		}
		fmt.Println()
	}
	row("no-brief", func(m uint16) bool { return m&0b1011_1110_0001 == 0 })
	row("none", func(m uint16) bool { return m == 0 })
}
