# A last-resort recovery ignored fixes

**Found by** reading the code, and then shown in the lab.

| How it showed | Cause | Fix |
|---|---|---|
| A survivor missed a revert, whose opposite add was in a sound range. The report advised repeating it, and the balance went from 0 to -5. | The guard against taking an add back twice knew only of cuts that jobs make. | A job that a recovery lists as missed counts as a cut. |
| That half of a transaction was not among the cut ones. | All of a fix's versions pass for transactions by themselves, and only their links say otherwise. | A listing across gaps has the links, and the search counts them. |
| The meta range lost a fix's record, and a later repair that cut took its adds back again. | The record that stood in for it said nothing of a fix. | The ranges remember that it was one, and the guard takes it for a revert of everything before it. |
| A fix that sixteen later jobs had pushed out of its range's memory was not found, and could be reported as cancelled. | The search of versions knew only rewinds' tags. | It knows fixes' too. |

**Tests.** `TestFixThatARecoveryHasCutIsListedAndTakesNoAddBackTwice`, `TestFixWhoseRecordIsLostTakesNoAddBackTwice` and `TestRecoveryFindsARewindThatItsRangeHasForgotten`.
