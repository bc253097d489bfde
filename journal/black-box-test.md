# Testing from outside

**Problem.** The simulator was written with the store, and replaces its network, disks and clocks. A second test has to use real
processes and only what users are told, run for an hour in bounded memory, and fail when the store is wrong.

## What became of an unknown outcome

A replay needs every commit's timestamp, and a client that timed out has none. It cannot be inferred from reads: a write that nobody
saw still changes what a filtered rewind does. Three ways were considered, and the last two are both built.

| Option | Drawback |
|---|---|
| New keys in each round | Ranges never merge, so an hour would add tens of thousands of them. Not tried. |
| Pin the keys for the round, and read their histories afterwards | Collection never comes near the reads. |
| Have each write also put a receipt key | Every write then crosses ranges, so the one-range path goes untested. |

Half of the keys are pinned and half have receipts. Each covers the other's gap, and the pinned half tests pins too. An acknowledgement
outranks the evidence, and a disagreement is a violation, so the store is not simply believed about itself.

## Keeping Porcupine's search short

Transactions stay within groups of eight keys, which span several ranges, and each group is searched alone. A rewind or scan over
several groups is a step in each; the replay checks that it has one timestamp. Only six workers write a group at a time. Timestamps are
promised to order a key's writes, so the model also refuses any other order, which is stricter and leaves little to search. No search
has timed out. The price is that no transaction is wider than eight keys and a receipt.

## Does it catch anything?

Faults from `test/planted` were built into `ebb` with `-overlay` and run with `--ebb`, for 80 s unless said. Most of these runs came before the
last changes to the mix.

| Planted fault | Result |
|---|---|
| Closing past a prepared transaction; closing past a write in flight; a current read passes a prepared transaction | Wrong read, round 1 |
| Dropping a decision early | Lost write, round 1 |
| A retry does not look for its first try | Applied twice, round 1 |
| Conditions ignore writes in flight; a rewind leaves the cache as it was; a filtered rewind goes all the way back | Wrong conditions and reads, round 1 |
| A split leaves markers with the left half | Wrong read, round 1 |
| Skipping one range in a rewind | Wrong read, round 3 |
| Collecting under a pin | A pinned scan was refused, round 1 |
| The window is never checked (planted by hand) | Expired time served, round 1 |
| Voting from an old disk | A node panicked, round 2 |
| Skipping one range in a scan | Missed at first, since the fault is in the client. Wrong read in round 1 once the test itself was built with it. |
| Serving after the lease ends | See below |
| Voting against a supported leader | Missed in four rounds, and not tried again |
| A read across ranges takes no locks | Missed in one round, which was cut short as told below. It is in the client too, and needs clocks that disagree. |

**The lease fault took three guesses.** It survived 3 rounds. Cutting a node off with half of its clients, so that some keep asking
the old leader, did not catch it in 9 rounds. Adding fast readers that never write did not in 22, nor in 2 rounds of nothing but that
fault. The reason is a second defence: a client sends the highest timestamp it has seen, and a leader will not answer below it. Any client
that has lately heard from any node is safe. With 60 clients that each read about once a second, the same 2 rounds caught a stale get, 0.9 s
into a partition. In the ordinary mix of faults it then took 16 rounds: a get, again 0.9 s into a partition, missed an acknowledged rewind.
So a short run says little about leases.

## Rights, a hot key and large ranges

With `--secure`, three users work beside the administrator and also try what they may not. A forbidden write carries the same evidence as any
other, so one that lands is noticed even if its client heard nothing. Each kind of call has a client to itself, or a permit for one timestamp would excuse
a look at the past. A fourth user is added and removed before each round. It is new each time, because a node on an old disk goes by the users of that disk's day.

One call in 25 was an `Update`, from teams of six, which is little of a queue. With eight more clients on one key, 378 updates in 77 s rested on a write in flight.

| Planted fault | Result |
|---|---|
| The past needs only `read`; only a transaction's first write is checked | Forbidden call served, round 1 |
| Permits are not honoured | Allowed call denied, round 1 |
| A claimant is shown the wrong value | Wrong condition, round 1 |
| `Update` returns its function's error unconfirmed | Missed in two short rounds. [A scenario](bugs-found-by-review.md) catches it. |
| A kept page is recycled; the wrong blocks are skipped; a scan loses keys where it is cut | `TestLargeScansUnderFaults`. It missed the last until its keys were numbered without gaps. |

## Power loss on one machine

**Problem.** The node makes its `fdatasync` calls through code of its own (`internal/storage/blocking`), which the simulator replaces and SIGKILL never tests.
The only run with real power loss was on five machines, before that code existed.

| Option | Outcome |
|---|---|
| Trace the calls with `strace` | Done once. It shows that the log is synced before an answer, and nothing of what a restart finds. |
| A file system of our own, by FUSE | Not built. It would test our idea of a file system again, as the simulator does. |
| **Shut ext4 down without flushing** | Chosen. It is the real kernel, and the binary is the one that ships. |

The process is killed first. One that outlives its file system sees I/O errors and exits, which no real power cut lets it do.
A sync of an image in memory is over too soon to catch a node that answers before it, so some cuts follow a stall (`FIFREEZE`).

I expected a build without `fdatasync` to lose a write at the first cut. It failed every run, but in three runs of five it left a range without a leader
before any record could be checked, and a build whose every `fdatasync` did nothing would not even restart. So `test/planted` runs such a fault again until the checker itself
reports a lost write. The other two runs had 268 and 985 violations.

The recorded run writes a few megabytes, so no memtable fills. `TestPowerLossUnderHeavyWrites` is for the syncs of tables, blob files and snapshots.

## A slow request was called malformed

A run with `--etcd` at `d61503e`, on a machine with a load of 140, failed in its seventh round with an error of no documented kind. The node had a get's headers,
and its body had not come by the deadline. The node reported every failure to read a request as `InvalidArgument`, which tells a client never to try again.
Now only bytes that do not decode are (`9c4404c`). The simulator has no gRPC, and earlier runs of this test had passed with the bug.

## Where the test was wrong

None was a wrong value. The first two showed as "expired time served".

- The key that "nothing pins" was pinned by the test's own scan of it, whose release was lost in a partition. The saved pins showed
  it. Each such read now has a key of its own.
- After all nodes had been down for 12 s, with 6 s of retention, times 15 s old were served. The window's edge moves at most twice as fast as
  real time, which the list of promises did not say. The check now follows that edge, from the moments at which the meta range answered. With
  no outage it asks what it did before.
- A user with rights below key 10 read keys 9 and 10 at an expired time, and was told "too old" where the check wanted "denied". A random split had just put key 9
  in a range of its own, and that share of the read, which was allowed, failed first. The checker is unchanged; that user now asks only for pinned times.

## Load and faults compete

At 23 faults a minute, with calls that waited up to 2.5 s, most workers were stuck on some unavailable range, and about 350 answers a second
were checked. Timeouts of 50 to 250 ms were worse on a busy machine: 240 a second, and nearly half of the calls failed. With 150 to 500 ms, one call in
six waiting longer, and about 15 faults a minute, it was 530. The machine was shared, and its load differed between these runs.
