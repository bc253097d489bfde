# A running repair lowered a counter that had just been declared

**Found by** an independent test of fixes, which suspected it from the code. A test in virtual time then showed it for a plain rewind, a filtered one, a fix and an undo.

**How it showed.** A repair was started, and `ebb settings --counters n/` returned while it was still being planned. The repair committed and set the counter back.

**Cause.** A job read the settings once, before it was recorded. A coordinator that took a job over could even go by its node's old copy.

**Fix.** The transaction that decides a job also depends on the settings, which are in the same range. It commits only if the job leaves every counter among its keys, or is an undo that has judged it.
Otherwise an undo judges the new counters and tries again. Any other job is refused, since its record and its plan name the keys that it leaves.

| Also considered | Why not |
|---|---|
| Each range refuses a fence over its counters | A fix's fence covers keys that it only reads, and an undo may raise a counter. The fence would need a list of exceptions, and a declaration would have to wait for fences. |
| The declaration cancels the running jobs | The recording of a job would still race it. |

**Cost.** None in round trips: the decision names the settings' timestamp as a condition, and reads them only if that fails.

**Test.** `TestRepairThatBeganBeforeADeclarationLowersNoCounter`.
