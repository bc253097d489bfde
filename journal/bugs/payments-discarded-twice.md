# A repeated plain rewind listed the same payments as discarded again

**Found by** an independent model's test of a billing service, and by one of the console.

**How it showed.** The second of two equal rewinds changed no value, yet listed the first one's payment as its own. Whoever refunds from each list pays twice.

**Cause.** A plain rewind counted and listed every version after T, in force or not, and the earlier rewind's own too. The model did the same.

**Fix.** Beneath an earlier rewind's version it replays the key, and takes only the writes that it switches off. Those include writes from before T that a later rewind had brought back.

The warning about chosen writes from before T had the same mistake. If it finds any, it asks again as of the present, for those in force.

**Tests.** `TestEarlierWritesAreThoseInForce`, `TestARepeatedPlainRewindDiscardsNothingTwice`, and the model's totals, to which the simulator holds every preview.
