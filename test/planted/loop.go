package main

func init() {
	faults = append(faults, []fault{
		{name: "loop: reading before the gathered batch commits", edits: []edit{
			{"kv/store.commit", "\tl.commitInOrder(l.env.Batch)\n", ""},
		}},
		{name: "loop: reading before the handed batch commits", edits: []edit{
			{"kv/store.commit", "\tl.commitInOrder(c.batch)\n\tl.commitInOrder(l.env.Batch)", "l.commitInOrder(l.env.Batch)"},
		}},
		{name: "loop: acknowledging while the log is left open", scenario: "TestAllLosePowerAsAWriteIsAcknowledgedOnTheBeat", edits: []edit{
			{"kv/store.releaseSynced", "n < len(d.waiting)-d.unsealed &&", "n < len(d.waiting) &&"},
			{"kv/store.releaseSynced", "d.waiting = slices.Delete(d.waiting, 0, n)", "$0\nd.unsealed = min(d.unsealed, len(d.waiting))"},
		}},
	}...)
}
