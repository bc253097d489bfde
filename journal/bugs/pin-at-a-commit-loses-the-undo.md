# A pin at a rewind's commit did not keep its undo once another tenant had rewound (partly open)

**Found by** an independent model's test of the clients.

**How it showed.** A rewind took part of a transaction, and its tenant pinned all its keys at the commit. Another tenant rewound. A window later the undo was refused: "a later rewind may have switched other writes".

**Cause.** To [rule that out](undos-depend-on-other-tenants.md), the undo looks for the rest of its transactions among the pinned keys. Those writes are older than the commit, and had been collected.

**Fix.** A pin at a commit starts at the time that the rewind went back to, if that can still be read. And a later rewind that goes back no further than the transactions is left out of account,
unless it reverses an earlier rewind of the same keys.

**What is left.** If no pin holds the transactions' own time, and another rewind that reaches back past them has left the window, nothing that remains shows that it missed them. The undo is refused unless it may cut.
To record where a plain rewind's transactions wrote, or that it cut none, the rewind would have to read all that it takes back. It now reads nothing. That was not built.

**One span can cost the others their time.** An independent model's test of the fixes to repairs suspected this, and it repeats. If one of a pin's spans has lost the earlier time, all start a microsecond before the commit.
The undo is then refused in the same way, once the pin that held the rest is released. To refuse the new pin would lose more history than it saves. A time for each span would fix it, but changes the stored pin,
its index, its widening and the thresholds. That was not tried.

**Tests.** `TestAnUndoOverlooksOnlyTheRewindsThatCannotReachItsTransactions`, `TestPinAtACommitKeepsItsUndoBesideOtherTenantsRewinds` and `TestLatePinKeepsAnUndoBesideRewindsOfLaterWrites`. `TestLatePinLosesAnUndoToAnotherTenantsRewind` and `TestWiderPinAtACommitLosesAnUndo` are expected to fail.

**Cost.** Such a pin holds more history. The simulator's checker had to learn that it may.
