# The timekeepers' rounds kept a short queue up

**Found by** running `TestFleetWithLittleRoomRecovers` on other seeds, after [reads by round were deleted](briefly-reverted-leader-read-by-round.md).

**How it showed.** Six simulated nodes with too little room for packets lose a zone, on hot keys. With seed 4, up to a seventh of the calls took over 100 ms for six seconds after the zone had returned. Three are allowed.

**Cause.** One node's queue stood at 10 to 14 ms. That is under the 20 ms at which clients are told to rest, and over the 5 ms at which a read waits for a round. Rounds were 11,000 of the 27,000 messages a second.
A node started one whenever its oldest had been out for a quarter as long, so a slow round did little to make them fewer. It ended only when leaders moved back to the zone.

The deletion only uncovered this. The test allows 55% of the calm fleet's packets, and those had fallen by a sixth. With as many packets as before, the same code passes all six seeds.

**Fix.** Where a node is its own relay, its rounds leave half of their usual time apart, or 5 ms if that is less.

| Seconds to recover from the zone's return, on seeds 1 to 6 | | Rounds' messages in its second second, on seed 4 |
|---|---|---|
| Before | 2, 2, 1, **7**, 1, 2 | 11,600 |
| Reads ask for a round only once their last has ended | **Over 9**, 2, 1, **7**, 1, 2 | 10,100 |
| A voter is waited for up to 20 ms, and not 5 | **8**, 2, 1, 3, 1, 1 | 11,400 |
| **Rounds are spaced** | 2, 2, 1, 2, 1, 2 | 8,800 |

I had expected the reads to be the cause. But the writes alone ask for most of those rounds, so sparing the reads' gains little.

**Cost.** In clusters of up to 32 nodes whose rounds take 0.4 to 20 ms, a write can wait longer for its round to leave: by a quarter of a round's time, and 2.5 ms at most. That is reckoned, and was not timed.

**Test.** `TestRoundsKeepNoShortQueueUp` is that scenario with seed 4.
