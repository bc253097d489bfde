# Last-resort recovery

## The problem

Losing two neighbours lost their ranges, though a third copy sat on a running node. Locks that those ranges were to decide stayed for ever, in sound ranges.
Losing the meta range's majority ended all repair, and `ebb nodes lost` would not even accept it. The only way on was a restore of the whole cluster, which gives up every sound range's writes since the backup.

## How a range comes back

| Option | Verdict |
|---|---|
| Force the survivor to be the only voter, and let placement grow it | Rejected from reading. The directory and the restart rule both rely on "no range goes back to one voter", and a sole voter that meets an older descriptor throws itself away. |
| Force new members under the same id | Rejected. A survivor that missed a split may be the only copy of the right half, and the first message from the revived left half would destroy it as removed. |
| Stream the survivor to three new members under a new id | It needs a second copy of the code that applies a log, and the survivor's own node could not be a member. |
| **Give the survivor's records to new ranges in place** | Chosen. No version moves. The records are divided by the code that splits them, in one batch with the survivor's tombstone. |

The new range starts with one replica and three members. I had planned to push snapshots to the other two, and found that a replica without a leader already does that, for halves that a member missed. So an interrupted recovery needs no resuming there.

The first design raised the generation by 2^32. A Raft id holds the generation in 32 bits, and a route holds the term in 32, so the jump is 2^18.

The survivor's tombstone keeps its old generation. With the new one, it would have told every other survivor that it had been removed, before they had been used.

**The tail of the log is applied.** A leader acknowledges a write before the follower hears that it is committed, and a follower stores the commit index only with its next entry. So a restarted survivor would otherwise always lose its last write. The price is that the tail of a deposed leader may be applied, which lies inside the gap.

**A survivor or a backup, never both.** Laying a backup's increments over a survivor would save loading, but must reconcile locks, markers and span deletes. A backup that is newer has all that the survivor has, so it is used whole. It is restored into a scratch store by the ordinary loader, and then installed as a snapshot. That costs about 4 s more than a survivor for 512 MiB, and a damaged file destroys no survivor.

## Two recoveries at once

A plan stored in the meta range would not do for the meta range itself, and would need a rule for replanning when a third node dies. Tickets in each node's memory do without both: see the comment atop `cluster/recovery`.
Numbered ballots were my first thought. A node that restarts forgets its ballot, so they needed a second pass anyway, and with that pass random tickets are enough.

## A second truth

Two lost nodes that return cannot be admitted without the third, which no longer hears them. I had assumed that this covered everything. A test with all three returning got a stale answer: they recall from each other, take the time from any node, and hold a lease before a report tells them of their loss.
A node now names itself when it asks for the time, and a lost one is told only that.

If all three return where no other node is in reach, they used to start by their own wall clocks after 3 s, and answer. No rule in a node can prevent that for every set of nodes. Take any set S of nodes that has all of some range's replicas, and these two histories:

1. S loses power. The other nodes do nothing. S starts again, out of their reach.
2. The same, but meanwhile the others give S up, recover the range and write to it.

The nodes of S have the same disks, clocks and messages in both, since a recovery can send them nothing. So they answer in both or in neither. In the second their answer is stale.

So a set may start without an operator only if no recovery can give it up. There are two ways to make that so for all sets. Either only the whole cluster starts by itself, or a recovery needs a quorum of the nodes, and is then no last resort. Between the two, a rule can only make the set large.

| Option | Verdict |
|---|---|
| Wait for every node | It closes the hole, but after a full stop one dead node would keep every range from serving, and from writing. |
| A lease from the rest of the cluster, which a recovery waits out | It would also stop lost nodes that never stopped. But a running minority could no longer go on reading. |
| Refuse to recover a range that has no survivor | It closes this case, since two nodes cannot be admitted without the third. It leaves a restore of the whole cluster, beside which the old nodes answer just the same. |
| Only ask for the operator's word that no lost node starts again | The first choice, since the next option "only narrows" the hole. That undervalued it: three nodes of 300 that boot behind a dead switch are the likely case, and 151 are not. |
| Also let no small set start the cluster's time | Released in 0.4.0, and [since replaced](bugs/given-up-nodes-started-by-themselves.md) by waiting for every node. It took a quorum of the timekeepers, the meta range's leader, a majority of at least four nodes, or `ebb nodes trust`. |

The first two of those are needed for a write anyway, so the rule costs only the reads of a few nodes that have all restarted, until an operator trusts them. A minority that keeps running reads as before, and so does one in which any node has kept running.
Three lost nodes now serve nothing in a cluster that has five or six timekeepers and five replicas of the meta range. `TestLostNodesNeverAnswerAgain` shows that.
`TestOneRangeReturnsFromAFullStop` and the tests of dates in a restarted minority now have an operator trust the nodes first.

## Gaps

Raising the range's threshold to the recovery would have been one line, but it refuses the history before the failure, which is what a repair needs. So a range records the interval.
Rewinds into a gap were allowed at first. A survivor that has restarted vouches only up to its last write, so an idle range can have a gap of days, and refusing stops every plain rewind of all keys to those days. But allowing them [gave wrong data](bugs/rewind-into-a-gap.md).

## Stranded locks

The first design searched every range for a decision or a version before it aborted a lock. If the survivor lacks the decision it also lacks the home's writes, so that transaction is cut either way. Locks are therefore left to the ordinary protocol, and the cut ones are found afterwards from the count of writes that every version carries.
The search is the change feed without values. It runs after the ranges serve, since it follows the length of the outage.

## What the simulator found

Its first 300 seeds failed five times.

- **A rewind that committed without one range** (1 seed). The lost nodes had acknowledged its list of keys, the survivor had not got it, and the attempt fenced the new range after the recovery. Rewinds under way in dead keys are now cancelled first, and no preview's plan is reused.
- **A transaction listed as aborted that was whole** (4 seeds). Its client had retried it after the recovery. The listing now looks for that.

The first led me by reasoning to another: a sound home may commit for up to 10 s with a lock that only the lost nodes had. Its lost write would be stamped after the gap. So the gap ends 10 s after the nodes are given up, which is about half of a recovery's time.

The next 300 failed once. A node lost power just after it had dropped a survivor, the new range had split meanwhile, and the old replica blocked both halves' snapshots for good. A replica now drops itself once later ranges have all its keys.

Those 300 had 1,037 ranges from survivors, 92 from backups, 39 empty, 160 meta ranges, 2,764 lost writes, 1,268 cut transactions, 95 stranded ones, and 24 rewinds that only the ranges knew to have committed.

Two runs of about 1,200 seeds each then failed eight and four times.

| Failure | Cause | Fix |
|---|---|---|
| A dead range was taken for sound | It had moved onto the lost nodes, and a stale replica still showed a living majority. Only another node's tombstone had the later descriptor. | Nodes list their tombstones too. |
| **A write in a sound range was lost, and not listed** | That range had lost its leader too, so its stranded lock was logged and not yet applied. | The locks in every replica's tail count. |
| A fence stood for ever | Probably the same, for a fence whose job the meta range had lost. I had skipped the tail of a replica that still believed in its leader. | The same. |
| The backup was refused by the recovery itself | It was read before the loss, and got its records after a first try had recorded the gaps. | Gaps apply only to backups read after them. |
| Status kept a half that only lost nodes had | Its generation was above any that the recovery saw, and so not a whole jump behind. | Half a jump counts. |
| A range was dead after the recovery had ended | It had seemed sound at the survey. | The recovery looks once more before it ends. |
| **A rewind was on record as cancelled, and in the data** (2 seeds) | The ranges came from a backup that was newer than the meta range's survivor. I first took it for a decision that no range had heard, and made the checker want such a rewind in no key. That showed me wrong. | A newer backup's records replace the survivor's. |

The next 900 failed once, in the same way. Ranges kept their record of a commit only at cluster version 4, and a node that has lost power applies its log again before it knows the version. The fence now carries the flag.

The next 1,200 failed once: a whole transaction was listed as cut. A deposed leader's tail had its home's write from one try, and the sound range had the other write from the next. The listing now adds up the commits of one transaction.

All 1,200 passed on fc29b51d. Every run began at seed 0, so they differ only as the code had shifted their schedules. Seeds 5,000 to 5,999 then passed too, and so did 7,000 to 7,999 after four more fixes. Reading found those four, and no seed did.

## The meta range

Every node has the users, pins, settings, erasures and registry, so a survivor's age matters only for jobs. The hard case is a rewind whose decision was lost after some ranges had applied it. Markers settle within seconds, and versions do not name the attempt. So each range keeps its last 16 commits in one record, which costs one small write for each rewind that fences it.

## Not done

These are from reasoning, and none has been shown.

- If a second loss takes the record of an unfinished recovery, its gaps are found again, but not its list of stranded transactions. Those that kept some writes are still listed as cut.
- The search for cut transactions does not see a lost span delete that found no key. Nor can it tell a lost write from an erased one, so after an erasure it lists such a transaction as "cut or erased". Counting the hidden versions would have put their keys in the pages' bounds.
- The usual checkers of the simulator and the black-box test allow no lost write, so recoveries run only in their own scenarios.

## The finer rules, at `8fa4fda2`

A survivor also keeps the writes that its leader had sent it and not yet confirmed, so it often loses nothing at all. Those are listed as unconfirmed. If it was the leader, it keeps only those that it knows to be committed, which after a crash may leave out the last 20 ms. One that has restarted vouches only up to its last write, however long the range was idle afterwards.
Loading a backup needs free disk space for twice the ranges' size. Erased keys stay erased, whatever the source. Those in a range from a backup are deleted at once, with those of every earlier erasure.
A replica that has missed a split stays as it is while no other node answers for the right half, so that a recovery can use it. The left half does without it meanwhile.

| Afterwards | |
|---|---|
| A read as of a time in a gap | It is refused as too old, since its answer might have changed. Earlier and later times stay readable. |
| A diff from such a time, a plain rewind to it, or a condition that keys are unchanged since then | It is refused too. Choose another time, or leave the gap's keys out. |
| Histories, filtered rewinds and undos | They go by the writes that survived. |
| A feed or a watch of those keys | It fails as too old when it comes to the gap. Scan the keys again, and follow from there. |
| A call that was still being retried | It ends with "outcome unknown" if its first try may be in the gap. |
| A transaction of 1 MiB or more that was under way, in any range | Its client sends it again unless it commits within 10 s of the command. |
| A write that is sent again with its idempotency key | If its receipt survived and its writes may lie in a gap, its outcome is unknown. So it is if the receipt was lost and some of its writes survived. If nothing survived, or the receipt was lost and the copy writes none of the same keys, it applies anew. The receipts of callers' own keys are in the ranges under `\xff\xffreceipt/`. A gap that begins before an upgrade refuses more. |
| Backups | The next is a full one. A cluster restored from it has the same gaps. Earlier backups stay until `--keep` ends, and may hold the lost writes. |

The meta range is rebuilt from its best survivor, the backup, the nodes and the other ranges. For each kind of record, the newest copy wins.

| Records | Who has a copy, besides the survivor |
|---|---|
| Settings, users, named pins and erasures | Every node, and the backup. An erasure that had been reported as hidden is never lost. |
| Nodes and timekeepers | Every node |
| Freezes | Their ranges, and the backup. One that only the ranges had has no owner, and is listed as unfinished. Release it, and add it again with all its keys. |
| Rewinds | The backup, and each range that has committed one. That one then commits in all. Any other that was under way is cancelled and listed. It had not been acknowledged, unless all that it changed lies in gaps. The next id is higher by 1,000. |
| The audit log and earlier recoveries | The backup |
| Saved previews, named feeds, and backups' schedules and URLs | Nobody. Check `ebb feeds` and `ebb backup`. |

A node whose join only the lost nodes had heard of is given up with them, and must be off too. If it starts again, it is told that it is lost. Its id is given to no other node.

| What may be lost | Until you confirm | What to do |
|---|---|---|
| The removal of a user, a right or a token. That is possible if at most four nodes remain. | Only root's token works. The recovery says so. | Check `ebb users`, repeat any removal or change of token, and run `ebb ranges confirm users`. |
| The receipt of a write that release 0.4.0 made, which nothing else recognises. That is possible if a gap begins before cluster version 5. An upgrade from 0.5.0 takes that to be the last change of the settings before version 6. | A transaction with an idempotency key is not run, and its outcome is unknown, if its first written key is in the gap and it also writes in another range. That ends once receipts from then would have expired. Below cluster version 6, such a transaction is unavailable for any recent gap. | Complete the cut transactions, see that none is sent again, and run `ebb ranges confirm resends`. |
| A named feed | For as long as its greatest lag, a feed that does not exist can be added only with a time to start from. | Have its consumer scan the keys again, and run `ebb feeds add` with `--from` the time of that scan. |
| The URL of some backups, or a longer `--keep` | No backup expires. A new erasure hides its keys in the cluster, but does not count as hidden, since a restore could still give them. | Check the schedules in `ebb backup`. Run `ebb ranges confirm backups` with every URL that has backups of this cluster, or with none if there is none. |

A recovery without `--backup` can lose an erasure that was still `hiding`, and its keys then serve again. If a URL lists that erasure, the confirmation and all backups to it fail, and name the keys.
Save what you need of any later writes to them, and repeat `ebb erase`. That exits with 7, and finishes once you have confirmed.
A later recovery does not repeat that erasure. It cannot take those keys from that URL either, so it needs `--allow-empty` if they have no replica left.

### Abandoned ranges

Suppose that nodes 2 and 3 are gone for good, and that you are not ready to recover the ranges that they shared. Run `ebb nodes lost N --abandon-ranges` for each of them. Until you do, they hold the cluster version back.
This works only for ranges of users' keys, and not for the meta range.

Once every other node has been up for a few seconds, status lists the keys as `range_abandoned`. Freezes and committed rewinds then no longer wait for those ranges. Such a rewind ends with an unknown outcome.
Keys elsewhere that their transactions had locked stay locked until the recovery.

Each range's third replica is the last copy of its keys, so the decommission of its node waits for the recovery. So does that of any node that is down.
`ebb nodes lost` needs `--abandon-ranges` again for a node that may have such a copy.

### Speed, at release 0.5.0

A recovery waits 10 s for the transactions that the lost ranges had prepared. It ends when each new range has been copied to a second node, which follows `ebb settings --copy-rate`.
These runs had six nodes on eight cores of one busy machine, and 512 MiB of random values. The target for one range is a minute.

| Lost | Runs |
|---|---|
| Two nodes of one range | 18.4, 19.0 and 18.3 s |
| All three, with a backup in a folder | 20.5, 23.5 and 25.3 s |
| Two nodes, with the data in 4,096 ranges, of which about 945 were dead | 19.4, 17.3 and 14.2 s |

```sh
go test -tags integration ./test/backup -run none -bench Recover -benchtime 1x -count 3 -timeout 20m
```
