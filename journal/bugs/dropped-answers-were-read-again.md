# A node kept reading long answers only to drop them

**Found by** CI, on a slow host. In `TestDiscardedVersionsThatAreOnlyCounted`, one client reads values of 2 MiB from one node. It fell behind once, and never caught up.

**Cause.** Once 64 MiB wait for a connection, a node drops each further long answer, and refuses the read. It learns the size only by reading, and the client tries again within half a second. So the further behind a client was, the more the node read in vain.
A trace on crowded cores showed 1,929 gets refused in 10 s, and 77 delivered. Half of the node's CPU went on copying values. That also made it say that it was busy, so the client's other calls queued behind the retries. Release 0.4.0 stalls in the same way.

**Fix.** A connection remembers the size of each long answer that it has dropped, until its caller has caught up. A later try of that read is refused unread, or else has its room set aside first. Short reads are served as before.

Two drills ran side by side on cores too crowded for their 20 calls a second, and each node was paused for 15 s. This is one run.

| | Calls served | Failed | The node's CPU, s |
|---|---|---|---|
| Before | 884 | 547 | 20.4 |
| After | 1,119 | 313 | 15.0 |

**Options that were not built.** Refusing every read while the connection is full would shut short ones out. Checking for room without setting it aside would let all the tries of one moment be read for one place.

**Wrong guesses.** The recent spacing of writes was suspected, and 0.4.0 does not have it. I also suspected the window for chunks, which takes a wait for CPU for a queue. In one run, a node whose window never shrank did no better.

**What is left.** A read's first try is still read before it is dropped. Reads through etcd's protocol are not remembered. And the test offers 40 MB a second whatever the host can carry, so it still fails on one that stays slower than that.

**Cost.** An atomic load for each get and page, and one more for an answer of 4 KiB or more. A connection that has fallen behind remembers up to 4,096 sizes.

**Test.** `TestADroppedAnswerIsNotReadAgainUntilThereIsRoom`.
