package socket

// Each implements [sched.Loop].
func (p *Poller) Each(n int, part func(int)) {
	for i := range n {
		part(i)
	}
}
