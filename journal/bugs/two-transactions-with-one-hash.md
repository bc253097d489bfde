# A rewind could keep or discard a transaction for having another's hash

**Found by** an independent reading of the journal, which gave the odds as one in 10^8 for the largest repair. Nobody has seen it on a cluster: a node picks the timestamp that goes into the hash, so a client cannot aim for it.

**How it showed.** XXH64 of 24 bytes can be inverted, which gives two requests with one hash. In a test of the planner over a real engine, one of them was kept, and the other then stayed too, though the account said that it was taken back.

**Cause.** The planner tells transactions apart by hash and timestamp. The ranges were told only the hash.

**Options.** The planner could look for collisions in its census, and refuse. But it has only 31 bits of each write that stands alone, and nothing of the single writes that a `cut` decides. A wider hash would change every id that stored markers hold.

**Fix.** Each exception carries the low 32 bits of its timestamp, in a list beside the hashes. A mistake then needs equal hashes and timestamps that agree modulo 71 minutes.
A piece without that list goes by the hash, so stored markers read as before. Times are logged only from cluster version 3.

**Cost.** An exception takes 12 bytes in the log and in memory, where it took 8.

**Test.** `TestTransactionsWithOneHashGoTheirOwnWays`.
