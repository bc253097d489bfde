package main

func init() {
	const storms = "TestChecksInStorms"
	faults = append(faults, []fault{
		{name: "check: whoever writes a broken row is blamed", scenario: "TestCheckThatTheDataBreaksAlreadyFreezesOnlyIfToldTo", edits: []edit{
			{"storage/query.judgeChange", "case c.before.broken:", "case false:"},
		}},
		{name: "check: every unbalanced transaction is blamed", scenario: "TestCheckOfSumsKnowsThemAfterATakeover", edits: []edit{
			{"cluster/check.move", "worsens(before, after)", "true"},
		}},
		{name: "check: a new run takes the sums for zero", scenario: "TestCheckOfSumsKnowsThemAfterATakeover", edits: []edit{
			{"cluster/check.begin", "r.saved.Progress.Balanced", "true"},
		}},
		{name: "check: an erasure makes a transaction look unbalanced", scenario: "TestCheckBlamesNobodyForWhatAnErasureHides", edits: []edit{
			{"cluster/check.withoutErased", "!cut[b.Commit()]", "true"},
		}},
		{name: "check: the sums outlast an erasure", scenario: "TestCheckBlamesNobodyForWhatAnErasureHides", edits: []edit{
			{"cluster/check.forgetIfErased", "r.forgetSums()", ""},
		}},
		{name: "check: a run that has been overtaken still saves", unit: storms, unitIn: "harness/sim", edits: []edit{
			{"cluster/check.update", "return errOvertaken", ""},
		}},
		{name: "check: two transactions' amounts may cancel each other", unit: storms, unitIn: "harness/sim", edits: []edit{
			{"storage/query.addStep", "group, uint64(ch.At), ch.Client, ch.Sequence", "group"},
		}},
		{name: "check: a freeze that is recorded is taken to hold", unit: storms, unitIn: "harness/sim", edits: []edit{
			{"cluster/freeze.Finish", "f.At == 0", "false"},
		}},
	}...)
}
