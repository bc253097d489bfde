# A pin at a rewind's commit did not keep its undo once another tenant had rewound (partly open)

**Found by** an independent model's test of the clients.

**How it showed.** A rewind took part of a transaction, and its tenant pinned all its keys at the commit. Another tenant rewound. A window later the undo was refused: "a later rewind may have switched other writes".

**Cause.** To [rule that out](undos-depend-on-other-tenants.md), the undo looks for the rest of its transactions among the pinned keys. Those writes are older than the commit, and had been collected.

**Fix.** A pin at a commit starts at the time that the rewind went back to, if that can still be read. And a later rewind that goes back no further than the transactions is left out of account,
unless it reverses an earlier rewind of the same keys.

**What is left.** If the transactions' own time has gone when the pin comes, and another rewind that reaches back past them has left the window, nothing that remains shows that it missed them. The undo is refused unless it may cut.
To record where a plain rewind's transactions wrote, or that it cut none, the rewind would have to read all that it takes back. It now reads nothing. That was not built.

**One span can cost the others their time.** An independent model's test of the fixes to repairs suspected this, and it repeats. If one of a pin's spans has lost the earlier time, all start a microsecond before the commit.
The undo was then refused in the same way, once the pin that held the rest was released. So it was under a pin from between the transactions and the commit, whether that came before the rewind or after.

A pin now has a second time, `keeps_from`: the earliest that a rewind, from its time on, went back to. That only holds thresholds back. They never fall, so it claims nothing, and each key keeps what it still has.
A new pin finds the time in the rewinds' records, and a coordinator gives it to the pins that were there first. The meta leader [makes up for what both miss](pins-of-other-keys-lose-the-undo.md).

| Option | Why not |
|---|---|
| Refuse the wider pin | It loses more history than it saves. |
| A readable time for each span | It changes the index, the widening and every client that reads pins. |
| A second pin beside the first | Programs that list and release pins would meet one that nobody added. |
| Pin the other rewind's keys | One tenant would hold another's history. |

**Tests.** `TestAnUndoOverlooksOnlyTheRewindsThatCannotReachItsTransactions`, `TestPinAtACommitKeepsItsUndoBesideOtherTenantsRewinds`, `TestLatePinKeepsAnUndoBesideRewindsOfLaterWrites` and `TestPinKeepsTheTransactionsThatAnUndoNeeds`.
`TestLatePinLosesAnUndoToAnotherTenantsRewind` is expected to fail.

**Cost.** Such a pin holds more history, and status names only its own time. The simulator's checker had to learn that it may. Adding any lasting pin reads every rewind's record. There is a new stored field, from cluster version 3.
