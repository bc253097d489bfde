# Two runs of `ebb init` at once split the founders for good

**Found by** an independent model's test of the operator's tools.

**How it showed.** Each of three machines ran `ebb init` against its own node. About one start in seven left the nodes under two cluster ids, and every repeat failed with advice to repeat it.

**Cause.** The asked node numbers the founders with itself first, so each run had a plan of its own, and all bootstrapped every founder at once.

**Fix.** The founder with the lowest token is bootstrapped alone first. A node takes one plan only, so the other runs fail there, with a conflict, before they have changed anything.
Sorting the founders would make the plans equal only while the split keys are, and would stop node ids from following `--endpoints`.
Nodes that are split already are told that the folders must be emptied.

**That was not enough** for runs with different founders, whose lowest tokens differ. Each took some of the shared nodes, and neither could be finished.
A run now reserves every founder before any enters, and its own node enters first (`node/reserve.go`). A reserved node that is asked by another run asks the first run's node whether it still means to go on.
A timer would either free the founders of a slow run, or hold up the repeat of a failed one. Reservations were first kept in memory. A founder that restarted during an interrupted `init` was then taken by another, and the first could never finish. They are now in a file, so a founder whose leader is gone for good must be emptied.
Founders that include a node of the second release have only the lowest token as their lock.

**Tests.** `TestInitsAtOnceMakeOneCluster`, `TestInitsWithDifferentFoundersSplitNothing`, `TestFoundersOfAnInterruptedInitAreKeptForIt` and `TestReservedFounderOutlastsARestart`.
`TestInterruptedInitIsFinishedAtAnotherNode` now loses the message that makes a founder enter, and not its reservation, without which nothing is begun.

**Cost.** Up to 17 more round trips one after another in `ebb init`, and one more call to each founder.
