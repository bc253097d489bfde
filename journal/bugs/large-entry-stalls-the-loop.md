# One large entry may stall the loop for longer than a lease (not repeated)

**Found by** an independent model's reading of [large entries](../large-entries.md), which saw turns of 200 to 750 ms on crowded cores.

**What we tried.** `TestLargestRequests` has twelve clients write 4 MiB values and 16 MiB transactions for 20 s, and fails at any election.
We ran it once with nodes of 256 MiB and once with 2 GiB, at a load average of over 100 on 32 cores. There was no election. Small writes waited for up to 4 s.

`TestLargestEntryCostsNoElection` then wrote transactions of 16 MiB of nothing but keys across two ranges, whose locks are the largest entries there are.
In two runs at a load of about 80, with nodes of 1 GiB, there was no election, and small writes waited for at most 241 ms.

**What is left.** An entry is still copied in one go. We changed nothing.
