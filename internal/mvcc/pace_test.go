package mvcc

import (
	"math"
	"testing"
)

func TestTableWritersYieldUnlessBehind(t *testing.T) {
	const steps, blocks = 10, 8
	for _, c := range []struct {
		name      string
		committed uint64 // during each step
		pressure  float64
		want      int
	}{
		{"idle", 0, 0, steps},
		{"well ahead of the commits", stepBytes / leadFactor, 0.5, steps},
		{"not far enough ahead", stepBytes / 2, 0, 0},
		{"near the limit", 0, hurryAt, 0},
	} {
		yields := 0
		u := newUpkeep(Options{Yield: func() { yields++ }})
		u.written.Store(1 << 30)
		u.pressureBits.Store(math.Float64bits(c.pressure))
		p := u.newPace()
		for range steps * blocks {
			u.written.Add(c.committed / blocks)
			p.wrote(stepBytes / blocks)
		}
		if yields != c.want {
			t.Errorf("%s: %d yields, want %d", c.name, yields, c.want)
		}
	}
}
