package record

// Rewind is a rewind of the damaged spans.
type Rewind struct {
	To, At int64
	Only   Tag // Untagged: no filter
	Tag    Tag // of the versions it makes
}

// plan is what a rewind means for one key, given the key's entries below the rewind's timestamp.
type plan struct {
	newest    Version
	discarded []entry // empty if the key does not change
	restored  Version
	conflict  bool
}

// plan is the eager meaning of a rewind, written without reference to how Ebb stores one.
func (w Rewind) plan(h history) plan {
	entries := h.upTo(w.At - 1)
	keep := len(entries)
	for keep > 0 && entries[keep-1].At > w.To && (w.Only == Untagged || entries[keep-1].Tag == w.Only) {
		keep--
	}
	p := plan{discarded: entries[keep:]}
	p.newest, _ = h.last(entries)
	p.restored, _ = h.last(entries[:keep])
	if keep == len(entries) && w.Only != Untagged {
		for i := len(h.upTo(w.To)); i < keep && !p.conflict; i++ {
			p.conflict = entries[i].Tag == w.Only
			p.restored, _ = h.last(entries[:i])
		}
	}
	return p
}

// listed returns those of a plan's discarded entries that a rewind reports. Without a filter they are only the writes in force.
// The drill's rewinds of a key take back and put back in turn, so after an odd number of them those are the writes since the last.
func (w Rewind) listed(p plan) (entries []entry) {
	if w.Only != Untagged {
		return p.discarded
	}
	rewinds, beneath := 0, 0
	for _, e := range p.discarded {
		if e.Tag == Untagged || e.Tag == BadDeploy {
			entries = append(entries, e)
		} else {
			rewinds, beneath = rewinds+1, len(entries)
		}
	}
	return entries[rewinds%2*beneath:]
}

// Hold puts off judging reads of the damaged spans. Call it before a rewind is requested: reads
// may show the rewind before its timestamp is known.
func (r *Record) Hold() { r.held.Store(true) }

// Apply enters a committed rewind, and judges the reads put off since Hold. Every write that may be
// below the rewind must have ended, and every Doubt must be settled.
func (r *Record) Apply(w Rewind) {
	r.eachUnordered(r.data.Damaged, func(h history) {
		if p := w.plan(h); len(p.discarded) > 0 {
			r.insert(h, Version{w.At, p.restored.Write, w.Tag})
		}
	})
	r.Release()
}

// Release judges the reads put off since Hold. It is for a rewind that has ended without committing.
func (r *Record) Release() {
	r.held.Store(false)
	for i := range r.shards {
		s := &r.shards[i]
		s.Lock()
		reads := s.deferred
		s.deferred = nil
		s.Unlock()
		for _, read := range reads {
			r.Read(read.key, 0, read.at, read.got)
		}
	}
}

// Effect totals what a rewind does. The effects on workers' keys add up.
type Effect struct {
	Changed       int64 `json:"keys_changed"`
	Conflicts     int64 `json:"conflicts"`
	BadDiscarded  int64 `json:"bad_writes_discarded"`
	GoodDiscarded int64 `json:"good_writes_discarded"`
}

// Add adds the effect on another worker's keys.
func (e *Effect) Add(other Effect) {
	e.Changed += other.Changed
	e.Conflicts += other.Conflicts
	e.BadDiscarded += other.BadDiscarded
	e.GoodDiscarded += other.GoodDiscarded
}

// Effect returns what a rewind does, or would do, to this worker's keys.
func (r *Record) Effect(w Rewind) Effect {
	var effect Effect
	r.eachUnordered(r.data.Damaged, func(h history) {
		p := w.plan(h)
		if p.conflict {
			effect.Conflicts++
		} else if len(p.discarded) > 0 {
			effect.Changed++
		}
		for _, e := range w.listed(p) {
			switch e.Tag {
			case Untagged:
				effect.GoodDiscarded++
			case BadDeploy, EarlyDeploy:
				effect.BadDiscarded++
			}
		}
	})
	return effect
}

// Differing counts this worker's keys in the damaged spans whose value differs between two times.
func (r *Record) Differing(from, to int64) (n int64) {
	r.eachUnordered(r.data.Damaged, func(h history) {
		before, _ := h.last(h.upTo(from))
		if after, _ := h.last(h.upTo(to)); before.Write != after.Write {
			n++
		}
	})
	return n
}
