package main

func init() {
	const storm, busy, later = "TestLiveRestoresInAStorm", "TestLiveRestoreIsNotStarved", "TestLiveRestoreKeepsWhatCameAfterTheDamage"
	faults = append(faults, []fault{
		{name: "live restore: it watches only the keys that differ", scenario: storm, edits: []edit{
			{"cluster/fix.noteConcerned", " || w.Backup != nil", ""},
		}},
		{name: "live restore: it overwrites what came after the damage", scenario: busy, edits: []edit{
			{"cluster/fix.compare", "d.held = later.of(d.key, d.now, until)", "_ = later"},
		}},
		{name: "live restore: it asks only the ranges what came after the damage", scenario: later, edits: []edit{
			{"cluster/fix.newSource", "r.Until < s.To", "false"},
		}},
		{name: "live restore: a span delete in the backups is no change", scenario: later, edits: []edit{
			{"cluster/backup.readLater", "p.end, p.deleted", "p.end, nil"},
		}},
		{name: "live restore: a write that was taken back keeps its key", scenario: storm, edits: []edit{
			{"cluster/fix.standing", "i >= 0 && !w.Shared", "i >= 0 && false"},
		}},
		{name: "live restore: an idle range has no keys", scenario: storm, edits: []edit{
			{"kv/replica.hasNothingFor", " && !c.Values", ""},
		}},
		{name: "live restore: the oldest version of a key counts", scenario: storm, edits: []edit{
			{"cluster/backup.merge", "cmp.Compare(b.at, a.at)", "cmp.Compare(a.at, b.at)"},
		}},
		{name: "live restore: a page does not say where it ended", scenario: storm, edits: []edit{
			{"cluster/backup.rowsOf", "Resume: p.end, ", ""},
		}},
	}...)
}
