# Advice that is safe to follow

**The problem.** Independent testers followed Ebb's printed commands to the letter. One took back twenty payments, one reopened another tenant's invoice, one restored two thirds of a deletion, and one did not run. Each came with a fixed sentence, such as "loses no later write", that nothing had checked.

## The rules

1. **An offer chooses the damage that is known, and nothing wider.** A check knows transactions, so its repair names those and not their tag. A search of backups knows transactions too, and widens their keys only where it has counted no other write.
2. **A claim about loss comes from a count, or is not made.** The offer to discard and the printed restore have one. The other offers say only what they do, and their own previews say the rest.
3. **A list that may be cut is never the basis of a repair.** A search for advice either answers whole or refuses.
4. **A command runs as it stands.** The exceptions are an expression, which only a person can supply, and over 500 spans that came from no file. The line then says so.
5. **A break is taken back only while it is still the damage.** [What happened to its row or group since](bugs/check-advice-ignored-later-writes.md) decides that.

Previewing every offer before printing it would allow a claim for each. It was not built: a fix's preview takes as long as reading all its rows, and most offers are never taken.

## The test

`TestAdviceOnRandomIncidentsRunsAndLosesOnlyWhatItSays` plays incidents with a model of the good writes. It runs every command that Ebb prints, and every one that those print. Each must succeed, and the data as each preview would leave it must have every good write, unless the offer said what it loses. It also fails if one of ten kinds of advice never came up. `TestRestoresOfRandomDeletionsLoseOnlyWhatTheySay` does the same for backups, where a restore that warns must really lose a write.

Its first two runs found two bugs that no person had: [a listing](bugs/doubts-of-a-fixs-undo-were-refused.md) and [an offer](bugs/offer-to-discard-was-refused.md) that were refused.

It does not reach the advice about pins, counters, outboxes, old history or lost ranges, nor the console's links. Those have tests of single cases.
