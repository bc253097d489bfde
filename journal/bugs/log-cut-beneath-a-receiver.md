# A replica was never rebuilt while writes used 60% of its link

**Found by** an independent model's test of the core's fixes.

**How it showed.** A range of 350 MB took 12 MB/s of writes, and its new replica's link carried 20. That node installed one snapshot after another, and was still a learner after three minutes.

**Cause.** The sender kept its longer log for only 3 s after the last piece. The entries logged during the copy needed far longer to follow, so the log was cut beneath a receiver that was gaining.

**Fix.** Its entries are [kept](writes-outrun-a-snapshot.md) until it has been within a second of the leader for 3 s, or has fetched none for 30 s.
At first that was 3 s as well, which one window of 8 MiB can take on a slow link.

**Tests.** `TestLogIsKeptUntilAReceiverHasCaughtUp`, and `TestLogIsKeptWhileAReceiverGains` for the rule alone. Four early tries at a scenario told nothing, since any backlog that the simulated log could hold left in one message.
Two more stalled for good. They delayed only the packets with entries, so that later ones overtook them. The link now loses what it cannot carry.
