# A rewind counted as undone while its switches were in force

**Found by** an independent test of [the rulings](undo-reversed-a-rewind-that-found-the-keys-right.md), with no fault. No release had the first case. Release 0.6.0 has the second.

**How it showed.** Rewind 1 takes back a payment, and rewind 2 its invoice too. In both cases `ebb undo 1` then brought the payment back without its invoice.

- Rewind 2 was run twice, and its first run was undone first. That undo put back nothing, since the second run stood. Then the second run was undone.
- Rewind 2 was undone, and a plain rewind went back to before that undo.

**Cause.** A job counted as undone by the number of undos in its line, whatever those had done, and whatever had become of them. The model had the same rule, and its check passed over any rewind that had an undo.

**Fix.** `repair/rulers.go` decides which jobs are in force. An undo does not end its job's ruling if it kept all that it found, or if another job held any of it. The account now records the latter.
Repeating the undo, once that job is out of the way, ends the ruling. A plain rewind to a time when a job was in force revives its ruling, in the keys where it has a switch.

| Option | Verdict |
|---|---|
| Any undo that keeps something leaves the ruling | Under traffic nearly every undo keeps something, so no earlier rewind could be undone again. |
| A ruling holds in each key where one of its switches is still in force | Those writes may be older than the chain that the earlier undo reads, and a job that switched nothing has none. |
| Infer from the records that another job was in the way | Another tenant's rewind by tag over all keys would count. |

**What remains.** An undo that later writes held back only in part does end the ruling, and lists what it kept. An earlier rewind's undo then brings back each transaction that builds on none of those, and an add builds on nothing.

**Cost.** One more field in an undo's account, from cluster version 7. If later writes keep every transaction of an undo, its job's ruling stays until those writes are rewound and the undo is repeated.

**Tests.** `TestAnUndoThatALaterRewindHeldBackLiftsNoRuling`, `TestAnUndoThatPutBackNothingLiftsNoRuling` and `TestAPlainRewindPastAnUndoRevivesTheRulingInItsKeys`.
`TestAnUndoThatOnlySomeWritesHeldBackLiftsItsRuling` guards the other side. The model has the rule in `rivals.go`, and `checkUndo` no longer takes an undo that only kept things for one.
