# Steady erasures kept a fix from committing

**Found by** an independent test of fixes.

**How it showed.** A fix of 600,000 rows took 5 s alone. With two customers among them erased each second, it had not committed after 96 s. No answer was wrong.

**Cause.** An erasure among the watched keys voided the whole plan. The coordinator could no longer read those keys, so it may have missed their last writes. Nor did it know which of them it had staged, or what it had counted them as.

| Option | Verdict |
|---|---|
| Ignore the erasure, since nobody can read those keys | The staged versions would still commit. A repair counts on an erased key having no write from more than a minute after it was hidden. The record would count rows that were not fixed. |
| Have erasures wait for the fix | Nothing may hold up an erasure. |
| Have each range drop what is staged for the keys as it logs the erasure, and report it | This was the one to try. But what is staged is not what is counted: a round that failed has staged and not counted, and one version may stand for many transactions. It also changes how a logged command applies. |
| Keep an account for each page, and read the page again | An erasure costs 10,000 keys, and it still needs a piece that retracts a span, and a search of every component. |
| Take what each reading happens to see | An erasure can fall between the two readings of one key, or between two keys of a transaction. Each such race needs its own rule. |
| **Read through erasures, and withdraw their keys in a step of its own** | Chosen. A rewind's plan already reads erased keys, and no purge begins while a job runs. |

**Fix.** A running fix reads and counts erased keys as before, so no reading races with an erasure. A node that finds a key erased stages a retraction in place of its value. Once the key has been followed up to the round's timestamp, the plan withdraws it (`cluster/fix/withdraw.go`):

- A key that is decided alone is retracted, and taken out of the counts.
- A component that has it is solved again. A transaction that must go whole then stays, as `outside`. If fields are named, its other keys are still fixed.
- A draft's transactions that name it stay. That needs no reading.

A live restore reads the backup's rows of those keys too, on the node that compares them, since its counts depend on them. No request is answered with those.

**What it costs.** Four fields and a gate of version 7. Below that, an erasure still voids any plan but a draft's. A transaction that was counted as kept before its key was erased stays in that count.

**Tests.** `TestFixCommitsBesideSteadyErasures` was the known bug's. `TestErasureTakesOnlyItsOwnPartOfAFix` has seven shapes, each erased before its reading and after its staging, and watches the pieces for the key's value. `TestErasureTakesOnlyItsOwnPartOfALiveRestore` checks a restore's counts.
