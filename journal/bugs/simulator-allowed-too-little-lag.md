# The simulator allowed cluster time too little lag

**Found by** one seed in 6,000: 71004710, at the commit "restore: wait out an outage of the storage while planning too".

**How it showed.** A write was stamped 1.64 s before it was sent. The only running node had stood still for 1.18 s, and the checker allowed that and 0.1 s more.

**Cause.** The checker's, not the cluster's. A second node started and asked the first for the time. The answer took 0.5 s on a slow network, and the first node stopped before any other message of its arrived.
A node lets its own wall clock say how old such an answer is. That clock was over a second ahead of the answer, and so said nothing, and the node counted no age.
The cluster then began an undated epoch, and so refused dates for that stretch, as it promises.

| Option | Verdict |
|---|---|
| Count half the wait, or all of it | The answer may be fresh and the request slow. Cluster time would then step ahead, which cannot be taken back. |
| Ask again until an answer is quick | A node would not start on a slow network. |
| **Have the checker allow for it** | Chosen. It adds that one answer's real delay, only for a node that does not know the time, and only to a lag that was already allowed. |
