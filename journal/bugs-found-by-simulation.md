# Bugs found by simulation

Of the first 200 seeds, 197 passed. The rates below are from the run that
found each bug. A seed replays only on the commit where it failed, since any change moves every later random choice.

| Bug | Seen in | Cause | Fix |
|---|---|---|---|
| **A removed replica gave stale as-of answers.** | 1 of 3,000 seeds (513 at `645ed4c`) | Its removal was logged and applied between two heartbeats. The news that the range had left the closed set went only to the new members, and the message that it was removed was lost. Its closed time ran on without the writes. | The leader remembers whom it told that the range was idle, and tells those when it is not (`c9e8f61`). |
| **`Now` returned 0**, or a few million. | 1% of seeds | After a restart a node gave its clock before that had passed the ceiling on disk. | Only clocks that have caught up count (`1d2eb04`; see [now](now.md)). |
| **Pinned history was refused as too old.** | 6 of 3,000 (520 at `645ed4c`) | A replica that was cut off when the pin was taken judged by its own clock, and the router took its word. | Only the horizon is sure to come with every pin. Between it and the window's edge a replica waits for the next policy, or sends the reader elsewhere (`c9e8f61`). |
| **A range never elected again** after a split. | 11 of 3,000 (197 at `645ed4c`) | One member caught up by a snapshot of the parent from after the split, so it had no replica of the child and could not vote. A second had an old or empty disk. Only leaders sent snapshots. | A replica with no leader sends one to a member that has none (`c9e8f61`). |
| **A snapshot was offered for ever.** | 958 at `645ed4c` | The follower already had one as new and refused. Raft took that as a failure, and still had no entries to send. | That refusal counts as success (`c9e8f61`). |
| **A range waited for the vote of a removed member.** | 1 of 5,000 | Of four voters one was removed and one wiped. The other two restarted with the removal in their logs but not its commit, which is not synced by itself. They needed three votes of four. | A descriptor names the term of the entry that made it. The removed member answers with it, which proves the commit. That was [not enough](moving-a-voter.md), and is gone. |
| **Followers supported a removed leader for ever.** | 1 of 4,000 | It answered their question with "resigned", and they dropped that as a message from a non-member. | They hear it. |
| **A follower slept through its leader's removal.** | 1 of the same 4,000 | It was still in the closed set of the leader before, whose disk was then wiped. A covered follower asks nothing. | Only the set of the current term's leader lets a follower sleep. |
| **A restarted voter waited for a log that only a learner had.** | 1 of 100,000 (54681 at `6bc36de`); none in the 100,200 before it | The leader's disk was wiped while its last entries had reached only the learner. The voter took the learner's log as the least that a candidate must have, and a learner cannot stand. | Replicas without a leader [copy the best log](changing-members.md). The first fix, which left a learner's log out, lost a write. |
| **A write was lost with four voters.** | 1 of the first 1,000 seeds that lose a disk in a change of members; none in over 300,000 before them | It committed behind a promotion, on two of the old three. One of those came back with an old disk, and asked two of the new four. | [A majority besides itself](changing-members.md). |

Eight of the ten involve a replica that is joining, leaving or missing. Six are failures to make progress, which
no check of answers would have found: they show only because each run ends by healing everything and demanding rest.

For the removed member's vote, two other fixes were considered. Syncing the commit index at each change of members leaves
the case where the leader's own disk is the one lost. Letting a removed member vote for anyone is safe going from four
voters to three, but not from three to two, where one real vote would then elect.

## Fresh seeds, and a new kind

| Bug | Seen in | Cause | Fix |
|---|---|---|---|
| **A new node crashed as it joined.** | 1 of the first 6,000 seeds above a million (1005695 at `944b4a8`) | The meta range left its leader, which was being decommissioned, between the registration and the answer. The answer had no route to that range, and the node saved it so. | Such a join is refused, and asked again (`b717a22`). |
| **A client could change no setting while one node was cut off.** | 5 of the first 600 seeds that bring back a disk from before a move | It asked first whichever node had last answered. That node used up each call's second waiting for the meta range, and so was never replaced. | A node that does not answer in time stops being the favourite (`2842050`). |
| **One wall clock moved cluster time by a day.** | 1 of 70,000 (24351 at `d61503e`) | All of that node's replicas were stopped at once to install snapshots. It then had no neighbours, and its own clock was a majority. | It steers only while a replica runs (`03e20a8`). A script and a planted fault hold that. |
| **A new leader never dropped old decisions.** | 1 of the same (37687) | It led two ranges and was never ticked. As far as we can tell, a tick put it to sleep while the turn's limit on bytes had put off the work that began its leadership. | A replica with work left stays awake (`03e20a8`). No script reaches it. |
| **A canvass waited for ever for a removed node.** | 1 of the same (38238) | Only that node and the meta range knew of the removal, and the meta range needed the canvass too. | Its own word that it has left is believed (`9d391b2`). |

The last three were not among 63,000 seeds run on the commits before, a few thousand at a time.

The new kind (`sim/backup.go`) was written because no random seed had a disk old enough to name replicas that had left. With the [canvass](changing-members.md) taken out, 20 of its first 67 seeds fail.
The second bug had nothing to do with old disks. It showed because this kind keeps a node cut off for as long as the operator needs, where a storm's faults end within 3 s.
