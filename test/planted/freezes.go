package main

func init() {
	faults = append(faults, []fault{
		{name: "a freeze returns before prepared writes have ended", edits: []edit{
			{"kv/replica.freeze", "r.mayStillCommit(asked)", "false"},
		}},
		{name: "a split leaves a freeze with the left half", edits: []edit{
			{"kv/replica.split", "right.addPart(toRight, f)", ""},
		}},
		{name: "a freeze is kept only in memory", edits: []edit{
			{"kv/replica.add", "w.set(keyOfFreeze(f), f)", ""},
		}},
	}...)
}
