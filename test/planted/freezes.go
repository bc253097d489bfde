package main

func init() {
	faults = append(faults, []fault{
		{name: "a freeze returns before prepared writes have ended", edits: []edit{
			{"kv/replica.freeze", "r.mayStillCommit(asked)", "false"},
		}},
		{name: "a split leaves a freeze with the left half", edits: []edit{
			{"kv/replica.divideFreezes", "len(part.Spans) > 0 {", "len(part.Spans) > 0 && half == halves[0] {"},
		}},
		{name: "a freeze is kept only in memory", edits: []edit{
			{"kv/replica.addFreeze", "b.SetRecord(s.desc.Id, keyOfFreeze(f), encode(f))", ""},
		}},
	}...)
}
