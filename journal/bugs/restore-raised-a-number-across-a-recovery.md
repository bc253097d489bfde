# After a recovery, a live restore raised a number too little

**Found by** an independent test of the counters. Release 0.6.0 has it too.

**How it showed.** A left number was 5 at the restore's moment and 9 in the backup. Its range was rebuilt from nothing. `ebb restore --raise-counters` raised it to 5, and 6 was issued again.

**Cause.** A range answers a search for fallen numbers across a recovery's gap, since a rewind wants whatever has survived. The restore took that answer for the whole history, [as it had a young cluster's](young-cluster-raised-counters-too-little.md).

**Fix.** The restore asks the ranges to refuse if they may have lost writes since its moment. If one does, it reads what has survived and the later backups, and any number that is below those refuses the restore. The preview says how high it has at least been.
Refusing every such search in the range would have made rewinds skip the history before the gap in all ranges.

**Cost.** After a recovery of any left keys, `--raise-counters` raises nothing for a moment before it, even in other ranges. The operator adds to each number. A leader of 0.6.0 ignores the question, so the fix holds once the range's nodes are upgraded.

**Test.** `TestRestoreRaisesNoNumberAcrossARecovery`.
