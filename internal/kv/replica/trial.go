package replica

// TrialEpoch is for the trial in store/early_gets.go. It races with the replica's stripe.
func (r *Replica) TrialEpoch() uint64 {
	if lead := r.lead; lead != nil {
		return lead.cacheEpoch
	}
	return 0
}
