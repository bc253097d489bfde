package consensus

// A last-resort recovery must judge the entries past a survivor's commit index, even after a restart. It goes by the log's hard state.

// TailIsShared reports whether another member has sent this one its last entry, as the leader of the latest term that it knows.
// That leader may have acknowledged the entries. Any others may be on this node alone, and a later leader may have refused their retries.
func (g *Group) TailIsShared() bool {
	state := g.log.HardState()
	return state.Vote != g.id && lastOf(g.log).term == state.Term
}

// saveOwnCommit keeps a leader that is killed from disowning more than a tick's worth of what it has acknowledged.
func (g *Group) saveOwnCommit() {
	if g.raw.Vote == g.id && g.log.CommitUnsaved() {
		g.log.SaveCommit()
	}
}

// concede gives a beaten candidate's vote to the winner, so that it does not pass for the term's leader. Nobody else could have counted that vote.
func (g *Group) concede() {
	if g.raw.Vote == g.id && g.lead != 0 && g.lead != g.id {
		g.raw.Vote = g.lead
		g.raw.save(nil)
	}
}
