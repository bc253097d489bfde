# An older node skipped the check of format 1's writes

**Found by** an independent model's reading of the code, during a test of upgrades. It was not shown on real processes.

**How it would show.** While builds are mixed, a repair of the first release's writes goes ahead where it should be refused.

**Cause.** The planner's questions about format 1 are a new field of a query. A node of the second release passes over the field, answers another query, and so seems to have found nothing.

**Fix.** Until cluster version 3, such a repair is refused unless it cuts transactions. One that a node of the second release plans is unchecked, as it was in that release.

**Test.** `TestRepairOfFormat1IsRefusedWhileANodeMayNotCheckIt`.

**Cost.** During a rolling upgrade, a repair of the first release's writes needs `--dependents cut`, or must wait.
