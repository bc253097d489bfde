package mvcc

const (
	// stepBytes of a table take a flush or a compaction about a quarter of a millisecond.
	stepBytes = 128 << 10
	// A table's writer yields only while it has written leadFactor times what was committed meanwhile,
	// since flushes and compactions must between them write each byte several times.
	leadFactor = 4
	// hurryAt is the pressure from which no writer yields.
	hurryAt = 0.75
)

// pace makes the flush or compaction that writes one table give way to requests, for as long as it
// can afford to. Pebble has no hook for this, but holds none of its locks while it writes a table.
type pace struct {
	upkeep *upkeep
	// committed is what the engine had taken when the table was begun.
	committed uint64
	written   uint64
}

func (u *upkeep) newPace() pace { return pace{upkeep: u, committed: u.written.Load()} }

func (p *pace) wrote(bytes int) {
	u, step := p.upkeep, p.written/stepBytes
	p.written += uint64(bytes)
	if p.written/stepBytes != step && p.written >= leadFactor*(u.written.Load()-p.committed) && u.pressure() < hurryAt {
		u.options.Yield()
	}
}
