# A copy from when a range had one voter served alone

**Found by** independent models' tests of suspected bugs and of the operator's tools.

**How it showed.** A folder from a cluster of one, or from one that was still growing, was restored. Started first after a full stop, or behind a partition, it gave stale reads and acknowledged writes that were then lost.

**Cause.** A sole voter did without any node that stayed silent for a second, so that a node which died while joining would not stop it. And it never looked at `--join`.

**Fix.** It waits for every node that it knows of, and until every address in `--join` is a known node's or has answered as no member. `ebb nodes trust` ends the wait.
`TestOnlyVoterRestartsBesideADeadNode` demanded the old rule, so it now has the operator give that word.

**What cannot be fixed.** A copy that names no other node, started with no `--join` and out of the others' reach, is byte for byte a cluster of one that has restarted. Either both serve or neither does.
Making every cluster of one wait for an operator at each start, or declare itself so with a flag, would stop every such cluster at its upgrade. Asking only at a new address would stop every copied folder, and miss the partition.
`TestCopyFromOneNodeServesAlone` shows it. Such a copy is at least [rebuilt](sole-voter-stays-different.md).

**Tests.** `TestCopyFromOneNodeStartsFirst` and `TestSoleVoterWaitsForEveryNodeThatItKnowsOf`.

**Cost.** A cluster of one that restarts beside a joiner that died, or with a dead address in `--join`, waits for an operator.
