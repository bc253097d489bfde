# A replica was never rebuilt while writes used 60% of its link

**Found by** an independent model's test of the core's fixes.

**How it showed.** A range of 350 MB took 12 MB/s of writes, and its new replica's link carried 20. That node installed one snapshot after another, and was still a learner after three minutes.

**Cause.** The sender kept its longer log for only 3 s after the last piece. The entries logged during the copy needed far longer to follow, so the log was cut beneath a receiver that was gaining.

**Fix.** The longer log is kept for as long as a receiver advances and is more than a second behind.

**Test.** `TestLogIsKeptWhileAReceiverGains` tests that rule alone. I spent four tries on a simulated scenario, and none told the fix from its absence:
the simulator shrinks the log but not Raft's window of 8 MiB, so any backlog that the log can hold leaves in one message. Only real processes show the whole.

**Cost.** A receiver that advances and never gains keeps the sender's log at up to 2 GiB.
