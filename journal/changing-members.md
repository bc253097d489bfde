# Losing a disk in a change of members

**Problem.** The best log of a range can be on a replica that cannot stand: a learner, or a voter that has not heard of its promotion.
The others then cannot win either, because they need its vote, or because a restarted voter [demands](old-disks.md) a log as long as its.
Plain Raft waits for the old leader. If that leader's disk is gone or has gone back, the wait never ends.

We knew of it from one seed in 100,000 and from a script. A second script showed that it needs no lost disk at all. With four voters, the leader
down and the newcomer unaware of its promotion, three live replicas of four had no leader until the fourth came back.

## Options

| Option | Outcome |
|---|---|
| Leave a learner's log out of what a restarted voter demands | Built (`8902ca4`). It [lost a write](bugs-found-by-review.md). Narrowed to three voters, it left the stall. Removed. |
| Tell the learner that its promotion committed | Not built. In the script with two voters, the only replica that knew has forgotten. Nobody can tell it. |
| Let a learner stand once its promotion is in its log | Not built. The Raft library changes members on apply and refuses a learner's campaign. Mixing the two rules needs a new proof of Raft itself. |
| Send nothing behind a change until it has applied | Not built. The learner may still be the only one with the promotion. |
| **Replicas without a leader copy the best log** | Chosen. It never asks who is a learner, and changes no rule of voting. |

After 500 ms without a leader, a replica tells the members and its witnesses where its log ends. One that is ahead, and has no leader either,
sends what follows (`consensus/relay.go`). Then every voter has a log as good as any that it must match, and an ordinary election follows.

## Why copying is safe

Any log is a prefix of the log of the leader that wrote its last entry. Say that the sender's last entry has term S, and the receiver's has term R.
The receiver takes entries only if S ≥ R, and only where they join its own log, as with any append. It first raises its term to S. It acknowledges nothing.

- *Nothing committed is replaced.* If S = R, both logs are prefixes of one log, and nothing is replaced. If S > R, whatever the receiver has helped to
  commit was committed in a term up to R, since a leader counts only replicas that have an entry of its own term. The leader of S had all that, so no
  conflict lies there. This holds for each message, so a copy may stop half way. Entries that the receiver merely knows to be committed are refused by index.
- *Nothing is committed by copying.* Only a leader counts, and only acknowledgements. The sender's commit index is passed on, as a leader's would be. That
  keeps the library's rule that a log with two changes of members knows the first to be committed.
- *No leader is misled.* A leader may believe that the receiver has entries which are now replaced. So replacing entries ends the receiver's term. Merely adding
  entries does not: on slow disks that could unseat each new leader before its first append was heard.
- *Leases are untouched.* A replica that supports a leader neither asks nor takes.

An entry that only a learner had may now commit. Its client was told "outcome unknown", or is still retrying.

## The lost write that the new seeds found

Within its first 1,000 runs, the new kind of seed found a lost write in the code as it stood, and not in the rule for learners.

Members change on apply. So a leader that has logged a promotion still commits by the old quorum, later entries too, until it has applied it.
A, B and C promote D. A commits the promotion and a write behind it with B alone. D gets the promotion and the commit index, but not the write.
B returns with an old disk, hears from C and D that the members are now four, and finds that those two meet every quorum of four. They do not meet {A, B}.
B votes for C, and the write is gone.

Raft is safe there because quorums of neighbouring memberships overlap. Witnesses must borrow that: they are now **a majority besides the replica itself**,
which is a quorum, and so meets every quorum of the membership before. For an odd number of voters nothing changes. For four it is three witnesses in place
of two. Older memberships need nothing: a witness that has applied a change has every entry before it, and no leader or candidate that can still succeed is two changes behind.
The price is that a restart during a move waits for one more node, as it would with three voters and one down.

One more gap was found on paper. With up to four voters a restarted replica takes the first answers that it gets, because whoever counted on its forgotten vote
is a witness too. A member that has been removed but does not know it is no witness. So a member with its own removal in its log no longer stands.
That would have been a new stall, had the others not been able to copy its log. It still was one where the entries had left that log: I had argued that
copying never needs a snapshot before adding this rule, and did not go back to the argument. A second reading found it, a script reproduced it, and such a member now sends one.

## Reaching it in the simulator

Random faults rarely fall in the few milliseconds of a change, values were too small to be sent behind one, and no cluster began with two nodes.
One seed in eight now waits for a change of members (`sim/reshuffle.go`). It lets each member hear a different part of it, writes 300 KiB behind it,
wipes or rolls back one member's disk, and restarts or silences others.

| Rules, on 2,000 such seeds | Wrong answers | Stalls |
|---|---|---|
| As in `8902ca4` | 10 | 16 |
| With the learner's rule narrowed to three voters | 0 | 28 |
| With copying, but only two witnesses out of four voters | 1 | 0 |
| As built, on 20,000 (`a851c49`) | 0 | 0 |

The loss with four voters is still rare in them, so it has a script (`TestOldDiskAfterAWriteThatTheOldMembersCommitted`). Both losses are planted faults.

In 1,500 seeds, 929 relayed messages were taken, and only 13 of them replaced entries. None had to search further back for the point where two logs agree.
So `TestBetterLogIsCopied` tries every pair of short logs. It and `TestLateRelayTakesNothingAway` failed for each of seven rules of copying that I took out in turn.

Later runs of these seeds found two more faults.

- **A range went down to two voters** (seed 225076 at `2462d61`), and then lost a disk. While one removal was under way the planner chose another, and repeated that order once the
  first had applied. The planner and the leader now both refuse to leave fewer than three, and every simulated run checks for it.
- **A leader and an old disk spun** (208068 at `5dce30f`). The follower rejected an append that it had once acknowledged the start of, and Raft sent it again at once, until the next heartbeat.
  With repeated packets that never ended. The leader now ignores such a rejection.

How a voter leaves, which these seeds also put to the test, is in [moving a voter](moving-a-voter.md).

## Showing that the scenarios can fail

The three scenarios of a promotion had no planted fault, so when the timing of their set-up changed nothing showed that they still bit. Two of them fail without
the copying of logs, and the first loses its write if a learner's log is also left out of the floor. Those are planted now. `TestEmptyDiskWhileALearnerIsAhead`
passes without the copying, under 100 seeds now and under 30 on the second release, so the change did not weaken it. It only shows that this history is served.
