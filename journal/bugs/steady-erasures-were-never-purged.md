# Steady erasures were never purged

**Symptom.** [The independent check](../independent-check.md) erased a customer every seven seconds, with a retention of 25 s. After five minutes none of the 44 erasures was listed as purged, so no backup was purged either.
It needs only that erasures leave the window faster than a node scrubs its files. A scrub reads all of a node's data, so on a large cluster a few erasures a day could do that. No answer was wrong, and release 0.5.0 has it too.

**Cause.** The nodes were asked only about the latest erasure that was due. While they scrubbed, another came due. So each scrub ended just to begin the next, and no answer was ever yes.

My first guess was narrower. The purge said that it waited for the meta range's old records, and that step looks for the drafts from before the latest erasure, and not the one that the scrub began with. With that mended, the test waited for the Raft log instead.

| Option | Verdict |
|---|---|
| Each node reports the last erasure that it has scrubbed, and the lowest counts | Not built. A node forgets that number while it scrubs again, on purpose, since a late replica can bring old values. |
| **No erasure comes due until those before it are purged** | Chosen. The later ones then share one scrub. The cost is that while a purge waits for a dead node, the others keep the values of later erasures, hidden. |

**Test.** `TestPurgeKeepsUpWithSteadyErasures` erases a key every second in the simulator. Before the change none of 150 was purged.

**Open again.** The fix above is reverted. Each purge waits a minute for the meta range's history, so purges in turn missed the black-box test's limit of two minutes. Its test went with it.
