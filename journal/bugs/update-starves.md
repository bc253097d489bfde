# `Update` starved or deadlocked, in five ways

**Found by** independent models' tests of the clients, of transactions and of the record of requests. Each kind of caller had been tested alone, and passed.

| How it showed | Cause | Fix |
|---|---|---|
| Beside transfers across ranges, a function of 30 ms ran 300 times and timed out. | Whoever might hold a lock ignored turns, to avoid circles. That was every transaction across ranges. | It gives way to an older turn at once, and comes back as old as it was. Any writer passes a younger turn. |
| 48 updaters and 48 adders on eight accounts made 80 transfers a second, and timed out. | A turn's owner queued behind those who waited for its turn. The flag that should have let it pass was copied only when a waiter was served. | The flag is handed down the queue at every pass, and an owner is tried at every pass. |
| After one burst, callers who cancelled stopped a key for good. | Each left a claim, which was then the oldest, and cost 250 ms. | The client withdraws its claims. When a turn runs out, those behind it must ask again, which the dead do not. |
| A function of 300 ms never committed. | A turn lasted 250 ms. | A claim asks for twice what the last attempt took, up to a minute. |
| Half of the updates with 240 ms failed at a key that served in 15. | A claim left the queue 250 ms before its deadline. | It leaves with a quarter of its whole time, and 250 ms at most. |

The whole rule is at the top of `kv/replica/conflict.go`. A claimant with a turn elsewhere had a head start of an hour, so a stream of them could pass anyone for ever. That is a second.

**What I rejected.** Letting a holder of locks wait for a younger turn brings the circle back, since that claimant may need the lock. Letting an owner pass every
waiter ends the deadlock, but lets updates starve a span's deletion. Renewing a turn while the function runs does nothing for a client that is 250 ms away.
Withdrawing alone would not help against killed processes or older clients, and sending waiters away alone would cost a turn for each caller who cancels.

**A fix that failed.** The first withdrawal only removed what was in the queue, and the simulator let it overtake its claim. A range remembers the last 64.

**Cost.** Other writers of a key wait for a slow function's turn, and for up to twice that if its process dies. An update beside transfers usually runs three times,
since transfers that are older than it break its first turn. The mixed load makes 734 transfers a second, with the slowest at 0.4 s.

**Tests.** `TestUpdateGetsItsTurn`, `TestUpdatesAndTransfersShareAccounts`, `TestCancelledUpdatesHoldNothing`, `TestDeadClaimantsCostOneTurn` and `TestUpdateWithAShortDeadlineQueues`, in the simulator.
