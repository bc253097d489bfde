# Old disks: recall in place of a counter

*[The restart rule](restart-rule.md) supersedes this in part: a replica now asks every other voter, and a clean stop leaves a token.*

**Problem.** A node may come back with a copy of its disk from a minute ago. It has then forgotten entries that it
acknowledged and votes that it cast, and it cannot tell.

**First design: a counter.** Each store keeps a durable counter that rides on its acknowledgements, and neighbours
remember the highest that they have seen. Working through it showed a hole. A and B commit a write. A restarts, and has
lost the counter that it last saw from B, unless it had synced it. B returns old, passes the check, and elects C, which
never had the write. Closing the hole means syncing the neighbour's counter before acknowledging: a second fsync in
series on every write.

**What is built.** The Raft logs already hold that evidence, durably. A restarted replica asks the other voters for their
terms and last entries, and from then on votes as if its log were as long as the longest and as if it had voted in their
terms. It needs one witness from every quorum that it could have been in, which takes a majority besides itself
([why not fewer](changing-members.md)). Nothing is added to a write, and a node with an
old disk catches up in place instead of being rebuilt. The cost is a few messages for each range at a restart.

**What else had to be true.** Each of these came from trying to break the rule on paper.

- *Membership may have moved on.* Witnesses send their applied descriptor and any in their unapplied log, and the rule
  must be met for the newest of them. A removed replica leaves a tombstone, so that "I was removed" differs from "I never
  had it".
- *A replayed split makes a child* in which the earlier life may have voted. A child skips recall only if its split is
  beyond every witness's log.
- *With five voters the leader need not be a witness*, and could still count a forgotten acknowledgement. So a leader or
  candidate drops what a peer has said once it has been silent for 1.3 s, and answers count only if asked for after that.
- *Raft never lowers what it believes a follower has*, and a heartbeat's commit index would make an old disk apply the
  wrong entries. Heartbeats carry the entry's term; a follower that lacks it says so, and the leader starts a new term.
- *An answer can outlive what it reports*: a witness may crash and lose an unsynced entry. Answers are renewed until the
  replica has caught up, or it would wait for ever.
- *Lives cannot be ordered by anything on disk.* A peer's new life is adopted when it echoes a heartbeat sent after the
  last adoption.

**Waiting less.** I looked at letting a leaseholder vouch alone. With three voters it helps only if one is down and the
other restarts within the length of a promise, and with five it lets two leaders win one term. It is not built. The price
stands: one replica down and another restarted means waiting, until the first returns or is declared lost, which has [its own rule](excusing-the-lost.md).

**What I got wrong.** I let only leaders send snapshots. A member that missed a split has no replica and cannot vote, so a
range could be left unable to elect the leader that would have sent it one. The simulator found that in 12 of its first
3,000 seeds. A leaderless replica now offers its own state.
