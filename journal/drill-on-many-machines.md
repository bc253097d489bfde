# One load and one ledger from many machines

**Problem.** Each load machine drew from a Zipfian distribution of its own, so thirty made thirty mild hot keys. The ledger ran from one machine, which staged 6,300 bad transactions a second, and three million took eight minutes.

## One distribution

| Option | Why not |
|---|---|
| Any worker sends any key | A key's judge must see all its writes. The records would have to be merged, at 250,000 writes a second. |
| Draw from the whole, and discard others' keys | Exact, but each request costs as many draws as there are workers. |
| **Deal the ranks to the workers in turn; each weighs its first 64, and shares the tail evenly** | Chosen. A worker with hotter keys sends more. A test compares twenty workers' counts with one's, rank by rank. |

Two things still differ from a single client: a transfer is between two accounts of one worker, and each worker has its own ascending keys.

## One ledger

Each worker takes a contiguous block of tenants, so it reads its books as seven spans and replays its own journal. Dealing tenants in turn, as the plain drill deals accounts, would have made every worker read everything.
The repair is still one rewind over all blocks. Its lists of kept and discarded transactions are checked by count and checksum, which add up across workers.

## Staging

Only real writes count, since the index of changes is part of what is measured. On six local nodes, 200,000 bad transactions:

| Order of tenants | In flight | Time | Servers' CPU for the whole drill |
|---|---|---|---|
| Scattered | 512 | 9.0 s | 163 s |
| Runs of 256 neighbours | 4,096 | 4.7 s | 86 s |

Neighbours share their four ranges, so the coordinator commits them as a group. The runs are themselves scattered, so every range is still damaged throughout the deploy.
One sweep through the tenants would be cheaper again, but would put each range's damage in one moment, which flatters a count by slices of time. Scattered stays the default.

The drill also no longer teaches its clients every route before it starts. That had hidden what a new client costs.

## Sixty-four workers

Two things that nine workers hid would have grown with the square of their number. At a meeting each read the others' keys in turn, which is a second for 64 at 15 ms, and they left it at different times. They now wait on one scan of a roll.
And each read every other's histograms, about 2 GB in all through one node after three minutes. The leader now adds them up and hands out the sum. Both sizes are arithmetic, done before the large run.
