# A test of a hot account needed luck for its refusal

**Found by** CI, once, on a slow host.

**How it showed.** `TestTransfersThroughOneAccount` had right answers and enough of them, but no transfer had been refused.

**Cause.** The test was wrong. The balance is a random walk from zero, and need not come back within 3 s. In 20,000 simulated walks, 2.2% met no refusal in 300 transfers, 0.8% in 1,000, and 0.2% in 3,000. So a slower machine fails more often.

**Fix.** The first 3 s have the same load and the same least counts. If they bring no refusal, the load goes on until one comes, for up to two minutes, and every answer is still audited. A refusal is still demanded.
