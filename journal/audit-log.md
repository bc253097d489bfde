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
