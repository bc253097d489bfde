# Part of a folder went back, and the rest vouched for it

**Found by** asking of each file in a folder what relies on its being as new as the others. Each case was then scripted in the simulator.
Random restores of any subset under traffic (`TestAnyPartsOfAFolderGoBack`) passed on the two seeds that were run before the fixes, so they are no substitute for that.

| Older part | What went wrong | Fix |
|---|---|---|
| `epoch` | The node forgot that it had sealed a small epoch, and still had its tokens. Beside a neighbour that had never heard, it acknowledged writes in the ended epoch, whose timestamps could be below earlier ones. A kill and a clean stop both showed it. | Both records have the number of the stored epoch, and are void beside a lower one. |
| `cluster` | The latest `vouched` said that the node knew of every doubt until lately, but the doubts were in the older file. A date that a step had skipped was accepted. | `vouched` names the edition of `cluster` that it needs. |
| `store/data`, from when a replica had moved away | The old tombstone made the node delete the log of the member that had moved in since. That member came back by snapshot, and used its token with no log. It was seen to take part in Raft; no wrong answer was provoked. | Loading a tombstone voids the range's token. |
| `store/raft`, after a clean stop | A newer engine can make each replica's log look whole, while the clock ceiling and the neighbours' lives are old. This was reasoned, and not seen. | The record of a clean stop has the log's length too, and one function checks both records. |

An older backlog has only committed entries, so it is harmless. Older `notices` are no worse than on a whole old disk, since no recall restores them.

**Considered.** One counter in the engine, raised at each flush, would refuse every older engine. It would miss the third case, because a snapshot is ingested without a flush.
An engine holds only committed state, so any older one is safe beside a whole log. The rule is therefore about the log: whatever may drop a range's log first voids its token.

**A wrong guess.** The first test of the `epoch` file passed without a fix. The two nodes elected a meta leader, which read the later epoch from its own records. The test now keeps that range from electing, as if it had moved away.
