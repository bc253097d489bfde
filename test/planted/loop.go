package main

func init() {
	faults = append(faults, []fault{
		{name: "loop: reading before the gathered batch commits", edits: []edit{
			{"kv/store.commit", "\ts.commitInOrder(s.env.Batch)\n", ""},
		}},
		{name: "loop: reading before the handed batch commits", edits: []edit{
			{"kv/store.commit", "\ts.commitInOrder(c.batch)\n\ts.commitInOrder(s.env.Batch)", "s.commitInOrder(s.env.Batch)"},
		}},
		{name: "loop: acknowledging while the log is left open", scenario: "TestAllLosePowerAsAWriteIsAcknowledgedOnTheBeat", edits: []edit{
			{"kv/store.release", "n < len(d.waiting)-d.unsealed &&", "n < len(d.waiting) &&"},
			{"kv/store.release", "d.waiting = slices.Delete(d.waiting, 0, n)", "$0\nd.unsealed = min(d.unsealed, len(d.waiting))"},
		}},
	}...)
}
