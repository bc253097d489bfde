# Hot keys stayed jammed after a pause

**Found by** an independent test of overload.

**How it showed.** Three nodes carried 600 transfers and multi-gets a second on 36 keys, a third of their peak. One node paused for 3 s. A minute later over 90% of the calls still timed out.

**Cause.** A multi-get that meets a write falls back on holding writers off. Each took its own holds, in all its ranges at once, and kept those it had for up to 50 ms while it waited for the rest. So writers kept their locks for long, every new multi-get met a write, and the crowd fed itself.

**Fix.** A node's reads of the same keys take their holds in rounds, and up to 64 that have waited share one. A round keeps others out for at most 200 ms, and a read shares with a quarter as many after each failure. So a stuck key or a dead range soon holds up only its own readers. A shared round's error names nobody's keys.

At first wide reads still took holds of their own, and the simulator sends a quarter of all reads that way. The test then stayed jammed in 5 of 14 runs under other seeds and schedules. With those reads in the rounds too, it recovered in 16 of 16.

An independent attempt to break the fix found two regressions. A wide read starved, since narrow ones kept overtaking it. And 400 readers of a stuck key slowed overlapping reads from 5 ms to 550, since each of their retries took a turn. Now nobody passes the read that has waited longest, and reads that have failed three times take turns only with each other.
That still left 2.1 s in the simulator, for a free read that shared all three tries with stuck ones. A fourth try outside the rounds gave up to 670 ms, and jammed again under one seed of six. A second try outside them gave 65 ms, against 21 with no rounds, but jammed under three seeds of 26, and on real nodes. So no try leaves the rounds. Instead a read that wants all the keys of one that has failed alone shares with nobody, and a first try alone goes ahead of the rest. That recovers under 20 seeds of 20. A free read then takes up to 160 ms in the simulator, and took 41 on real nodes. The new test had begun with a limit of 150 ms, and now allows for three shared rounds.
The new test also showed that a simulated kill during the wait unlocked a mutex twice.

| Option | Verdict |
|---|---|
| Give way after 400 ms, or pause longer between tries | The finder tried both. The first stayed jammed, and the second starved the reads. |
| Try the double read four times | It recovered, but only moves the threshold. |
| At most two reads hold at a node | It recovered, but caps such reads at one a round trip, even with no writer about. |
| One round for all of a node's reads | It recovered, but one range without a leader would fail them all. |

**Cost.** A read that overlaps another's round waits for it, usually two round trips. Reads of other keys wait for nothing.

**Tests.** `TestNarrowReadsDoNotStarveAWideOne`, `TestReadersOfAStuckKeyHoldUpNoOtherRead` and `TestHotKeysRecoverFromAPause`. Without the fix, 229 of 400 calls were still slow 10 s after the pause. At half its load the old code recovered too. At 625 a second the simulated cluster is past its peak with no pause, before and after.

## It was not gone

An unrelated change moved the simulator's schedule, and the test failed again. Release 0.5.0 failed it under 4 seeds of 24, so it had passed by luck.

A trace of the rounds showed nine in ten failing after 55 ms. A young read held one range and waited its 50 ms of grace for an old writer in another. Meanwhile an old writer waited for that hold, as the older may wait for the younger.
So each step of the backlog lost 50 ms, every new read met an old writer, and the failures made the rounds smaller and more numerous.

The test's own load gives too few jams to compare by, so these ran at 500 calls a second, not 400. A run counts as jammed if calls still took over 200 ms ten seconds after the pause.

| Option | Jammed, of 16 seeds |
|---|---|
| As before | 14 |
| A read gives way at once to a request that is over 50 ms older | 2 |
| **A writer breaks the hold of a read that is over 50 ms younger** | 1 |
| Both | 5 |
| Failures do not make rounds smaller, which would expose reads to another's stuck key | 3 |
| That, and breaking holds | 3 |

I had guessed that the shrinking rounds were the cause, and that the first two options would add up. With holds broken, none of 64 seeds jams at the test's load, and the slowest has recovered after 5.1 s. The test is unchanged.
A broken hold is safe for the reason that an expired one is: the release finds it gone. The read keeps its age, so writers that come later cannot starve it. In the calm, ages differ by a few milliseconds, and nothing is broken.

**Second reader.** By reading, it allows no stale or torn read. A read across ranges takes its timestamp only if every release finds its hold, and a second copy of a hold counts only from when it was granted. A rewind's hold, which stands in for a fence, cannot be broken.
A fix's old age is only on its claims, which break nothing. A rewind counts as older than any read, so its fence breaks their holds. A read is put off for as long as the writers that reach its ranges began over 50 ms before it. One that is sent again by its client starts with a new age.

With holds broken, the rounds no longer made a difference, and they were [deleted](../smaller-core.md#shared-holds).
