# A small node with cgo passed its memory

**Found by** [a rehearsal of the large undo](../the-large-undo.md#the-nodes-memory), in which a node of 512 MiB reached 605.

**How it showed.** A node restarts, is read until its cache is full, and then takes heavy writes. One of 512 MiB reached 585. Without cgo it reached 428.

**Cause.** With cgo the cache's blocks are in glibc's heap. Memtables and the loan to Go's heap take the cache's share, so it frees those blocks. But both take fresh pages from the kernel, and glibc keeps the freed ones: 124 MiB in that run.

**Wrong guesses.** I blamed the undo's plan, and ran the hard case with up to 7 million invoices. No node passed 453 MiB, though I stopped the largest run early in its undo. The hint was that only the node that had restarted had much in glibc's heap. On the others the memtables had held the cache's share from the start.

| Option | Verdict |
|---|---|
| Lower the limit of Go's heap by all that the cache may have held | A small node's heap would be collected without pause. Not built. |
| Trim four times a second | A trim holds the only arena's lock, which large nodes would pay for nothing. Not built. |
| **`malloc_trim` while the process has over 85% of `--memory`** | Chosen. The peak was 478 MiB in both of two runs. |

**Test.** `TestWritesAfterReadsStayWithinMemoryWithCgo`, with the tag `long`.

**Not checked.** The undo of 12 million invoices was not run again, and a trim was not timed. One write in the second run took 8.8 s, on a crowded machine, and I did not find out why.
