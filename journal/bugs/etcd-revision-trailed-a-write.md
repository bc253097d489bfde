# An etcd revision trailed an acknowledged write

**Found by** an independent test that used Ebb from outside, on twelve idle nodes.

**How it showed.** After a put, an empty transaction at another node gave a lower revision in a quarter of the tries, and a read at that revision had the old value.

**Cause.** A call that read nothing of the present took its revision from the node's own clock, which had not heard of the write.

**Fix.** An empty transaction and a compaction ask the timekeepers, as `ebb now` does. A read at a revision gets its header as a read as of now would, so it falls back on its ranges' leaders.
`Status`, `MemberList` and logins keep the node's clock. They must answer without a quorum, and etcd's give the member's own revision too.

**Cost.** One round for each of those three calls. Without the timekeepers, a read at a revision now needs its ranges' leaders.

**Test.** `TestNoRevisionTrailsAnAcknowledgedWrite`.

**The fix caused a bug,** which an independent test of the clients found. A transaction that read only at a revision asked the timekeepers too, and so failed without them. It now does as such a get does.
That test also found that each new watcher waited a second for the missing timekeepers, and held up its stream. After one such wait, the next are 20 ms. `TestReadsOfThePastGoOnWithoutTheTimekeepers` has both.

## Current reads

**Found by** reading the code for the same mistake. It did not show while all clocks agreed.

**How it showed.** Two of twelve nodes had clocks that ran 4% fast. In 6 of 888 rounds, a get or an STM's first read gave a revision that lacked a put which had been acknowledged in another range. Three nodes did not show it.

**Cause.** The revision was the leader's own time, which need only be past that range's writes.

**Fix.** Before a get, or a transaction whose first branch writes nothing, the node hears one round of the timekeepers. The leader then reads no earlier than that. None of 824 rounds missed a write.
A serializable get skips this, as in etcd. If the round takes over 100 ms the read goes on without it, since reads must work where writes cannot.

**Cost.** One more round trip for each such read, shared with the node's other calls. Without a quorum of timekeepers, each waits for up to 100 ms.

**Test.** `TestRevisionOfACurrentReadHasOtherRangesWrites`.

An independent reader then saw that a transaction which reads only at a revision no longer heard from the timekeepers, as a get does. It does so again, and `TestRevisionOfACurrentReadHasOtherRangesWrites` has the case.
