# Checking every answer at full speed

The drill has to judge hundreds of thousands of answers a second, over tens of millions of keys, without asking the
store what is true. A general linearizability checker searches for an order. Ebb states the order, since every answer has a
timestamp, so the drill only has to check that the stated order is a possible one.

**Judge at once, by remembering what was seen.** The first sketch kept each read in a queue until every write that overlapped it had been
acknowledged. That needs a watermark, a queue for each shard, and memory that grows with a stall. It was not built. Instead
each version remembers the highest timestamp at which a read returned it, and a write that later lands below that is the wrong answer. The
verdict is then the same in any order of arrival. The one queue left is for reads of the damaged spans while a rewind's timestamp is still unknown.

**Unknown outcomes are fixed by whoever sees them first.** Keeping both outcomes of every such write would double the states of a key each time, and
a hot key collects thousands in one failover. A value names its write, so the first read to show it settles it. Before a rewind is replayed, the drill
reads the history of just the keys still in doubt. Either outcome is accepted there, and must then agree with every other answer.

**Values are computed.** A version in the record is 24 bytes with no pointers. Checking a row's key and 256 bytes takes 72 ns (`BenchmarkCheckRow`), which is the only
checking inside the timed scan. Against a store that costs nothing, two cores offered and checked 600,000 requests a second at a p99 of 1.7 ms
(`BenchmarkGenerator`, on a busy machine; one of the nine settings had a p99 of 128 ms, which we did not explain). The same benchmark shows a floor: at 5,000 a second the
median is 0.55 ms, because the pacing goroutine's timer wakes late. So the one-request-at-a-time figures come from a plain loop.

**Many machines swap checksums.** A worker knows only its own keys, and the timed scan must reach one client. Having each of thirty workers scan everything would
multiply the load by thirty. The reader sums a hash of each row by owner, and each owner compares that with its record. Its own rows it compares one by one, for a message that names the key.

## It can fail

Four one-line bugs were put into Ebb, and the drill was run on 20,000 invoices.

| Bug | Wrong answers |
|---|---|
| The cache of latest values survives a rewind | 1,058 |
| The filter is ignored | 1,246 |
| Untagged versions are left out of the list of discarded writes | 354 |
| Settling writes its versions one microsecond late | 137,470 |

## What we got wrong

- With 1 MiB values the drill called a discarded version missing. Ebb had counted it and not listed it, as it does past 4 MiB of one key, and the drill ignored the count.
- Verifying one rewind of 100,000 keys once took 50 s. The drill was waiting for every write in flight, and transfers were queued on a hot account. It now waits only for the keys in question.
- Under overload it reported 430,000 operations a second, having divided by the time in which they were offered. Once its backlog was as long as the timeout it also sent each request with no time left, so an idle cluster served nothing.
- The ladder stopped at its first miss. One slow half-second ended a search at 4,500 a second, and the next cluster on the same cores reached 60,000. Trying a rate again until it passes would flatter, so it looks one step higher instead.

## The phases, at `8fa4fda2`

| Phase | What happens |
|---|---|
| load | Random accounts get ten invoices each, with 32-byte keys and 256-byte values. |
| warmup, calm | Traffic starts at `--rate` and runs until the end. They last `--warmup` and `--duration`. |
| checksum | With `--checksum`, every key is read as of one pinned time from each of the three replicas. If retention is 5 minutes or less, the second and third readings wait until that time has left the window. |
| deploy | A deploy tagged `deploy-4711` overwrites (80%), deletes (10%) and creates (10%) `--corrupt` invoices, at `--deploy-rate`, or as fast as busy nodes let it. |
| find | With `--filtered`, activity finds the deploy's first write, and a diff summary and a preview follow. |
| read | One client reads all the damaged spans as of before the deploy, in key order. |
| rewind, settle | The drill rewinds, and waits while the replicas settle that, for at most `--settle-wait`. |
| undo, rewind again | Each is verified at once, without that wait. With `--filtered` the second rewind is an undo of the undo. `--repair-only` leaves both out. |
| verify | After each rewind, the drill checks every row just below its timestamp and at it, and Ebb's list of what it changed. |

Last, traffic stops and every key is read once more.

| Mix | Requests |
|---|---|
| `plain` | 80% point reads and 20% point writes, scrambled Zipfian 0.99 over all loaded keys. |
| `billing` | The same, but a tenth of the writes are two-account transfers by adds (by `Update` with `--transfers update`), a tenth create invoices on ascending keys, and 2% of the reads list an account's invoices. |

`--kill` sends SIGKILL to a node when the read's first row arrives and, once that node is back, to the rewind's
coordinator, once the job is seen in the phase `--kill-in`. The report says whether each kill landed before the work was over.
`--split` splits damaged ranges while the rewind runs. For a fault from outside, `--rewind-at TIME` holds the rewind until then.

`--clients N` sends the traffic from N independent clients, with Poisson arrivals. They start knowing nothing of the cluster, so give a large one a longer `--warmup`.
`--restart-clients 10s` replaces them all at once after the calm, as a deploy would, and measures the next ten seconds. `--no-incident` runs only checked traffic. The first interrupt ends it early, with the final check and a report.

`--ladder` first searches for the highest rate at which no request fails and p99 is at most 20 ms (`--p99`), to within 6%.
It tries no rate twice, but on the way up it looks one step past a miss. The rest of the run uses half of that (`--of-peak`).
