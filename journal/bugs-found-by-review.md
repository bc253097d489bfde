# Bugs found by reading

The simulator passed thousands of seeds when the protocol was first read line by line. Each bug below was reproduced
before it was fixed. Most sit where the simulator was unlike a real cluster: its work takes no time, its data is tiny,
and its runs last seconds.

| Bug | Why no seed found it | Fix | Test |
|---|---|---|---|
| **Wrong as-of answer.** A follower stopped for a snapshot dropped closed-set news. It restarted still in the leader's idle set, and closed time past a write that it lacked. | An install took no simulated time. | A stopped replica hears the news. Simulated installs take about 250 ms. | `TestWriteWhileASnapshotIsInstalled` |
| **Lost write.** An old disk's fellow replicas had both left the cluster. Both were excused, so its recall ended with no witness, and it voted for a member that lacked a write. | An old disk was seconds old. | A membership without a possible majority is out of date. The replica asks whoever speaks to it for a newer one. | `TestOldDiskWhoseWitnessesHaveLeft` |
| **Two leaders.** An old disk met a replica that had been replaced while it was down. The third had left and was excused, so the two elected each other. | The same. | The policy names the nodes that have left every range. A membership with one of them is out of date. | `TestOldDiskMeetsAReplacedReplica` |
| **Two leaders, by hearsay.** A node whose report had failed heard from a peer that the third was lost, but not that it had been replaced. It excused it, and the case above was back. | The script above met it on 1 seed in 38. | Word of a loss carries both. A recall that ended on a membership since shown to be out of date starts again, unless there has been a leader. | `TestOldDiskHearsOfALossFromAPeer`, `TestRecallIsTakenUpAgainIfItsMembershipWasOutOfDate` |
| **A range stuck.** A lock lists each key three times, and the keys of a deleted span come on top. A legal transaction made an entry above the 60 MiB of a packet. | Sizes. | A command above 52 MiB is refused. | `TestTransactionTooLargeToReplicate` |
| **Every leader frozen in turn.** Each span condition had a budget, but a transaction may have 10,000. Over 5,000 keys, the range was still unavailable after 60 s. | Reading takes no simulated time. | One budget for the request, which counts deleted keys and large values too. | `TestConditionsThatReadTheSameKeysOverAndOver` |
| **A node frozen.** Finding what pins cover was cubic: 28 s on the loop for 1,000 pins in a range, to word one refusal. | The same. | Bisection: 1.7 ms. | `BenchmarkThousandPinsInOneRange` |
| **A member never catches up** if the log turns over while its snapshot is on the way. | Writes stop before progress is demanded. | The log may grow eight times as long around snapshots. | `TestSnapshotSlowerThanTheLog` |
| **A node never catches up** if it is owed many large snapshots. Sixteen of 512 MiB shared 64 MiB/s, so 8 MiB/s of writes would outrun them all, each time. Reproduced only at the simulator's scale. | Snapshots were few and tiny. | Those under way total no more than the log that is kept, and the rest wait. A longer log was the alternative, at up to 16 GiB of disk. | `TestManySnapshotsSlowerThanTheLog` |
| **One broken connection cost a whole snapshot.** | The same. | A piece that gets no answer is sent again, and a repeat is ignored. | `TestSnapshotOverConnectionsThatKeepBreaking` |
| **A snapshot that had waited its turn was sent again and again.** | The same. | Raft is told the index that arrived; see below. | `TestManySnapshotsSlowerThanTheLog` |
| **A transaction never commits** while one of its ranges is 500 ms slower than another, which aborts every attempt. | Faults end before progress is demanded. | After a slow attempt, the coordinator asks for more time. | `TestTransactionWithOneSlowRange` |
| **Status said "Healthy"** just after two of three nodes were killed, and later called the meta range only under-replicated. | Its test had been given a 2 s pause. | Status asks the nodes, and counts the meta range's voters. | `TestStatusWithoutTheMetaRange` |
| **Status said "Healthy"** while a repair had added a voter but not yet removed the lost one. Stopping a node then leaves two of four. | The simulator stops no node on the strength of a status. | A range with any voter down is under-replicated. | `TestRangeThatStillCountsALostVoterIsNotHealthy`, `TestCleanStatusMeansThatARepairIsOver` |

**The last "Healthy" was first seen as one failure of an empty-disk test.** In 32 runs of those two tests before the fix, 2 failed, with the
lost node still a member of the stalled range. After it none of 32 did. A test in virtual time, which asks for status every
millisecond, fails before the fix and passed 100 seeds after it.

**One symptom, three causes.** With snapshots queued by size, their test passed 20 seeds and then failed 1 in 100. The simulated network breaks half of all slow calls, and
each break cost a whole snapshot. Sending pieces again made it worse, at least 10 in 100, and I blamed the test: the repeats crowd the narrow link. But a variant whose link
never breaks failed too, and its trace showed snapshots arriving in good time and being sent again. After a snapshot, Raft goes on from the index at which it had asked for one,
and that had left the log while the snapshot waited in the queue. The leader now tells Raft which index arrived. The first test, unchanged, and the variant both pass.

**A first fix that failed.** For the slow transaction I only stretched the deadline, from which ranges took their patience.
One seed in 60 still starved: a prepare that arrived after its attempt had ended left a lock that now stood for 4 s, and
blocked the next attempts. Ranges now always ask after 500 ms, and only a coordinator that is still running may refuse.

## Left open

None of these has been reproduced.

- A neighbour is also excused while another disk answers at its address. That needs no meta range, on purpose, so it
  cannot know whether the membership is out of date. [The promises](../docs/promises.md) list this as an assumption.
- The longer log is 1 to 2 GiB. Writes to one node faster than its snapshots travel, which is at most 64 MiB/s, can still outrun the largest ones.
- A member with its own removal in its log does not stand, and relays only entries that it still has. If it has dropped some that
  the others lack, they wait for the old leader.
- Status asks the nodes only in clusters of up to 32. A larger one can look healthy for up to 3 s.

## Rules that look optional

Each of these rules was taken out in `test/planted`, and the simulator noticed. A seed is the first random one that
failed; the numbers shift whenever the code does.

| Rule | Caught by |
|---|---|
| Support is kept outside Raft, and gates votes | seed 118 |
| The lease is given up before a transfer | `TestLeaderHandsOverAndHearsNoMore` |
| An idle range still ends a stuck transfer | `TestHandoverThatTheHeirNeverHearsOf` |
| A current read picks its timestamp after waiting | seed 858 |
| ...and not below the last applied stamp | seed 455 |
| A failed condition waits for the write that failed it | seed 4 |
| A hold waits for writes in flight and for locks | seed 257 |
| A release confirms that the hold lasted | `TestReadAcrossRangesOutlastsItsHold` |
| A lock-free read has a second round | seed 5 |
| Resolves tile the spans before a decision is dropped | seed 63 |
| No commit after the deadline | `TestPrepareAnsweredAfterTheAbort` |
| No decision is dropped before it | seed 12, and the same test |
| A lock above the commit timestamp is a duplicate | `TestPrepareArrivesAfterItsTransactionResolved` |
| A marker reads through the markers below it | seed 6 |
| Settling writes keys that were overwritten since | seed 1 |
| Collection stops at an unsettled marker | seed 20 |
| A collected deletion reads as never written, and uncovers nothing | `TestCollectedDeletionReadsAsNeverWritten`, seed 2 |
| A restarted replica asks more than whoever is up | `TestOldDiskDoesNotVote` |

Raft's proposal forwarding is off, and has no test of its own: only leaders propose, and no replica accepts a proposal
from the network. Every replica checks the order of stamps as it applies.

## A fix for a stall that lost a write

`8902ca4` left a learner's log out of what a restarted voter demands, arguing that every quorum had another voter in it. With two voters
and a learner being promoted, that other voter can be the restarted one. A write of 300 KiB, large enough to be sent right behind the
promotion, committed on the leader and the learner; the leader came back with an old disk and elected the third. 100,000 seeds and an hour
of the black-box test had passed on that commit. A review that set out to break the argument did so in six minutes, with a scripted run that
failed on six seeds of six. The rule was first narrowed to three voters, which left that script without a leader, and then removed:
see [changing members](changing-members.md).

## Attacking the changes made for speed

Each change that could touch an answer was read for the rule that it rests on. None gave a wrong answer, but three rules had
no test of their own.

| Rule | What it takes to break it | Test |
|---|---|---|
| A claimant is shown no write stamped above the lease's bound | Two leaders must issue the very same microsecond. That is no accident if one client, its clock 240 ms ahead, talks to both. Without the rule, 20 seeds of 20 reuse the timestamp. | `TestTimestampShownToAClaimantIsNeverReused` |
| `Update` confirms what its function saw before it returns that function's error | The pending write must be lost. Two rounds of the black-box test did not notice the rule gone. | `TestUpdateDoesNotReturnAnErrorThatRestsOnALostWrite` |
| A replica takes no relayed entries from a log older than its own | The commit index guards every entry but a new leader's first. So the relay must arrive late, just after that entry committed and before the receiver has heard so. Without the rule a write appears below a read that has been answered. | `TestRelayArrivesAfterANewerEntryCommitted` |

**Much of the new code runs only above some size,** which the simulator and the rounds of the black-box test seldom or never reach. Such a threshold
is never needed for safety, so each was lowered with `-overlay` until the rare path was the usual one. All of these passed.

| Lowered | Run |
|---|---|
| Blocks are skipped after one key with a newer version | 1,500 seeds of the storage model |
| Logs are fetched after 1 ms without a leader, an entry at a time, from leaders too | 5,000 seeds, with 244,829 relays |
| Every value goes in a blob file, and packets over 200 bytes go in pieces | 300 seeds of the model, 800 of the simulator, and 2 minutes of the black-box test |
| Requests over 180 bytes wait at a gate of 5,000 | 90 s of the black-box test |

The black-box test also passed for three minutes while the program was swapped every 14 s between builds with promises of 800 and of 600 ms, so that restarts mixed them.

## Two leaders, from a scenario's 38th seed

Each scenario runs under two seeds. Under 40, `TestOldDiskMeetsAReplacedReplica` gave a stale read, and under 160 it gave three. The bug was not new,
and no random seed is long enough for it.

The node that restarted on an old disk had led the meta range, so its first report failed and it swapped news with a few peers. That news said that
the third replica was lost, but not that it had been replaced everywhere. So it was excused, and within 25 ms the old disk and a replaced replica
had vouched for each other. The meta range gave the full story 140 ms later, well before they held their election, and nothing looked at it again.
A script that loses their reports failed on ten seeds of ten (`TestOldDiskHearsOfALossFromAPeer`). The news now carries the replacement, and a recall starts
again if its membership turns out to be out of date before there is a leader. Those rules still left a stale read, and have been [replaced](excusing-the-lost.md).

The same sweep found a leader standing against its own heir, and one random seed in 30,000 hung: a leader and an old disk passed one append and
its rejection back and forth, and repeated packets multiplied them. **Run the scenarios under many seeds before a release.** Forty take two minutes.

**Seed 76415 was the simulator's own mistake.** Between storms it waited for status to count no under-replicated range, and that count leaves out the meta range, which status
lists as a problem all the same. So the next storm wiped a second of its four voters while a lost one was still a member. It now waits for the meta range too.
