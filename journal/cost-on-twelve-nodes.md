# Why twelve nodes cost more in 0.5.0

**Problem.** On twelve nodes the billing mix had cost about 168 µs an operation in 0.4.0 (`92e4fd0d`) and 217 in 0.5.0 (`8a50ef5f`). Three nodes had changed little. The fixes between them are mostly one commit, so there was nothing to bisect.

**Finding.** There are two causes. Run in turn again, the releases' medians differ by 12%, where they had by 29%.

1. A current read [waits for every voter](bugs/reverted-leader-acts-before-it-notices.md) in a cluster of over three nodes, which nearly doubles the pings and echoes. That costs 4 to 16%.
2. A busy connection [asks the kernel for its round trip](fewer-packets-in-a-queue.md) every 50 ms, in `socket.RoundTrips`, by an ordinary system call. Such a call wakes the runtime's monitor thread, which the rest of the request path takes care to leave asleep. **The same call made raw saves 9 to 14%,** and brings the threads' sleeps back to those of 0.4.0. The monitor is inferred from that, and was not traced.

Neither has been changed yet.

## Method

Each suspect got a switch in a copy of 0.5.0, which was not kept. Builds ran in turn, three times, on an idle machine of 32 cores. Each series had a fresh machine, so compare only within one. Figures are in the order run.

```sh
go run -C bench . -systems ebb -runs 1 -scale 0.1 -step 2s 12x2/billing/steady
```

| Series | Build | Server CPU, µs an operation | Threads' sleeps an operation | A get's p50, ms |
|---|---|---|---|---|
| 1 | 0.5.0 | 240, 202, 209 | 1.86, 1.93, 2.08 | 2.21, 1.68, 1.60 |
| 1 | A quorum's echo is enough (`needsWitness` is false) | 202, 177, 177 | 1.81, 1.75, 1.77 | 1.71, 1.54, 1.50 |
| 1 | `f765f1c6` | 229, 203, 198 | 1.86, 1.99, 1.87 | 2.19, 1.66, 1.67 |
| 2 | 0.4.0 | 196, 152, 166 | 1.45, 1.35, 1.48 | 1.69, 1.44, 1.43 |
| 2 | 0.5.0 | 191, 185, 186 | 1.88, 1.85, 1.84 | 1.61, 1.58, 1.60 |
| 2 | A quorum's echo is enough | 181, 173, 178 | 1.80, 1.86, 1.84 | 1.53, 1.44, 1.48 |
| 2 | No spacing of writes, `catchUp`, echo for reads of the past, or round for a slow voter | 169, 171, 174 | **1.44, 1.49, 1.44** | 1.59, 1.53, 1.61 |
| 2 | A round alone confirms every read, with no safety checks | 167, 162, 156 | 1.85, 1.76, 1.74 | **2.61, 2.64, 2.65** |
| 3 | 0.5.0 | 214, 207, 195 | 1.92, 1.94, 1.88 | 1.85, 1.68, 1.63 |
| 3 | No spacing of writes | 212, 189, 190 | 1.57, 1.45, 1.61 | 1.84, 1.67, 1.59 |
| 3 | **Spacing, with a raw `getsockopt`** | **185, 182, 177** | 1.42, 1.49, 1.44 | 1.75, 1.61, 1.61 |

The raw call cannot really be cheaper than none, so the last two rows show the noise, and about 8% is the safer figure. The two causes were never removed together.

`f765f1c6` has the divided replica, the new decoder and the check of counters, and is no dearer than 0.5.0. On three nodes it cost 129, 121 and 119 µs, against 158, 118 and 111.

## Messages

The simulator's fleet had about 200 ranges, 4,167 calls a second a node, a fifth of them puts, uneven keys, and every node on the beat. These are packets between nodes for each call, over half a second of one seed.

| Nodes | Build | Pings and echoes | Rounds | Replication | All |
|---|---|---|---|---|---|
| 3 | 0.4.0; 0.5.0 | 0.55; 0.58 | 0 | 0.24 | 0.79; 0.82 |
| 12 | 0.4.0 | 0.94 | 3.15 | 0.43 | 4.55 |
| 12 | 0.5.0 | **1.79** | 2.96 | 0.42 | 5.19 |
| 12 | A quorum's echo is enough | 0.98 | 2.94 | 0.43 | 4.37 |
| 12 | A quorum's echo and a round, always | 0.89 | 4.66 | 0.42 | 5.99 |
| 12 | The same, only when a round is leaving anyway | 1.72 | 3.05 | 0.43 | 5.22 |
| 12 | A round alone | 0.02 | 4.57 | 0.42 | 5.04 |
| 48 | 0.5.0 | 1.67 | 1.39 | 0.38 | 3.47 |
| 48 | A quorum's echo is enough | 0.89 | 1.40 | 0.38 | 2.70 |
| 48 | A round alone | 0.03 | 1.68 | 0.38 | 2.12 |

## Winning it back

- Make the call in `RoundTrips` raw. It never sleeps, and no behaviour changes. A test that counts ordinary calls on the request path would keep the next one out.
- [Reads by round](reads-by-round.md), since built, replaces both pings. Its unchecked form saved 13% on twelve nodes, and made a get 1 ms slower. That is probably because the round is put off to the beat before a batch, which a waiting read should forbid. It would then make more rounds, and save less.
- Rounds are over half of the packets on twelve nodes, since up to 32 nodes each asks all six timekeepers itself. [Relays or a bare quorum](fewer-packets.md#trials) each saved 7 to 8% before, and should be tried again once reads go by round.
- Asking only a quorum again is no option. It brings back the stale read from a reverted leader.

## Wrong guesses

- I took the second ping for the whole cause, since it explains why three nodes were spared. The simulator agreed, but it has no sockets or threads. Only the count of sleeps showed another.
- I expected the rounds for writes to stand in for the second voter at no cost. A rough trial of that found a round leaving with few of the turns that ping, and saved no packet.
- I suspected rounds for voters that take over 5 ms. The simulator makes none at this load.
- I had read the spacing of writes as free, since it asks so seldom and leaves no gap on a calm network. The cost is in what the question wakes.
