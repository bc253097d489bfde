# An add was taken back twice

**Found by** reading the [guard of a fix's reversed adds](cut-rewind-after-a-revert.md), and then on real processes, before any release.

**How it showed.** A bad transaction puts a document, and adds 5 to a balance of 100. A fix reverts it, and is undone. A rewind that leaves the document takes the add back. Undoing the undo then brought the
fix back, and the balance was 95. That was one of a kind. These did the same:

- The two repairs swapped.
- A fix, a plain rewind of the document alone, and then the fix again.
- Two fixes that each leave the document that the other puts.
- A put of the balance that is rewound before the fix, and brought back after it. It wipes the add out, and the opposite add is then taken from the new amount.

**Cause.** A fix reverses an add by adding the opposite, and only its put to another key ties that to the original. The guard asked only whether a rewind that starts is blind to that put.
It did not ask whether an earlier job had broken the tie, nor what an undo brings back, and it never judged a fix.

| Option | Verdict |
|---|---|
| Run the old guard for an undo too | It closes one path of five. |
| Have a fix switch the bad add off, as a rewind does | An add cannot be off twice, so every guard would go. It needs a marker, which [drafts](../drafts.md) bring. It is the right end. |
| Store in the opposite add which adds it reverses, and link them in the plan | Exact. But the planner is quick because adds build on nothing: it folds them, and counts them by checksums. Not built. |
| Refuse whatever would break the tie | The simplest rule, but after a fix of all invoices nobody could rewind one of them. |
| **Once any job may have cut those transactions, refuse each that could take the adds back or bring the fix back** | Chosen. It is `rewind/reversal.go`, and goes by the jobs' records alone. |

A plain rewind is never refused, since it gives each key a state that it has had. Nor is the undo of the latest job, for the same reason, unless it would keep some transaction.

Three things cannot be told from records, so the fix sees to them in the data:

- A plain rewind may cut an earlier fix while this one runs. So a key is left if another fix's write to it has been switched since the snapshot.
- An add beneath a put that is off is left to a rewind.
- Adds that cancel out are reversed by an add of 0. Otherwise the record would say that the fix had reversed none.

**What it costs.** Every filtered rewind and undo lists the recent jobs in each round, beside its reading. The rule knows tags, times and spans, and not transactions, so it refuses some repairs that would be right.
After a fix with adds and a plain rewind of one invoice to before it, that tag cannot be repaired again until one of the two is undone.

**What the search found in my first rule.** All three needed six steps or more, and I had reasoned that each was covered.

| Sequence | Mistake |
|---|---|
| A rewind that leaves the documents, its undo, a fix, its undo, and then both brought back | A cut from before the fix was held to be harmless, and bringing it back restored that verdict. |
| The undo of a plain rewind to a time after the fix | It looked for fixes only since that time. But a plain rewind also reverses the rewinds since, whose writes may be of any age. |
| A whole rewind of a transaction that is cut already, undone and brought back (reasoned from the first) | It switches only a part, though nothing in its record says so. So each job after a cut counts as one. |

**Tests.** `TestNoShortSequenceOfRepairsCountsAnAddTwice` tries every sequence of the main repairs on a simulated node, to five steps, or as many as `-sequence-steps` says.
`TestNoLongSequenceOfRepairsCountsAnAddTwice` draws long ones from all kinds, with edits and with steps that race. Both require that nothing is refused before a cut, and that the last job can be undone.
The others are `TestFixSeesARewindThatCutsAnEarlierFixAfterItHasBegun` and those of `cmd/ebb/fix_redo_test.go`.
