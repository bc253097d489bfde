package sim

import (
	"time"

	"golang.org/x/sys/unix"
)

// hosts withhold CPU from a fleet's machines, in shares like those of journal/where-the-time-goes.md.
type hosts struct {
	*fleet
	withholding, stopped bool
	// spared loses nothing.
	spared *machine
}

func (h *hosts) start() {
	for i, m := range h.machines {
		h.driver.Go(func() { h.withhold(m, i%75 == 37) })
	}
}

// withhold takes a machine's CPU away in slices. The share changes every few seconds, but a starved machine loses over half for good.
func (h *hosts) withhold(m *machine, starved bool) {
	rng := h.world.Rand
	for share, until := 0.0, time.Duration(0); !h.stopped; {
		if !h.withholding || m == h.spared {
			m.withheld = 0
			h.driver.Sleep(h.world.Between(100*time.Millisecond, 300*time.Millisecond))
			continue
		}
		if h.world.Now() >= until {
			share, until = h.drawShare(starved), h.world.Now()+h.world.Between(time.Second, 7*time.Second)
		}
		meanSeconds := 0.004 + 0.16*share*share
		slice := time.Duration(min(rng.ExpFloat64()*meanSeconds, 0.35) * 1e9)
		m.withheld = time.Duration(share * 1e9)
		m.incarnation.process.Occupy(slice)
		h.driver.Sleep(slice + time.Duration(rng.ExpFloat64()*meanSeconds*(1-share)/share*1e9))
	}
}

func (h *hosts) drawShare(starved bool) float64 {
	switch x, y := h.world.Rand.Float64(), h.world.Rand.Float64(); {
	case starved || x < 0.01:
		return 0.5 + 0.25*y
	case x < 0.07:
		return 0.3 + 0.2*y
	case x < 0.27:
		return 0.1 + 0.2*y
	default:
		return 0.02 + 0.05*y
	}
}

// threadCPU is the meter of a world whose goroutine is locked to its thread.
func threadCPU() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // it fails only for a clock that does not exist
	return time.Duration(t.Nano())
}
