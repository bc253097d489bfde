# Where the audit log lives

## The problem

Only rewinds and erasures recorded who asked for them. Nothing said who had granted a right, released a pin, shortened the retention or trusted an old disk, from which machine, or who had read the past.
The log had to match the changes one to one through retries and crashes, and cost gets and writes nothing.

## Options

| Option | Verdict |
|---|---|
| A file on each node | Not built. A reader would ask 300 nodes, a wiped disk would take its part along, a backup would lack it, and a retry at a second node would log twice. |
| Keys in users' ranges | Not built. A rewind of everything would reach them, and a change to the records could not commit with its entry. |
| The meta range, in the change's own transaction | Chosen. The receipt that makes a change happen once does the same for its entry. The cluster version comes with the receipt's read, so there is no further round trip. |

Keys are a time and a random number. A counter would make all changes conflict, and a recovered meta range could issue its numbers again.
The entry for a rewind's commit is written without any read, since writers are fenced then.

## Changes without such a transaction

Splits, `nodes trust`, `ranges recover` and five more are not one write to the meta range, and some exist for when it is down. That took four designs.

1. Save the entry on the node's disk, make the change, and try for 500 ms to deliver it. The storm's first seed lost one: a split was acknowledged, and a node's disk was wiped 0.7 s later.
2. Also hand it to another node, and withhold a split's acknowledgement until somebody has it. `TestCleanRestartInTheMiddleOfASplit` then failed in 100 seeds of 100: its leader is cut off just as the split commits.
3. Put a split's entry on a second disk *before* it begins, as of unknown outcome, and always acknowledge. One seed in 120 left an acknowledged split as unknown, with a disk wiped 0.4 s later.
   No fault was in force at the acknowledgement, so the likely cause is a caller whose 30 ms left no time to deliver the outcome.
4. As 3, but a failed delivery wakes the flusher at once. 160 seeds pass, that one among them.

[Later](bugs/some-changes-can-miss-the-audit-log.md) every node came to be asked. The emergency commands still rely on one disk if no other node answers. Refusing them would keep the cluster down for the sake of its log.

## Reads and refusals

An entry for each would let anyone who can reach the port fill the meta range. They are counted in memory under words that a caller cannot invent, and merged across nodes by minute.
Without that merge, one feed polling 300 nodes would leave an estimated 65 MB a day.
A denial's message is not kept, because it names a key, which may be erased later. Nor is the name given with a failed login, which is sometimes a token.

A node cannot tell a current scan's second page from a read of the past. Sparing recent timestamps would let a reader hide, so both count.

## Bounds

Dropping the oldest entries would let a user erase a prefix, and then renew a pin until the evidence was gone. So room is taken from the largest pair of user and action.
A limit of 400 days was planned and left out, because one step of the clock would have emptied the log.

## Wrong guesses

- The front door first overwrote the source on every client's connection. But a node connects *as a client* for its HTTP callers, so they all got the node's address. The console, which uses the peers' connections, was right.
- The log went into backups like any other record. But `backup run` is itself logged, so every increment copied all the records. That entry and the counts now wait for up to an hour. Beside a full log, an increment adds 4 KiB.
- A source on the wire takes a request off the quick decoder. So it is left off current gets and transactions that have no login, where it could never be logged.

## Figures

Three nodes on eight crowded cores, before and after afaa2b49, alternately. They show no more than that the cost is below the noise, except for splits.

| | Before | After |
|---|---|---|
| Billing load, server µs an operation | 119, 117, 121 | 106, 124, 113 |
| Adding a pin, ms | 9.0, 10.9, 10.2 | 9.6, 14.6, 8.4 |
| A split by command, ms | 6.6, 7.5, 8.6 | 10.4, 14.8, 8.2 |

`BenchmarkNoteRequest` on eight threads gives 1 ns of wall time for a current get, and 105 ns for a read as of a time, whose count takes one mutex. Neither allocates.
`ebb audit --json` lists 19,106 entries in 0.19 s, and a full log of large ones in 0.25 s. A flood of 5,000 pins with reasons of 4 KB lost its own oldest 1,073, and an earlier split stayed.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

| Actions, by first word | Entries |
|---|---|
| `rewind` | A rewind or an undo has one as it starts, and one as it commits, fails or is cancelled. |
| `fix` | A fix, or a restore into a running cluster, has one as it starts, and one as it commits, fails or is cancelled. |
| `erase`, `check`, `freeze`, `pin`, `feed`, `user`, `settings`, `backup`, `node`, `ranges`, `split`, `clock`, `timekeepers`, `init`, `restore` | Each call that is carried out has one, even if things were so already. |
| `read` | Reads as of a time, history, diffs, previews, feeds, watches, reads of a backup's rows and listings of this log are counted. So are the short pins that scans and previews take for themselves. |
| `forced` | Writes that are forced are counted, even if they fail or reach no counter. The keys' histories have what was written. |
| `denied`, `login refused` | Refusals for lack of a right or of a valid token are counted. |

An entry names the user, the IP address of its connection, and the protocol: `native`, `http`, `console`, `etcd`, or `gateway` for any that came through one. A call that another node relays keeps them.

The log holds no token, value or `--where` expression. A change names the spans that it was given, up to 2 KiB, and they stay after an erasure. A count names no key.

Eight have no such transaction: `init`, the `restore` of a new cluster, `split`, `ranges recover`, `node lost`, `node trust`, `clock step` and `timekeepers replace`. Several of them must work while the meta range is down.
The node saves their entry on its disk before it begins, and passes it on when it can. If it crashes in between, the entry says "outcome unknown".
Before it answers, it gives the outcome to the meta range, or else to any other node that answers within 1.5 s. If the caller's time runs out first, the outcome is unknown. A split does not even begin until one of those has its entry, so one that fails may be listed as of unknown outcome.
So an acknowledged action's entry survives the loss of any one disk, unless no other node could be reached. The action goes ahead even then, since it may be what ends the outage, and the node passes the entry to the first other that it reaches.
A node keeps at most 1,000 entries for the meta range, and writes any more only to its own log.

Counts are of requests, by user, address and minute. A scan makes many, and the later pages of a current scan count too, because they name a time.
A node passes its counts on about every 5 s, and less often in a large cluster: every minute with 300 nodes. They go under the minute of the first of them. A node that stops loses those that it holds, and a retry may count some twice.
Between two such times a node tells 16 addresses apart for one user and kind of request. Further ones share an entry without an address.

Changes may take 16 MiB, which is about 100,000 entries, and counts as much again. Nothing is dropped for its age.

Every backup holds the log, though counts and the entries for `backup run` may take an hour to reach an incremental one. A restore brings back all that the newest backup has, whatever `--at` says.

## The finer rules, at `8fa4fda2`

The audit log is in the meta range, so it is replicated and backed up, and no rewind reaches it. An entry gets there in one of three ways.

- A change to the cluster's records, such as a grant or a pin, stores its entry in the same transaction. So the entry exists exactly if the change was made, and a retry adds no second one.
- A few changes, such as a split or `ebb nodes trust`, have no such transaction, and some must work while the meta range is down. The node saves the entry on its own disk before it begins, and passes it on when it can.
- Reads of the past and refusals are too many to list. Each node counts them in memory, and adds its counts to the log from time to time.

The meta range's leader keeps the log within its size. It drops the oldest entries of the user and action that take the most room, so a flood of one action cannot push out the record of another.
