# Three planted faults were no longer caught

**Found by** a run of all the planted faults.

**Causes.** Two are in the sending of snapshots: starting too many at once, and going on from the index at which Raft asked. Their scenario demanded only that the receiver catch up. Since the log is [kept for a receiver](writes-outrun-a-snapshot.md), it does so with either.
Both are still faults. The first makes each copy take 8 s and not one, for all of which the sender keeps its log. The second copies seven of eight ranges twice.

The third has a current read pick its timestamp before it waits. It was left to random seeds, which had not met it after a quarter of an hour. A script catches it at once.

**Fix.** `TestManySnapshotsSlowerThanTheLog` also demands one copy of each range, each within 3 s. The third is hunted by the scripts.

**A wrong guess.** A sender with a short disk keeps no log for its receivers, so that seemed a way to make the first fault show. But at this scenario's rate of writes the receiver then never catches up, even without the fault.
