# A client was refused once a recovery had lost an erasure that it had heard of

**Found by** reading the code of recoveries.

**How it showed.** In a test where the meta range's survivor had an old disk, a running client was refused after the recovery.

**Cause.** A client remembers the count of erasures that it has heard of, so that no node that lacks one gives it history. The recovered cluster's count is lower.

**Fix.** The count starts from a number that each recovery of the meta range raises, by more than a cluster can have erasures. Clients only send back what they were told, so old ones gain too. A node that was given up now also refuses every client that has heard from the recovered cluster.

| Option | Verdict |
|---|---|
| Serve any client if the node's list is fresh from the meta range | Lost nodes that run on with a majority of the old meta range think so too. The count exists for them. |
| Raise the start by a fixed step | A second recovery from a disk older than the first gives the same start again. |
| Also raise it to the recovery's timestamp, in seconds | The test's second round failed. A lone survivor does not know cluster time yet, and its timestamp is that of its old disk. |
| **Also raise it to the wall clock, in seconds** | Chosen. A wrong clock can only leave that doubly rare case as it was, and costs no right answer. |

**Test.** `TestRunningClientIsServedAfterARecoveryLosesItsErasure`.

**Second reader.** `TestLostNodeThatRunsOnGivesNoErasedData` is as strict. Only the wording of its refusal changed, which no longer has a number, and no other refusal has those words.
