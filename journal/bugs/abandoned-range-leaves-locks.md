# Sound ranges keep the locks of an abandoned range's transactions (open)

**Found by** an independent model's test of the changes of members.

**How it showed.** Five nodes took transactions across ranges, and two lost their disks and were given up with `--abandon-ranges`. Up to half of the sound ranges then had keys that could be neither read nor written.
Scans and span deletes across those keys failed too, and the ranges' closed timestamps stood still. A freeze with keys in a dead range stayed unfinished, and `status --check` never passed again.

**Cause.** Only a transaction's home range knows its outcome, and that range is dead.

**Why it is open.** None of these was built.

| Option | Why not |
|---|---|
| Abort such locks | The transaction may have been acknowledged, and a third range may show its part. That loses a confirmed write in silence. |
| Commit them | It may have failed its conditions, and the commit timestamp is unknown. |
| Ask the home's last replica | It may lack the decision, so it settles only some. |
| A command that lists the locks, and takes the operator's word for each | It is the right fix, and a new feature. History and rewinds would also have to show those transactions as cut. |

The keys give an error, and never a wrong answer. The command's warning and the manual say so.

**Test.** `TestLockOfAnAbandonedRangeStaysForEver` is expected to fail.
