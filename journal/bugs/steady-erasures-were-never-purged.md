# Steady erasures were never purged

**Symptom.** [The independent check](../independent-check.md) erased a customer every seven seconds, with a retention of 25 s. After five minutes none of the 44 erasures was listed as purged, so no backup was purged either.
It needs only that erasures leave the window faster than a node scrubs its files. A scrub reads all of a node's data, so on a large cluster a few erasures a day could do that. No answer was wrong, and release 0.5.0 has it too.

**Cause.** The nodes were asked only about the latest erasure that was due. While they scrubbed, another came due. So each scrub ended just to begin the next, and no answer was ever yes.

My first guess was narrower. The purge said that it waited for the meta range's old records, and that step looks for the drafts from before the latest erasure, and not the one that the scrub began with. With that mended, the test waited for the Raft log instead.

| Option | Verdict |
|---|---|
| No erasure comes due until those before it are purged | Built, and reverted. Each purge can wait a minute for the meta range's history. In turn those minutes add up, and the black-box test's limit of two was missed. While one node is dead, the others also keep the values of later erasures. |
| Each node reports the last erasure that it has scrubbed | Not needed, and it would change the protocol. The answers are monotonic, so the leader can bisect with the question that it has. |
| **A node keeps what it has scrubbed, and the leader finds the last erasure that all confirm** | Chosen. |

**Fix.** A node used to forget its progress whenever it began a scrub or deleted any erased key, since a late replica can bring old values. Now its progress falls only to just before the first erasure whose values have turned up. A running scrub's aim falls by the same rule, which replaces a flag and a counter.
Every step of a scrub, the wait for the meta range included, is about the erasures that were due when it began. So an erasure is purged within two scrubs of the slowest node.

**Cost.** The leader asks the nodes up to 17 more times for each purge, and only once they have all confirmed its first erasure. A node that gets old values back scrubs the spans of every erasure since, where it took only those of the range. Nodes of 0.6.0 still confirm nothing while erasures keep coming.

**Test.** `TestPurgeKeepsUpWithSteadyErasures` erases a tenant every second in the simulator, and searches the disks. Before the change none of 40 was purged, and none of 190 beside drafts.
