# The restart rule: birth, recall, token and trust

This supersedes [excusing the lost](excusing-the-lost.md), and the parts of [old disks](old-disks.md) about a majority and about splits.

**Problem.** A node cannot tell its disk from an old copy, so a restarted replica must find out what it may have forgotten. The first
release asked a majority besides itself, and excused a voter that was lost. That rule gave at least six wrong answers, and the last two came after
100,000 seeds had passed, because no simulated node ever changed its address or lost its clock.

- An old disk, and two other nodes that swapped addresses: the stranger at a voter's address was taken for proof that its disk was gone.
  An acknowledged write was lost in 6 runs of 6, and status said "Healthy".
- With five voters, the one that was not asked could be a candidate holding the forgotten vote. It was meant to drop that vote after 1.3 s, but not if its clock stood still.

The same rule was too slow to forgive. With one node down, a clean restart of a second stopped a third of the ranges until an operator came: 370 s and
90,410 failed requests on five machines. A follower that had missed a split counted as restarted though nothing had. And the only remedy, `nodes lost`, destroyed a node that was merely down.

Every wrong answer came from inferring one replica's health from another's loss. So the new rule infers nothing.

## Options

Each was searched in a model, which is now `test/models/restarts`. The counts are the states visited before the first wrong one, and vary from run to run.

| Option | Outcome |
|---|---|
| Excuse a voter whose address is taken | Two leaders in a term, in 1,000 states. |
| Excuse a lost voter | The same, in 75,000, once the range has moved. Asking every node patched that at the price of an assumption nobody could check. |
| A majority besides itself | Wrong with five voters and a frozen candidate, in 75,000 to 520,000. It holds if clocks run. |
| Ask every voter, and otherwise an operator | Right, and a trial removed 124 lines for 21. But every rolling upgrade beside a dead node would need a person. |
| A clean stop leaves a token with every neighbour | Wrong in 13,000 to 84,000: one neighbour admits the node, and another later vouches for its copy. |
| A token for any replica that stops cleanly | Wrong in 1,300 to 13,000: an old disk stops before it has caught up, and is then vouched for. |
| A vouched replica is plain Raft | Wrong in 25,000 to 67,000: it votes twice in one term. |
| Any change in the holder's log voids the token | Right, but stalls during every repair and split, which is just when a node is dead. |
| **Birth, recall of every voter, one holder, or trust** | Chosen. `consensus/recall.go` states it. |

What each part gains by itself is shown by taking it out (`go run ./test/planted restart:`). Without birth, a missed split beside a dead node stalls for ever; without
tokens, so does a clean restart; without trust, so does a crash.

## What building it added

The model had left out added members, unsynced writes, and splits together with moves. Adding them found one wrong answer, and one limit.

**A commit that the leader had not synced.** Raft lets two followers commit an entry that their leader has only in memory. B acknowledges it, goes back to an old disk, and asks C, which lacks it.
C then gets it, and A commits, crashes and loses it. B asks A, and is admitted with no floor. Once A is truthfully trusted, the two elect a leader without the entry, which C has applied.
My quick bounds passed, because only B could fail in them; the search in which any node could fail found it after 1.3 million states. No client had been answered, since a leader applies only what
it has synced. So the cure costs no latency: the commit index that a leader sends stops short of its own unsynced entries. Holding the followers' acknowledgements back would have done too, but a leader
with a hung disk could then never hand over. [Two disks](two-disks.md) has since replaced this cure.

**Two voters.** Going from three voters to two is unsafe, because the one that leaves may be the only one to know of a term. Ebb never does it, and the model now keeps that story.

The model also shows why three details are there.

- *The stop record must follow the last sync* (wrong in 7,000 states otherwise). An old disk may reach its floor in memory only.
- *A demoted member is never promoted* (wrong in 108,000). The node recalls without it while it is a learner, and it then vouches for the copy. Demotion clears the member's
  `born`, and a learner without one is removed and added again. That needs no second field, and covers learners from format 1, whose past is unknown.
- *Answers must be renewed* (stalls in 2,600). A floor can name an entry that its only holder then loses in a crash.

Other things came from the code, not the model.

- **A record can outlive its files.** Copying a backup over a folder leaves the newer `stopped` file beside older data, and the holder would vouch for that. So the record
  lists each replica's term and log end, and counts only if all are still there. Putting it in the Raft log would not have been enough, since the engine alone may be old.
- **A record names the member, not only the range.** A replica that is removed and added again is admitted by birth, without meeting the holder.
- **Trust names a life and the stopped nodes.** The node refuses it in any other life, or if a neighbour that was not named is out of reach. A request that
  is held up therefore cannot admit a disk that was restored meanwhile.
- **A learner that restarts beside a dead voter** can never be admitted. It says in its questions that it is stuck, and the leader removes it and adds it again. Nobody is called.
- **A copy that ran elsewhere.** I went through the assumptions asking which one operation on one machine could break. Starting a copy of a paused node's disk at another address could: the copy
  acknowledged writes, and the original woke, took its address back and voted as if nothing had happened. It now begins a new life when it finds that its address has been claimed.
- **I first chose the leader as holder,** since a node that is about to stop hands its leaderships over. A scenario that stopped a node just after the leader had died then stalled.
  The holder is now whoever was heard last, and the leader only has a head start of 150 ms.

## A copy from when the cluster had one node

By that copy's records its node is the only voter of every range, so recall had nobody to ask, and it elected itself. In the simulator it then served its own cluster of one for ever.
Nothing on the disk can tell this from an ordinary restart of a cluster of one, so the evidence has to come from outside.

| Option | Outcome |
|---|---|
| Mark the folder before the first join, and exit if an unmarked one is called | Misses a copy made between the mark and the first promotion, and throws away a disk that a cluster of two needs. |
| Recognise a copied file by its inode or birth time | Blind to a snapshot of the volume, and wrong for a moved folder. |
| **A sole voter listens, then recalls from every node that it knows or has heard from** | Chosen. The listening is free, since no node votes in its first 880 ms, and neighbours call ten times in that. |

The node cannot answer a stranger, whose address it lacks. So the meta leader now tells silent nodes where the meta range is, which also helps any old disk whose
`--join` has gone stale. A stranger that calls late begins a new life, which ends the harm but cannot undo it. That leaves a restore *and* a partition or a new address, which
no rule could notice. My first version also waited for known nodes that were silent, and failed the scenario in which the only voter restarts beside a dead learner. It now gives those a second. The model has no sole voters, so only the simulator checks this.

## The price

A crash beside a dead node waits for an operator, and `nodes lost` alone no longer ends that. So does a crash of all five voters of the meta range when four return, which a majority used to survive.
A range with one lost disk and one old one has no truthful way back; the old rule served it, sometimes wrongly. One scenario had such a range by accident, and its operator now takes the risk in the open.

## After a crash of every node

Three nodes with 60 ranges, killed after 150 s of writes and restarted under 1,000 requests a second, took 26 s to serve, against 2 s when idle. Each refused request worded its
error by listing the nodes awaited, which read the whole unapplied log for changes of members. Caching that list for a tick confirmed the cause. But every question from a peer, and every
check of whether the replica may stand, read the log in the same way. So `LoggedChanges` reads each entry once, for all of them.

A node also waited up to 2.3 s for the clock ceiling that its last life had logged. Skipping the wait had failed one write in eight. A clean stop now lowers the
ceiling to the highest bound that it really asked for or promised, which is at most 600 ms ahead. That wait then overlaps the 880 ms for which any starting node does not vote.

After a crash the wait stays, so the node now applies its log meanwhile.

## Measured

`TestServiceAfterEveryNodeCrashes` and `TestCleanRestartBesideADeadNode` in `test/operations` time real processes under 5,000 puts a second, from their start until every range has acknowledged one.
They ran on 32 cores shared with other work, whose load average is given. Every acknowledged write was there afterwards, but for one run whose final scan was itself refused.

| Build | Load | After every node crashes (s) | Clean restart beside a dead node (s) |
|---|---|---|---|
| The first release | about 100 | over 60 | over 60 |
| The new rule | about 50 | 2.5, 2.9, 2.3 | 0.2 to 1.2 |
| The same, with later changes to cluster time | about 200 | **5.3, 5.1**, 3.4 | 1.7, 2.0, 2.4, **3.0, 4.0, 4.0** |
| Applying the log during the wait | about 85 | 2.1, 2.5, 2.2 | 1.3 to 1.7 |

The bold figures miss the targets of 5 s and 3 s. The loads differ too much to say what the last change gained by itself. In virtual time the clean restart takes 1.2 s.

The model's quick searches take 13 s of CPU. Of the long ones, those of one range, unsynced writes, added members, splits and outages were run to the end, and found nothing wrong. A move and then a split with
two faults was given up after 11 minutes, so both orders are searched with one fault. Of the searches of moves, which an earlier form of the model passed, only the smallest have been run again.

## A stall beside an unknown learner

One seed in 85,000 never elected a leader again. A range of two voters was gaining a third, and only the learner had logged its own promotion when both voters
lost power, one to an old disk. That one took the learner's log as its floor, and could not copy it, since the log no longer reached back far enough. The other had not
applied the learner's addition, so it never asked the learner for the one entry that it lacked. A replica now also fetches from a stranger whose own request shows the better log.

## Stopping every node at once

The black-box test found an expired time served 6.7 s outside the window. All five nodes had been sent SIGTERM together, and for their whole ten seconds each handed
its leaderships to another that was stopping too. The meta range went through 260 terms. It answered throughout, but no leader lasted long enough to move the horizon.
A heartbeat now says that its sender is about to stop, and nothing is handed to such a node.

## The finer rules, at `8fa4fda2`

| By | When |
|---|---|
| Birth | The split or addition that created the replica names this life. |
| Recall | Every other voter has told it its term and the end of its log. The most up-to-date of those ends is its **floor**. Until its own log reaches that, it votes only for a candidate whose log does. |
| Token | The node stopped cleanly and recorded one voter as **holder**. The holder answers that it has seen no life of the node since that stop, and the voters that answer make a quorum. |
| Run record | Only the process crashed, and its **run record** shows that the disk is as it left it. A voter that the replica knew answers that it has seen no life in between, and those answering make a quorum. |
| Trust | An operator attests that the disk is the latest, and that the neighbours out of reach have stopped. The replica recalls from the rest. |

The voters meant are those of the newest membership that anyone has applied, and of all logged after it. Except after birth, a replica never votes in the term in which it is admitted.

If a range's only voter restarts, its disk may be from before the cluster grew. So it listens for 0.9 s, and must then hear from every node that it knows of, every node that those know of, and every address in `--join`. The meta range's members keep calling the first node's address for that purpose. If it meets other voters, it is thrown away and rebuilt.
Nothing else is inferred from silence or from an address, and an empty disk is a new node.

The run record is a file in the machine's memory, so it is never copied or restored with the disk, and a reboot loses it. It has the life, the length of the synced log, the stored epoch, and the replicas that have caught up.
The next life uses it once, and only if the folder has a log of that life, at least that long, and an epoch that is no older. A clean stop narrows it to its own tokens, and removes it once those are on disk.
Pebble's files may be older, as long as a replica's log still has every entry that they lack. If it does not, or the log is dropped, that replica must be admitted by recall.

Replicas that stay without a leader copy the best log among them, since it may be on one that is still joining and cannot stand.
