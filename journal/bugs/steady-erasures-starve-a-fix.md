# Steady erasures keep a fix from committing (open)

**Found by** an independent test of fixes.

**How it shows.** A fix of 600,000 rows took 5 s alone. With two customers among them erased each second, it had not committed after 96 s. It commits once the erasures pause for as long as it takes, and no answer is wrong.

**Cause.** An erasure among the watched keys voids the whole plan, in `Staging.follow`. The coordinator can no longer read those keys, so it may have missed their last writes. Nor does it know which of them it has staged.

None of these has been built.

| Option | Why it is not enough |
|---|---|
| Ignore the erasure, since nobody can read those keys | The staged versions would still commit. A repair counts on an erased key having no write from more than a minute after it was hidden. The record would count rows that were not fixed. |
| Have erasures wait for the fix | Nothing may hold up an erasure. |
| Have each range drop what is staged for the keys as it logs the erasure | This suits a computed fix or a restore, where each key stands alone. It needs a gate, and the range must report what it took out of the counts. A revert or a draft must also solve again each transaction that had such a key. |

The last is the one to try.

**Test.** `TestSteadyErasuresKeepAFixFromCommitting` is expected to fail.
