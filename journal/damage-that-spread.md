# Reporting the transactions that relied on the damage

## The problem

A repair takes back a bad invoice and leaves the fee that a good service charged after checking that the invoice was there. It takes back a bad deposit, and leaves the withdrawal that the deposit allowed.
The only report was of keys left below zero. That misses the fee, and misses the withdrawal once a later deposit has covered it.

## What to report

Every transaction that read a damaged key would be most of them, since busy balances are read all the time. So the report has only those whose condition **would now fail**,
on the replay of the key's earlier writes as the rewind leaves them. That needs the condition itself, and not only its key.

## Where conditions are kept

| Option | Why not |
|---|---|
| A record beside each key that is only read | The report is then local to each range. But a read becomes a write to another range, with its own place in snapshots, backups and collection. |
| The client adds them | Old programs would record nothing, and a new one would be refused by an old cluster. |
| **In one version of the transaction, added by the node that it reaches** | Chosen. It rides on a write through locks, groups, the log, snapshots and backups, and goes when that version does. |

The report then takes two steps, and reads every version since the rewind's time. That is the right side to pay on: it is asked for once an incident, and writes are made all day.

Three choices keep the cost down. A condition on a key that the transaction overwrites is dropped, since it builds on that key; the model checks all conditions, and agrees that those never fail.
A guard is kept on the add that it guards, without a key, in about 10 bytes. A transaction without conditions costs one pass over its writes.

The limit for recording by default was 3% of the billing mix's CPU. Before and after, in turn on one idle machine, with three nodes of two cores at saturation:

| | Before | After |
|---|---|---|
| Server CPU for an operation, µs | 59.1, 43.4, 44.2 | 67.0, 42.9, 42.8 |
| Allocations for an operation | 20.1, 19.8, 20.1 | 20.5, 20.5, 20.2 |

The host was short of CPU during the first pair, above all during its second run. In the others the cost is below the noise. Noting a guarded transfer's premise takes 88 ns and one allocation by itself.
The search has not been timed on a large incident.

## What went wrong on the way

- The first version kept the value of an equality. A fee would then have held a copy of an invoice's value long after the invoice was erased. "As it was then" is the same test without the copy.
- It also listed every kept condition to whoever could read the version, which showed a narrow user the names of other keys. The asker now names the keys that it cares about, and needs the right over them.

## Not built

Taking back the fewest transactions is a sweep forward in time, since each one that goes can mend or fail later guards. The list is only the first step of that, and can be too long.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

For this, one version of each transaction keeps its conditions, for as long as that version exists. They name keys, but never hold a value that a key was required to equal.
Conditions on keys that the transaction itself puts or deletes are not kept, since it builds on those. The list says what it could not see:

- what a program learnt from a get, a scan or a transaction's reads, and why a transaction took its second branch;
- transactions from before cluster version 4, and those that only deleted spans;
- conditions past the first 512 bytes of a transaction, which it counts;
- transactions that wrote outside the rewind's spans, if you may not read the history of all keys or that is gone;
- the conditions that a cut transaction had on a key that it overwrote, though it names such transactions;
- for an undo, transactions from before the rewind that it undoes, if that history is gone.

In the last four cases, or if the search ends early, JSON has a line with the member `unseen`.

A condition on when a key was written, on a span, or on a value of over 64 bytes counts as failed if the key would have held anything else.
The search reads every version since the rewind's time, or for an undo since that of the first rewind in its line. It ends at 100,000 transactions.
