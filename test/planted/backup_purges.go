package main

func init() {
	const reaches, unit = "TestPurgeReachesEarlierBackups", "cluster/backup"
	faults = append(faults, []fault{
		{name: "backup purge: a condition's value stays", scenario: reaches, edits: []edit{
			{"cluster/backup.strip", "keys.BlankPremises(v.Premises, e.Doomed)", "keys.BlankPremises(v.Premises, nil)"},
		}},
		{name: "backup purge: a block's reach lacks its conditions", scenario: reaches, edits: []edit{
			{"cluster/backup.reachOf", "keys.EachQuoted(v.Premises,", "keys.EachQuoted(v.Premises[:0],"},
		}},
		{name: "backup purge: a rewind's expression stays", scenario: reaches, edits: []edit{
			{"cluster/backup.strip", "value != nil", "value != nil && false"},
		}},
		{name: "backup purge: the next key goes too", scenario: reaches, edits: []edit{
			{"cluster/backup.strip", "return drops(e.Doomed, v.Key)", "return drops(e.Doomed, v.Key) || len(dropped) > 0"},
		}},
		{name: "backup purge: a stalled write is not waited for", scenario: "TestPurgeWaitsForAFileThatIsStillBeingWritten", edits: []edit{
			{"cluster/backup.ConfirmWrites", "return due < id", "return false"},
		}},
		{name: "backup purge: a damaged file passes for purged", scenario: "TestPurgeNamesWhatItCannotReach", edits: []edit{
			{"cluster/backup.Purge", "cmp.Or(out.Damaged, req.Files[i].Name)", "cmp.Or(out.Damaged, req.Files[i].Name[:0])"},
		}},
		{name: "backup purge: a staged file goes though its copy is altered", unit: "TestAlteredWriteLosesNothing", unitIn: unit, edits: []edit{
			{"cluster/backup.replace", "_, err = p.verified(name, 0)", "err = nil"},
		}},
		{name: "backup purge: a reader takes a file that lacks keys", unit: "TestReaderThatHasMissedAnErasureGetsAllOrFails", unitIn: unit, edits: []edit{
			{"cluster/backup.eachBlock", "r.lacksMoreThan(r.from.erased)", "false"},
		}},
	}...)
}
