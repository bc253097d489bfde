# Pins of every key that a rewind's transactions wrote could still lose its undo

**Found by** an independent model's test of the fixes to pins.

**How it showed.** Past the window, and beside another tenant's rewind, the undo was refused: "its history is gone". The pins had come while all history could be read. There were four ways:

- one pin for the rewound keys and another for the rest of the transaction;
- a pin of other keys, extended to these;
- a pin added as the rewind started, in 8 and 2 of 30 tries;
- a pin and a rewind from before the upgrade.

**Cause.** [`keeps_from`](pin-at-a-commit-loses-the-undo.md) went only to pins that met the rewind's spans, though the history that is needed lies outside them.
And it was given only by the new pin or the new rewind, each of which could miss the other.

**Fix.** Every named pin keeps from the earliest time that any rewind since its own time went back to. One pass works that out for all pins. A coordinator starts it,
and so does the meta leader when the named pins change, and then ever more rarely, down to every ten minutes.

| Option | Why not |
|---|---|
| Record where the transactions wrote | A plain rewind would have to read all that it takes back. |
| Every pin keeps all that its keys still have | Adding a later pin and releasing the first would free nothing. |
| Tell operators to add their pins again | It leaves the race, and a coordinator that dies. |

**Tests.** `TestPinKeepsTheTransactionsThatAnUndoNeeds` and `TestAnOldPinKeepsItsUndoAfterTheUpgrade`. The race has no test of its own. The leader's pass mends it, and on real processes it then showed in none of 60 tries.

**Cost.** One tenant's rewind can make another's pin hold more, up to what its keys had left at that moment. Each pass reads every rewind's record. With no named pin there is none.
