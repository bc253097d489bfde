# Sound ranges kept the locks of an abandoned range's transactions for ever

**Found by** an independent model's test of the changes of members.

**How it showed.** Five nodes took transactions across ranges, and two lost their disks and were given up with `--abandon-ranges`. Up to half of the sound ranges then had keys that could be neither read nor written.
Scans and span deletes across those keys failed too, and the ranges' closed timestamps stood still.

**Cause.** Only a transaction's home range knows its outcome, and that range is dead.

**Why it was left at first.** None of these was built.

| Option | Why not |
|---|---|
| Abort such locks | The transaction may have been acknowledged, and a third range may show its part. That loses a confirmed write in silence. |
| Commit them | It may have failed its conditions, and the commit timestamp is unknown. |
| Ask the home's last replica | It settles few. A leader passes on each decision that it applies, and a follower does not know whether the last ones in its log were committed. |
| A command that lists the locks, and takes the operator's word for each | It is the right fix, and a new feature. History and rewinds would also have to show those transactions as cut. |

No rule can be right: an acknowledged transaction and a refused one can leave the sound ranges exactly alike.

The keys give an error, and never a wrong answer. Their ranges also collect no history from the lock's time on.
Since [the abandoned keys are recorded](abandoned-range-holds-other-work-up.md), status names these locks, and they hold up neither its check nor a freeze.

**Fix.** [A recovery](../last-resort-recovery.md) rebuilds the home, and so frees the locks. They stay until then.

**Test.** `TestRecoveryFreesTheLockOfAnAbandonedRange`.
