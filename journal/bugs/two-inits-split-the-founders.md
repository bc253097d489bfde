# Two runs of `ebb init` at once split the founders for good

**Found by** an independent model's test of the operator's tools.

**How it showed.** Each of three machines ran `ebb init` against its own node. About one start in seven left the nodes under two cluster ids, and every repeat failed with advice to repeat it.

**Cause.** The asked node numbers the founders with itself first, so each run had a plan of its own, and all bootstrapped every founder at once.

**Fix.** The founder with the lowest token is bootstrapped alone first. A node takes one plan only, so the other runs fail there, with a conflict, before they have changed anything.
Sorting the founders would make the plans equal only while the split keys are, and would stop node ids from following `--endpoints`.
Nodes that are split already, or by runs with different founders, are told that the folders must be emptied.

**Test.** `TestInitsAtOnceMakeOneCluster`.

**Cost.** One more round trip and sync in `ebb init`.
