# A node with an old disk let a counter be lowered

**Found by** an independent check of clients' records, on nine processes.

**How it showed.** The meta range was down, while writes went on. One node's folder was put back from before `ebb settings --counters`. It caught up and came to lead a counter's range, and a plain put took the counter from 1000 to 1.

**Cause.** A leader went by its node's saved copy of the settings. The declaration was in no range's log, so it was less safe than the data that it guards.

**Fix.** [Ranges log the rules](../rules-of-counters-in-the-ranges.md), and a leader goes by the later of those and its node's.
The first design forgot that a group's home judges other ranges' keys. A test with a home whose node had heard nothing drew one number twice, so a prepare now says which of its keys are counters.

**Cost.** A new record, command and request, behind cluster version 7. Until that version, the old rule and its gap remain.

**Tests.** `TestNodeWithAnOldDiskKeepsACounterFromFalling` and `TestNodeThatHasNotHeardADeclarationLetsNoNumberBeDrawnTwice`.
