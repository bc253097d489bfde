package main

func init() {
	const loss, node = "TestLossOfMajorities", "cluster/node"
	faults = append(faults, []fault{
		{name: "recovery: a gap starts too late", scenario: loss, edits: []edit{
			{"cluster/recovery.source", "After: survivor.Exact}", "After: survivor.Exact + 1_000_000}"},
		}},
		{name: "recovery: a read in a gap is answered", scenario: loss, edits: []edit{
			{"kv/replica.checkRead", "from < gap.Until &&", "from < 0 &&"},
		}},
		{name: "recovery: a cut transaction goes unlisted", scenario: loss, edits: []edit{
			{"../client.CutTransactions", "t.Kept < t.Total", "t.Kept+1 < t.Total"},
		}},
		{name: "recovery: a retry applies again though its first try may be in a gap", unit: "TestRetryAcrossAGapIsNotAppliedAgain", unitIn: node, edits: []edit{
			{"kv/replica.mayHaveLost", "t.Start < gap.Until", "t.Start < 0"},
		}},
		{name: "recovery: a forgotten id is given again", unit: "TestRecoveryGivesNoIDOfAJoinThatItLost", unitIn: node, edits: []edit{
			{"cluster/meta.Register", "forgotten.Highest()", "min(forgotten.Highest(), 0)"},
		}},
		{name: "recovery: a folder passes for its namesake", unit: "TestFolderFromALostRecoveryDoesNotPassForItsNamesake", unitIn: node, edits: []edit{
			{"cluster/node.ownToken", "return m.node.token", "return 0"},
		}},
		{name: "recovery: an unconfirmed write goes unreported", unit: "TestRecoveryReportsARefusedWriteThatOnlyTheSurvivorWasSent", unitIn: node, edits: []edit{
			{"kv/replica.earliestWrite", "stamp != 0 &&", "stamp < 0 &&"},
		}},
		{name: "recovery: a resend from before traces runs", unit: "TestResendIsRefusedIfItsGapBeginsBeforeTraces", unitIn: node, edits: []edit{
			{"cluster/meta.endUntraced", "w.settings.UntracedUntil = tx.at", "_ = tx.at"},
		}},
		{name: "outage: an age is refused by a node that only cannot tell", unit: "TestAgeIsAskedOfAnotherNodeIfTheFirstCannotTell", unitIn: node, edits: []edit{
			{"../client.sharedClocks", "o.worth = hearsMost", "o.worth = canTell"},
		}},
		{name: "outage: a form cancels a rewind that a listing showed running", unit: "TestFormCancelsNoRewindThatWasSinceShownRunning", unitIn: node, edits: []edit{
			{"cluster/node.withTickets", "!changes && req.Ticket == 0", "false"},
		}},
		{name: "recovery: a step needs no ticket", unit: "TestLateStepOfAnEarlierRecoveryDoesNothing", unitIn: node, edits: []edit{
			{"cluster/recovery.Step", "step.Ticket != s.ticket", "false"},
		}},
		{name: "recovery: a lost node is told the time", unit: "TestLostNodesNeverAnswerAgain", unitIn: node, edits: []edit{
			{"cluster/node.readClock", "FindNode(known.Nodes, ask.GetSender())", "FindNode(known.Nodes, 0)"},
		}},
		{name: "recovery: the meta range cancels a rewind that a range has committed", unit: "TestRecoveredMetaRangeTakesNothingBack", unitIn: node, edits: []edit{
			{"cluster/rewind.Rebuild", "seen.At != 0", "seen.At < 0"},
		}},
		{name: "recovery: an increment builds on a backup with lost writes", unit: "TestRecoveryFromASurvivorThatLags", unitIn: node, edits: []edit{
			{"cluster/backup.beginIncrement", "base.At >= recovered.At", "recovered != nil"},
		}},
		{name: "recovery: a large transaction is renewed past the gap", unit: "TestLargeTransactionIsNotCutAfterARecovery", unitIn: node, edits: []edit{
			{"cluster/recovery.Step", "s.Transactions.StopRenewals()", ""},
		}},
		{name: "recovery: three lost nodes start by themselves", unit: "TestLostNodesNeverAnswerAgain", unitIn: node, edits: []edit{
			{"cluster/node.awaitedForStart", "walls.Asked <= fewNodes", "true"},
		}},
		{name: "recovery: a lost majority starts by itself", unit: "TestLostNodesNeverAnswerHoweverManyReturn", unitIn: node, edits: []edit{
			{"cluster/node.awaitedForStart", "len(awaited) == 0", "2*len(awaited) < len(nodes)"},
		}},
	}...)
}
