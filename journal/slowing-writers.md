# Slowing the writers of a repair

This is how the limit and the loop of [rounds that converge](rounds-that-converge.md) were built, and where they differ from that design.

## The problem

An undo of 3 million rows beside 30,000 puts a second [never committed](bugs/an-undo-never-caught-up-with-traffic.md). Reading one later write costs about as much as making it, since the rest of its key's chain is in no cache.
On three nodes of two cores and 256 MiB, a round read about 11,000 writes a second beside the full traffic, and 25,000 once that was slowed. A third of a node's CPU went to seeks in Pebble, mostly to load filter and index blocks again.

## The rule

- **Rounds go on until the rest fits.** It fits if the last round was shorter than the stall, or if the ranges' count of unread writes takes no longer than that at the best speed seen. The stall is 0.3 s and 0.2 ms for each range, or more on a slow network.
- **Writers get half of the reading's speed.** The speed is the last round's, or the present round's writes divided by its time so far, if that is less.
- **The ranges are asked beside the rounds,** five times a second on a small cluster, by a probe that sets the limit and returns their rates. So no round waits for it, and a job that reaches its fence sooner asks nothing. A new leader, or a half of a split, has the limit after one asking. It lapses after twelve.

That replaced four heuristics: the fence after a round that failed to halve, the four extra turns after a long staging, the doubling bound on transactions that change sides inside the fence, and the patience that grew with the plan's age.
The fence's patience is now at least one and a half times the last round, up to 4 s. A late write that holds millions of transactions now costs one such stall, where the bound used to end the attempt sooner.

## The options

| Question | Option | Verdict |
|---|---|---|
| The speed is unknown at first | Take the first reading's | It reads other things: 3 million rewound rows in 6 s. It also stages and counts, so after a fresh preview it would strangle the writers. |
| | Assume that the second round takes as long as the first | It would halve every writer, however slow. |
| | **No limit in the first round, and then half of the most that the speed can be** | Chosen. Nobody below the share is slowed. It costs time: see the model. |
| Dividing the limit | Evenly | One busy range of 3,800 would get almost nothing. |
| | By each range's count | It needs a rate for each range, and slows the quiet ones too. |
| | **One ceiling for all, scaled by the limit ÷ what passed** | Chosen. It is one number, and only the busiest feel it. |
| Where a write waits | The store's admission | That is for a whole node, and knows no keys. |
| | **At its anchor's replica, before its round of the timekeepers** | Chosen. Small writes and batches have a line each, or one batch's debt would stop every put for seconds. |
| A transaction that is anchored in other keys | Hold its prepare | It has locks elsewhere, so other keys would feel it. |
| | **Turn it back with a conflict** | Chosen. The small transactions that share its group are tried again with it. |
| Rounds that are slow for other reasons | Keep halving the writers | They would be strangled, and the stall no shorter. |
| | **Floors** | Chosen. Writers keep a quarter of their rate in the round before. 500 writes a node are taken to fit until the rounds have been seen to shrink. Time in which a range is silent does not count. |

## The share

These runs were made while an undo still read the versions. Each row is one run of `go run -C bench . -systems ebb undo`, on pinned cores that nothing else used. The generator's 1,024 callers each wait for their answer. Before the undo they made 30,000 puts a second, and the slowest took 20 to 45 ms.
No call failed, each undo committed in its first attempt, and every row was right as of it.

| Share | Seconds | Puts a second meanwhile | Their p99, ms | The slowest, ms |
|---|---|---|---|---|
| A quarter | 12.7 | 23,800 | 194 | 260 |
| **A half** | 17.8 | 24,500 | 145 | 545 |
| Three quarters | 22.6 | 26,800 | 127 | 295 |
| Three quarters | 34.4 | 22,100 | 144 | 344 |

A quarter is quickest, and costs these writers no more, since they spend less time under it. But it would slow writers whom a half leaves alone, and a sender that does not wait for its answers turns any slowing into timeouts. Three quarters leaves little room for error, and missed 25 s once.

## What the model says of it

`Pace.Learns` has the first two rounds as they were built. An idle repair takes 70 ticks.

| The writer's speed ÷ the reading's | 0.25 | 0.5 | 0.75 | 1 | 1.5 | 3 | Any, with setbacks |
|---|---|---|---|---|---|---|---|
| With the speed known from the start | 96 | 147 | 147 | 147 | 147 | 147 | 199 |
| As built | 96 | 147 | 218 | 274 | 418 | 901 | 1,414 |
| Slowed once a round fails to halve | 96 | 147 | 218 | 297 | 501 | 1,505 | 2,421 |

So it always commits, but a writer of twice the speed makes it take eight times the first reading, as the simulator also shows. A short trial round before the first reading could learn the speed, and is the next thing to try. The model leaves out the floors.

## Beside a writer that saturates the nodes

With 4.5 million rows, and callers that want 100,000 puts a second straight after the rewind, the undo had not committed after 150 s. I blamed the first round, which has no limit, and left two designs to try: the trial round above, and a limit in the first round while the nodes are busy.

**That was the wrong cause.** Profiles showed the reading at its least share of the cores, a quarter, but nearly all of that went on seeking versions. [The ranges were too large for a small node to read from the index](an-undo-reads-the-index.md#a-range-that-is-too-large-to-hold). With that mended the first round takes 2.9 s beside 74,000 puts a second, the undo commits in 4 s, and nobody is limited.

So neither design was built, and the first round still has no limit. That matters where the versions must be read, as after a restart or for chains with adds. Beside a saturating writer such a repair still takes what the model says, which has not been measured to its end.

## Wrong guesses

- The ceiling was first corrected from its own last value. But rates come two askings after the ceiling that they follow, and it swung to under half of what was right. It is now worked out from the rates alone.
- Transactions that were turned back first took their chance, and one waited 4.3 s in the simulator. Now the older may add to a larger debt, and the slowest took about 1 s.
- That debt was first as much as the rate allows in the transaction's age. The slowest call then took 1.06 s, and the test's bound was raised from 1 s to 1.6, as what a fair queue gives when all the callers meet in one range. But a crowd need not wait its debt off. With three times the age the slowest takes 0.66 s, and the bound is 1 s again. The debt is still at most two seconds of the rate.
- The 500 writes a node first held for good. With a slow reading that left 1.5 s to the fence, against 0.2 s now.
- The limit first ended with each attempt. Steady setbacks would then have given the writers two free rounds each time.

## The small repair

It gains nothing from this, and its rounds are as they were. The rulings' read inside an undo's fence costs nothing that shows. Over 21 idle undos of 30,000 rows on three nodes, the fence's median was 12.1, 12.0 and 9.6 ms in 0.6.0, and 12.1, 11.5 and 9.1 ms now, taken in turn.

On 300 simulated nodes, after ten seconds of reading the preview, the stall was 410 ms on sound hosts and 863 ms on the others, in one trial each. No trial asked the ranges for their rates, not even with a third of a core for the job.
On 75 nodes the job made 1,521 and 1,490 requests, against 1,518 and 1,517 before. The stall of 432 ms there on the starved hosts was five sweeps in turn of 30 to 90 ms, each waiting for one starved node, and two writes of the job's record.
Three ways to shorten that were looked at, and **none was built or timed**.

| Option | Why not |
|---|---|
| Fence every range, and drop the confirming sweep | The reading already runs beside that sweep, and is longer. |
| Skip the catching up after a fresh preview | It helps only a script, and moves the staging into the stall. |
| Count the fence's round of staging in the write that begins the fence | It saves one write. But a coordinator that is reverted after that write could no longer tell that it had staged. |

## A crowd of small writes

Callers that wait for their answers and choose ranges at random drift into one range now and then, and each then waits for all the others there. A change of schedule elsewhere took that test's slowest call to 1.04 s, against its bound of one.

| The slowest call in ms, with small writes in every range: the median of six seeds, and the worst | Ranges kept | Ranges that split |
|---|---|---|
| A small write waits until there is no debt | 926; 990 | 844; 1,034 |
| It may add to a debt of three times its wait, as a transaction that is turned back may. One seed. | 4,408 | 1,986 |
| **After 400 ms it may add to a debt of one second** | 545; 861 | 547; 993 |

The second rule lost, probably because the debt soon reached the two seconds at which writes are sent back to their callers. The third lets up to a second of each range's ceiling through early.
The test runs one seed. In the other five, four of 40 cases still had a call of 1.0 to 1.8 s. Three of those were of transactions that are anchored in other keys, which this rule does not touch.
