# Rejoining after a crash: the run record

This adds a fifth way to be admitted to [the restart rule](restart-rule.md).

**Problem.** A process that crashed beside a dead node could not tell its disk from an old copy, so every range that the two shared waited for an operator: 208 of 8,352 among 30 nodes, and 835 during the outage of a zone.
Each of those ranges had two good disks. The target was to rejoin in 3 s, and still never to trust an old disk.

## The rule

A running node keeps a record in a tmpfs. It has the life, the length of the synced log, the last turn, the neighbours' clocks, and each replica that has caught up, with its voters.
If the next process finds a log of that life and at least that length, each listed replica has a token. Any of the listed voters may vouch for it, by answering that it knew no life in between. The other conditions are a clean stop's.

A clean stop must name a single holder, because its record is copied with the disk and two copies could each find a voter. A run record is never copied and is used once. So a life in between can only have run on another machine, where it needed a recall, and that met every voter.

## Options

Each was searched in `test/models/restarts`, with the states visited before the first wrong one.

| Option | Outcome |
|---|---|
| The machine's boot id and the record are enough, and nobody vouches | Wrong in 48,000. The disk is copied to another machine and runs there, and then the first machine starts its node again. |
| The record is in the data folder | Wrong in 26,000: two lives use it. |
| The log's length is not checked | Wrong in 1,000: a backup is restored without a reboot. |
| Every replica is listed | Wrong in 1,600: an old disk is killed before it has caught up. |
| A replica is listed before its next sync | Wrong in 15,000. |
| A voter that was added later may vouch | Wrong in 152,000. |
| Changes of members are ignored | Wrong in 128,000. |
| One holder, as for a clean stop | Not built. It would have to be chosen again whenever a neighbour fell silent, and fails if the holder dies with the process. |
| **Any listed voter** | Right in 160 million states, with splits, moves, added members, five voters, delayed requests and unsynced writes. |

I expected the fifth row to fail by losing entries. It failed by losing a *term*: the replica had recalled a term in which it may have voted, and had not yet written it down.
The clean stop had a gap of the same kind, since the term reaches the log only in the replica's next round of work, which a stop could come before. Both now ask for the term to be in the log.

Three things came from the code and not from the model.

- **A clean stop voids the record first.** Otherwise the record could admit one life through any voter, and a copy of the disk another through the holder.
- **An older engine beside the latest log** passes every check above. A replica whose log no longer reaches back to its engine gets no token. [Other partial restores](bugs/part-of-a-folder-goes-back.md) needed more.
- **A snapshot with memory does copy the record.** So it has the last turn and the neighbours' clocks, and the next life looks for the [signs of a revert](reverts.md) as the running process would have. The monotonic clock runs on across a crash, so the limit is the same 0.6 s.

## What it rests on

1. No vote or acknowledgement leaves, and a leader does not count its own entry, before both the sync and the store of the log's length.
2. A leader announces no commit beyond what it has synced itself.
3. Nothing restores a tmpfs but a snapshot of the whole memory.

The second matters to any attempt to take a slow leader's disk out of the tail by committing on the followers' word. It used to be needed only for an operator's trust. Now a kill is enough, and the model loses a write in 329,000 states with no operator:
B acknowledges an entry, goes back to an old disk and asks C. C then gets the entry, and A commits it unsynced and is killed. B asks A, C vouches for A, and those two elect without the entry.
Such a design must have the record say which entries a leader has sent and not synced, and give those replicas no token. The model's `commitUnsynced` is the place to try it. [Two disks](two-disks.md) found another way.

## The cost

Each sync and each packet store one number in mapped memory. The clocks are written once a second, and the list only when it changes.

The manual's remedy after a revert with memory was SIGKILL, which forced a recall. It no longer does, so the remedy is now to reset the machine.

## Measured

`TestKillsBesideADeadNode` in `test/operations`: one node of three is dead, and the others are killed in turn under 5,000 puts a second. All 800 ranges served 1.95, 2.12, 2.26, 2.31, 2.48 and 2.48 s after the start, at a load of about 15 on 32 cores.
No put failed or was lost. The wait for the last life's clock ceiling alone is up to 2.3 s. The shipped unit waits 2 s more before it restarts a node.

## What is left

- A machine that crashes still needs the dead node or an operator. So do two processes of a range that crash together, since a voter remembers lives only in memory.
- A replica is listed within about two seconds of catching up, and a life that crashes sooner breaks the chain.
- The model has no kill of a node while a clone of it runs. The simulator's storms can draw both.
