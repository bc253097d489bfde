# A large transaction was acknowledged after a recovery, without one of its writes

**Found by** reading the recovery beside the features that it meets.

**How it showed.** A transaction of 14 MiB was prepared in a range whose survivor lagged. That range was lost and rebuilt while another range's prepare was slow. The transaction then committed 4 s after the gap, so its missing write was in no gap and no list.

**Cause.** A gap ends 10 s after the nodes are given up, because no try commits later than that. But the sender of a large transaction renews its date.

**Fix.** A node that joins a recovery stops renewing the tries that it runs, and the 10 s count from when the last node has done so. The sender tries again, and prepares in the new range. Waiting for those tries instead would have had no bound.

**Test.** `TestLargeTransactionIsNotCutAfterARecovery`.
