# A revert's rounds cost all of a busy key's chosen writes (open)

**Found by** reading, while [the rounds were made to go on from a digest](fix-of-busy-keys-never-committed.md).

**How it shows.** A digest leaves out good writes, and keeps every chosen one. So if a bad release saved a key 100,000 times, each round in which that key has changed judges all of those again, and the last does so while its writers wait. No answer is wrong.

**Cause.** Each chosen write is a transaction with a verdict of its own, which a later write can change. A round sends all those verdicts, and works the counts out from them.

Neither of these was built.

| Option | What stands in the way |
|---|---|
| Sift the chosen writes too, and judge them all only if the sifted ones show a changed verdict | A round needs a new answer, "only the value has changed", for keys that are decided alone and for components. Chosen and good writes that alternate leave nothing to sift. |
| Leave out the chosen writes that change no field that is named | Whether a key is shared would then depend on what a rewind has switched. The plan counts on that never changing. |

**Test.** `TestRoundOfARevertReadsEveryChosenWrite` is expected to fail.
