# A revert with memory can go unnoticed (the rest is assumed)

**Found by** independent models' readings of [reverts](../reverts.md) and of the kernel's driver.

**How it shows.** A and C acknowledge a write, A dies, and C goes back to a snapshot from before. If C and B then elect a leader, the write is lost. The simulator cannot run one process twice.
But C is then in just the state of a machine that was paused with its clocks at the snapshot, so the tests pause it, and ask whether the range serves.

| Case | Now |
|---|---|
| B restarts cleanly meanwhile, and so knows nothing of C's clock | Closed. B's record of its stop has its holders' monotonic clocks and its own wall clock. If they have come over 2 s apart, it gives up its tokens. `TestRestartedNodeSeesThatItsHolderHasLostTime` |
| C is stopped cleanly before any packet has reached it | Closed by the same comparison, unless its wall clock is put right between the stop and the start. `TestRestartedNodeSeesThatItHadLostTime` |
| The generation id's device is named by a device tree | Closed. The pattern matched only ACPI's names. `TestGenerationDeviceIsFoundUnderAnyName` checks a copy of the layout, and no such machine was tried. |
| B crashes meanwhile | It already waited for A. |
| B loses as much time as C, the hypervisor corrects C's monotonic clock, or under 0.7 s is lost; and the generation id stays | Narrowed by [the timekeepers' clocks](../epochs.md#reverts), in clusters of over three nodes. `TestRevertBesideAPausedMachineIsNoticedByTheKeepersClocks`. The rest takes faults on two of a range's three nodes, and is listed with the assumptions. `TestRevertBesideAPausedMachineGoesUnnoticed` is expected to fail. |

**Why the rest cannot be closed.** In those cases B and C have the same memory, disks and clocks as in a run in which A simply died, and nothing was written. There they must elect a leader, or no range survives one node's death.
Only A knows better. Writing to all three before acknowledging would tell B, but then one slow node stops every write, or is left out, which is this case again.
Wall clocks that jump would be a sign once a time service has put them right, but the election is over in a second, and an ordinary step would make every node rejoin at once.

**Tried, among three nodes.** A may be alive, and C may still answer before A's next packet reaches it. So every answer was made to wait for the third node's echo, until that node had been silent for 600 ms.
Four fault scenarios failed. Beside one slow node, writes took 103 to 187 ms in place of 18. A follower's death held reads up for 500 ms, and one cut link stopped a range for over 10 s.
It also did nothing for the case above, in which A is dead. To close that, the wait would have to be endless, and no range would survive one crash.

**Cost.** A node whose wall clock is stepped by over 2 s, and 6% of the time that it is stopped, restarts as after a crash. Beside a dead node it then needs trust.
