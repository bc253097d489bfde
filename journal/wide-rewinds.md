# Rewinds over 80,000 ranges

## The problem

Each step of a rewind, a freeze or a read as of now sent a request to every range, and every range logged a fence and a resolve. Repairing one tag with `--all` over
4,000 ranges, of which 200 held damage, stopped undamaged keys for 1.4 s. The customer has 80,000. `test/wide` measures all of this.

## One request for each node

| Option | Why not |
|---|---|
| An envelope of per-range requests | It saves packets, but the caller still builds, tracks and decodes 80,000 messages in each round. |
| Send every node all the spans, to serve what it leads | It needs no directory. But a leader that moves between two nodes' turns answers twice, which spoils a sum, and proving that nothing was missed takes a list of every range served. A long list of keys would also go to every node. |
| **Divide the spans by the directory, and have each node account for its share** | Chosen. |

A wide request is the ordinary operation with a flag, so rights and checks are as they were, and each range gets an ordinary request from its own node. The answer names only refusals
and ranges with something to say. A key is in one share, so the answers tile the spans without any proof. What a node misses goes range by range through the old path, which already
knew about relays, elections and splits. The division is made once for all the rounds in which traffic waits. Its price is that a new client first reads the directory.

## Sparing ranges

A marker in a range where the rewind switches nothing changes no answer, even after undos. The hard part is a write that arrives there just before the commit.

**The first design** (`f5eac68`) let good writes run on. The coordinator proposed a timestamp, and each range either promised that no *chosen* write lay at or below it, or logged a fence,
until a round brought no new fence. Only chosen writes were held off. Undamaged ranges then stalled no more than in calm traffic (53 to 74 ms against 51, on a busy machine).
No value was ever wrong, but about one seed in a thousand failed, in two ways:

- A good write whose sender had given up landed behind the rewind, against a stated promise. We had judged that harmless, since the rewind would not have touched it.
- A good write in flight below the rewind's timestamp was overtaken in real time by one above it. The rewind commutes with both, but the checker counts it as reading all its spans.

We could have taught both checkers which writes a rewind ignores. That would have narrowed two promises to save some milliseconds. Refusing only the tries that straddle a grid of possible commit
timestamps would keep the first promise without a stall, but not the second.

**The design kept** (`46bfde9`) is that of a current read across ranges. A spared range holds all its writers off, in memory, and then confirms the timestamp and lets them go. It logs nothing and stops no
reader, and its writers wait for one round instead of the whole commit. It is also simpler: no rule looks inside prepared transactions. A hold that was lost, to an election or a split, is as good as one that stood if the
range has not been written since the round began, so churn seldom costs a second pair of rounds. After three pairs, or a third of the time allowed, every range is fenced.

Whether a range is concerned comes from the plan, up to its last reading, and after that from the tail of the index of changes. Whatever the tail does not recall counts as concerned. With `--dependents undo`,
and for a plain rewind, that is any range written since T. The last reading inside the fence is now only of the fenced ranges that were written since the one before.

## What else was in the way

- **Looking at every replica.** We expected Raft to be the cost of a plain rewind of everything. A fifth of the loop's time was reports: each poll for routes, and each `now`, visited all 8,000 replicas of a
  node, at over a microsecond each since none is in a cache. A census is now kept up from the replicas that have woken, and upkeep looks at 512 on each heartbeat.
- **Waking spared ranges.** A hold used to wake its range, to watch it expire, and every waiting answer was looked at again with each packet. Holds now wake nothing, later ranges use the echoes that the first asked
  for, and only fenced ranges hear the outcome. Together those took the stall, with about 3,000 leaders on a node, from 140 to 290 ms to 60 to 80. The machine was too busy to tell the three apart.
- **A collapse.** With 12,000 replicas on each of three nodes at 512 MiB, killing one left no leaders for two minutes. Thousands stood for election at once, the turns outlasted the leases, and so every range
  needed an election. Meanwhile the heap, nearly all live, was collected without pause while the block cache's share lay empty. Now 512 replicas stand at a time, in order, and the cache lends up to half its memory to
  the heap. Every range was then led 2.4 s after the kill. We made both changes at once, and do not know the share of each. A replica costs about 5 KiB.
- **Arming that never got more time.** Only a fence that ran out of time lengthened the rounds. Arming needs one sweep in which every range answers, so a cluster too slow for that never reached a fence,
  though the ranges that it missed answered when asked again. That now lengthens the rounds too. It was found by reading, and we do not know that a measured run met it.

Still linear: a spared range costs its node some microseconds in each round. A plain rewind of ranges that have all been written logs two entries in each, and its stall is most of its time.

## Measured

Thirty nodes, 80,000 ranges and the load of 30,000 requests a second shared one otherwise idle machine of 32 cores, of which they used 24 on average. So each node had under one core.
Three million invoices were damaged in 200 ranges. Cells are the median of three runs, then the range.

`go test ./test/wide -run - -bench Wide -benchtime 1x -nodes 30 -ranges 80000 -damaged 3000000 -rate 30000 -procs 2`

| | Figure | Target |
|---|---|---|
| Creating the cluster | 2.8 s (2.6 to 5.0) | |
| An idle node of 8,000 replicas | 3.7% of a core (3.4 to 5.6) | |
| Activity; preview; repair | 2.4 s; 10.3 s; 1.6 s | |
| Those in all | 14.3 s (10.2 to 18.4) | 10 s: missed |
| Longest request in the repair: in damaged ranges; elsewhere; in calm traffic | 223 ms (150 to 238); 148 (124 to 230); 74 (46 to 164) | 100 ms: missed |
| Plain rewind of every range, all written | 3.6 s (2.6 to 4.2) | |
| The same with a node killed and ranges splitting | 4.0 and 7.7 s | 2 s: missed |

Each run was stopped at 125 s. That came before the last rewind's rows had been checked, and in the third before that rewind had ended. At 12,000 ranges the same benchmark runs to its end.
On five nodes, with no other traffic, a plain rewind took 24 ms over 200 ranges and 137 ms over 4,000.

We have no profile at this size. With as many replicas on each of five nodes, a plain rewind kept the loop busy throughout: 40% in advancing Raft groups, 15% in receiving and 15% in ticks, mostly on cache misses.
One entry in place of fence and resolve would halve that, but readers would have to ask for the outcome. Ticking only the ranges that have something due is the next thing to try.
