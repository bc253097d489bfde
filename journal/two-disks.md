# Committing on any two disks

**Problem.** A leader answered a write only after its own sync, even when both followers had the entry. Each node leads a third of the ranges, so one disk that pauses for 100 ms each second put
a thirtieth of all writes behind it, and the puts' p99 was the whole pause. Reads of those keys waited too.

Plain Raft has no such wait. Ours came from [old disks](restart-rule.md): the model lost an entry that two followers had committed.

1. B acknowledges the entry, restarts from an old disk, and recalls from C, which lacks it.
2. C acknowledges it. A commits, and crashes before its own sync.
3. B recalls from A. A is trusted or has its run record, and the two elect a leader without the entry.

## Options

| Option | Outcome |
|---|---|
| Count any two followers | The story above. It is still planted in the model as `commitUnsynced`. |
| Answer a recall only after a sync | My first guess, dropped on reading the story: A never answers B before it crashes. |
| Have the run record list what was sent and not synced, as [run records](run-records.md) proposed | Not built. It mends the kill, but not a power cut followed by a truthful `trust`. |
| A follower stops standing in once it has answered a recall, noted in memory | The model loses the entry with three faults: C answers B, restarts cleanly, and then acknowledges. It is planted as `askersInMemory`. |
| Hand leaderships over at the first slow sync | Not built. A handover takes longer than the pause. It remains the answer to a disk that stays slow. |
| **Each acknowledgement names lives** | Chosen. |

The story's fault is that A pairs an acknowledgement from a life of B that has ended with one that C made after it had answered the next. So each names its sender's life, and the highest life of the other follower that
the sender knows of. A node already stored a life durably before it answered that life's recall, for the sake of [clones](clones.md), so nothing new goes to disk. An acknowledgement grows by about 24 bytes.

The model came first. With the rule it found nothing wrong in 3.4 million states with two faults on any node, 12 million with three, 6.3 million with kills, and 66 million with a new voter.
It has no unsynced writes among five voters, in a swap or in a split. So the rule is off for the first two, and while any change of members is in the log. Splits are covered only by the simulator,
which now also cuts the power behind a disk that has paused.

## What else had to change

A leader now applies entries that its own log may lose. If its engine is flushed first, the replica starts with its state ahead of its log, as it does after a snapshot. Followers still apply only what they have synced, since nobody waits for them.
Waiting for the sync had also bounded the log's buffer, which I first overlooked. So followers stand in only while under 16 MiB is unsynced. The lease still ends when the leader cannot store its ceiling.

etcd's library applies only stable entries when it writes asynchronously, so this came with [running Raft in place](raft-in-place.md). The old cure, which lowered the commit index in each message, is gone: the index itself now follows the rule.

## Reads

The plan was also to let reads pass writes in flight. I did not build that. A read waits for a write to its key only if its sender has seen a later timestamp, and an answer from below that timestamp could contradict what the sender has already read.
It waited long only because the write did. With writes no longer behind the disk, the gets' p99 under the pauses is about that of a calm run.

## Result

[The record](figures-and-targets.md#the-request-path) has the figures. The test freezes one node's file system, which first flushes it, and that holds up the other two nodes' syncs a little, since all three share one device.

`TestNothingIsCommittedBeforeTheLeaderHasSyncedIt` asserted the old rule. Its successor has the same checks, with one follower naming a later life of the other. `TestWhenFollowersStandInForTheLeadersDisk` has each condition, and each has a planted fault.

## The finer rules, at `8fa4fda2`

An entry commits once a quorum has synced it. That quorum must include the leader, except in a range of three voters, where the two followers can stand in for it. So one disk that pauses holds up no write.
A follower that restarts may forget what it has acknowledged. So each follower names the highest life of the other that it knows of, and the two count together only if neither has heard of a restart since the other acknowledged.
