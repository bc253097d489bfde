# Tests in tiers, and none that measures the machine by accident

**Problem.** Three of four changes in a row were refused by a test that measured the machine. A review found seventeen more that asserted a time or a heap's size.
`go test ./...` took 25 minutes on two cores. Skipped tests passed for passed ones, and CI planted the same twelve faults of 635 every time.

## Old assertions against new

Each replacement was run against a build with the fault in the last column, and failed. Loads, sizes and limits are unchanged unless the table says so.

| Test | Old | New | It fails if |
|---|---|---|---|
| `TestRetriesFindTheirReceiptsAmongAMillion` | 3,000 retries in 3 s | The 997,000 receipts that nobody asks for are made nil pointers, so a look at any one panics. | a retry walks the list, or a map |
| `TestDamagedLargeValueStopsTheEngineAtOnce` | An error, and a stop in 5 s | The read's error is the engine's own and not Pebble's, which comes only after the slow search. The stop takes no virtual time. | the engine leaves the checksum to Pebble |
| `FuzzReceive` | No memory held within 5 s | None held once every goroutine waits, with no time passing | a closed connection keeps its arrivals |
| `TestOpenTablesStayWithinTheirShare` | At most 100 open within 5 s | At most 100 once every goroutine waits | the share is doubled |
| `TestHungTablesAreNoWorseThanADeadNode` | Named in 10 s, healthy in 30, calls of 20 | The same, in virtual time | a hung call is noticed 100 times later |
| `TestDiskWithoutInodesIsNoWorseThanADeadNode` | The cause in 10 s, healthy in 60 | The same, in virtual time | failing flushes are not reported |
| `TestOldWritesThatAValueRestsOnAreFoundOrDoubted` | The process allocates at most 20 MiB; unchecked under the race detector | The call does, under the detector too, where only Pebble's checking iterator is left out | the chain has no bound: 56 MiB, and 63 under the detector |
| `TestGetThatIsRefusedForMemoryCopiesNoValue` | The process allocates at most 25 copies | The calls do | the value is read before room is reserved: 100 |
| `TestRouteTakesLittleMemory` | The heap grows by at most 68 bytes a route | The calls keep at most that | a route takes 12 bytes more: 73 |
| `TestLongListIsNotHeldConverted` | The heap grows by at most three times the row | The call keeps at most that | the list is converted: eight times |
| `TestLeaderWidensLargePins` | Widened within 30 s | The same, in virtual time | only a new leader looks |
| `TestYieldLetsInputIn` | Input is handled in half of 200 yields | The same, but each step waits for its input before the next | a yield does not poll: 1 of 200 |

Virtual time does not count CPU, so in these tests slow code no longer fails. That is the aim, and the benchmarks' job. `allocs.Of` does not see what a call has another goroutine allocate. None of the four calls starts one.

The other tests of the same rigs moved to virtual time with them, unchanged: all of `control` that has a leader, `TestQuotaIsNoWorseThanAFullDisk` and `TestUsersAreSavedOnAFullDisk`.
The four of `test/limits` passed 200 runs each at a load average of about 70 on 32 cores, and 30 under the detector. The test of hung tables takes 1 s where it took 7.

`TestYieldLetsInputIn` took all its steps in a millisecond or so. If the kernel held up the thread that had the input, they were all lost together. With six copies on one core, under the detector, it failed 110 runs of 3,000, and now fails none.
`TestLeaderWidensLargePins` passed 144 runs of 144 on two crowded cores under the detector. We did not reproduce its old failure, so that its cause was the clock is a guess. It has since [moved with its migration](version-floor.md).

### Unchanged, and run alone

These hold a real limit, for which a count would be a weaker test.

| Limit | Tests |
|---|---|
| A process's peak memory | `TestEachLimitJustUnderAndFarOver`, `TestManyLargeValuesAtOnceStayWithinMemory`, `TestLargeCallsAtOnceStayWithinMemory`, `TestIdleClientsStayWithinTheMemoryLimit`, `TestLargeGetsKeepToTheMemoryLimit` |
| The time that a stop takes | `TestAHalfOpenedConnectionHoldsNoStopUp`, `TestStalledClientsHoldAStopUpForUnderHalfAMinute` |
| A deadline of a second or two | `TestSlowIngestionLeavesTheLoopFree`, and the three whose [replacements were looser](bugs/process-tests-that-raced-the-clock.md#put-back) |
| Load at a fixed rate | The drill's tests and the black-box test, as before |

**Not done.** The tests of memory should also assert the peaks of the node's quotas, which no load could change. There is no one place to read those yet. The drill and the black-box test still judge safety and progress in one run.

**A wrong guess.** We expected `TestSlowIngestionLeavesTheLoopFree` to run in virtual time like its neighbours. It hung. A goroutine that waits for a mutex stops that clock, and the test holds a call up inside Pebble's locks.

### Checks that were weaker than they looked

| Check | Old | New |
|---|---|---|
| `timesOutSaying` | Repeated after any timeout that lacked the phrase | Only if the message names no reason, or a silent node |
| `declareLost` in `test/operations` | Repeated after any error | Only after the advice to start the nodes that are down |
| A line of `TestTrustAllAfterAPowerCut` | Repeated until it passed | Only after exit code 1 with "which is running" |
| `TestPreviewWarnsAndPins` | A slow round passed without its warning | Such a round must lack the warning, and does not end the test |
| `TestCatchingUpOnSmallWrites` | Logged memory and bytes | Wants the peak within `--memory`, and at most 1.5 times the missed values sent. Earlier runs sent 1.25 times. It now passes with 1.22 times, and a peak of 1,095 MiB of 2,048. |

The purges that timed out under stalls were [the product's fault](bugs/stalls-put-off-a-purge.md).

## Tiers

| Option | Why not, or why |
|---|---|
| `-short` as the quick tier | The README's command would be the slow one, and the tests left out would show as skipped. |
| A tag on each heavy file | Chosen for processes, and for the heaviest files of scenarios. It failed for others, whose helpers lighter tests share. |
| Fewer seeds without the tag | Chosen, through `tier.Size`. With the tag every number is as it was. |
| A tag for the tests that run alone | They would have to leave their files, and would not be compiled by a usual run. |
| A list of their names in `.ci/run` | A renamed test would drop out in silence. |
| A mark in the test's comment | Chosen. The same search leaves it out of one check and puts it in the other. |

These are seconds of CPU, from one run each at a load average of about 70 on 32 cores, which inflates them. No run was timed on two idle cores.

| `go test ./...` | All tests | `sim` | `node` | `query` |
|---|---|---|---|---|
| Before | Over 3,650 | 691 | 154 | 131 |
| Without processes, and with fewer seeds | 1,010 | 401 | 152 | 27 |
| Without 17 more files of scenarios, and with `GOMAXPROCS=2` | 600 | 179 | 111 | 24 |

From an empty build cache, compiling, vetting and linking add 790. So two cores should need about five minutes for the tests, and eleven or twelve the first time, which misses the aim of ten.

## Planted faults

| Option | Why not, or why |
|---|---|
| Draw by the commit's hash | A rebase or a merge draws again, so nobody can try beforehand what CI will plant. |
| Draw by the whole tree | Mending a missed fault, or a line of the manual, draws again. |
| Draw by the product's source, and fail on any miss | Built first. The third fault ever drawn was not caught in hundreds of seeds. |
| Twelve steady faults, twelve drawn, and a failure if one of the first or half of the second are missed | Chosen. Each miss is printed, and `make long` fails on any. |

A sample of 80 then found two that are not caught: "going on from before a snapshot that had to wait" and "split: a snapshot without the span deletes that have yet to arrive". Both are caught again: see [the second reading](#a-second-reading).
At that rate, failing on any drawn fault would refuse one change in four, and failing on half of them fewer than one in a million.

The cheap causes of a miss are now found at every change: `go test ./test/planted` checks the types of each faulty file, and that each fault's test exists. That takes about 10 s for them all.

## A second reading

Someone who wrote none of this compared each change with release 0.5.0. They read the replacements, and did not plant the table's faults again.

| What | Verdict |
|---|---|
| `TestRetriesFindTheirReceiptsAmongAMillion` | Looser: a search that compares pointers or copies the list met no nil. The 3 s are back beside the nil pointers, as the thread's CPU time. |
| The four that use `allocs.Of` | The same limits. As strict while those calls start no goroutine. |
| Those in virtual time, and `TestYieldLetsInputIn` | The same or tighter limits. They no longer fail for slow code, as said above. |
| The three retries | Stricter. Each repeats in fewer cases, and asserts as much. |
| `TestPreviewWarnsAndPins` | Stricter, but it differed from the product at exactly 5 s. Mended. |
| `TestCatchingUpOnSmallWrites` | Run once, and passed. It has the tag `long`, so CI does not run it. It counts all loopback traffic, so it must run alone. |
| Seeds | Every `tier.Size` has the old number as its full one. |
| The gate | Every old check is in a lane, and no file of tests gained the tag `long` but the searches of two new models. Each mark is on one test of a name that no other has. The three tools were skipped before too. Names that are gone were not traced one by one. By their names they are of counters, older releases and mended known issues. |

**What still depends on the machine.** Outside the tests that run alone, a search found no tight limit of time or memory. The loose ones are waits of 30 s and more, and the 15 s that a stop may take in `test/limits/full_linux_test.go`. A mark would drop that test from CI, since the tests that run alone are built without `long`. A search cannot find a call's own timeout, so a stall of seconds can still fail a test of processes.

**The two missed faults.** Neither was a hole in the product.

| Fault | Why it was missed | Now |
|---|---|---|
| A snapshot during a division | The scenario searched the snapshot's pieces for a record, and pieces had come to be compressed. It could not fail. | It decompresses them, and also wants to find the range's records, so that another change of format fails it. |
| Going on from before a snapshot | Every transfer now begins by asking the receiver what it has. So the fault cost a question, and no longer the second copy that the scenario counted. | It counts transfers of ranges just copied: 6 or 7 with the fault, and none in 100 seeds without. |

We first guessed that the division ended before the snapshot began. A trace showed the snapshot leaving 40 ms after the split.
