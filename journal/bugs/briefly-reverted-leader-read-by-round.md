# A briefly reverted leader confirmed its reads by a round

**Found by** the model of [reads by round](../reads-by-round.md), whose design accepted it, and then by a review of release 0.6.0, which did not. Release 0.5.0 did not have it.

**How it showed.** In a cluster of over three nodes, a busy leader is saved with its memory, commits a write, and is reverted by under 0.2 s. It then answers gets with the old value until a follower's next packet arrives. It is shown only in the simulator.

**Cause.** A round of the timekeepers confirmed the read in place of a follower's echo. The timekeepers know only clocks, so they could show a revert only if it had lost more time than lies between two rounds. A write takes less than that.

**Fix.** A round never stands for a quorum's echo. The rule, its count of gaps and its model are deleted.

| Option | Verdict |
|---|---|
| A shorter gap | Any gap that a busy node seldom meets is longer than a write. |
| The timekeepers remember each node's turn | Every prepare and handover would wait for a round, and relays would carry lists. It is a new protocol for a tenth of the CPU. |
| **Delete it** | Chosen. On [36 real machines](../slice-of-thirty-six.md) it had saved packets but no CPU, and its relays made a get slower. |

A new leader still writes nothing until the timekeepers have its clock, and an erasure that goes ahead without a node still makes a round. Leaders of 0.6.0 rely on both while an upgrade rolls.

**Cost.** Clusters of up to three nodes are unchanged. Larger ones go back to the echoes' rows of [that entry's tables](../reads-by-round.md#messages).

| At 4,167 calls a second a node | By round | By echo |
|---|---|---|
| Messages between nodes for a call, on 12 simulated nodes | 2.65 | 3.65 |
| The same on 300 | 1.12 | 2.46 |
| A get's p50 on 300, ms | 2.75 | 1.81 |
| CPU on 12 real nodes, µs an operation | 181, 156, 207 | 193, 197, 230 |

**What it broke.** `TestFleetWithLittleRoomRecovers` then failed on hot keys: after the zone had returned, calls took 8 s or more to be prompt, and may take 3. Behind a queue no voter is prompt, so each read pinged both and also made a round.
A voter that a round stands in for is no longer pinged. Two other rules failed that test: sparing only voters that are near, and asking for a round only if one voter is far behind the other.
**That scenario has less slack than it had.** It allows 55% of the packets that the calm fleet uses, and those fell from 15,000 a second to 12,500. Of seeds 1 to 6, all passed before. Seed 4 then took 7 s, until [rounds were spaced](rounds-kept-a-short-queue-up.md).

**Test.** `TestBrieflyRevertedLeaderAnswersNoRead` is the scenario that was expected to fail, and must now pass. A planted fault lets a round confirm a read again.
The three tests that required a round to confirm a read went with the rule. The other stories of its model stay, in `sim/busy_reads_test.go`.
One of the three also bounded the messages of busy nodes, which `TestBusyNodesShareTheirEchoesAndRounds` now does.
