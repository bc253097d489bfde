package route

// Self returns the node whose router this is, or 0 for a client's or for none.
func (r *Router) Self() uint32 {
	if r == nil {
		return 0
	}
	return r.cfg.Self
}
