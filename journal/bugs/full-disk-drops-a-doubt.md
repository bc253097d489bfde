# A full disk kept a node from storing a doubt of the time

**Found by** reading, and then shown in the simulator.

**How it showed.** Three nodes of seven started alone, on full disks and with wall clocks 30 s ahead. Space was freed, and they took a write. After a sound start of all, dates in that span were accepted.
Half of a cluster on full disks likewise acknowledged a write while no disk had its note of a wrong wall clock.

**Cause.** A failure to write `guessed` or `doubted` was logged, and never tried again. `guessed` did not even draw on the ballast.

**Fix.** Both draw on the ballast. One that still does not fit is tried again every second and before each acknowledgement, which fails while the note does. `vouched` needs neither, since a stale one only refuses more.

**Tests.** `TestFullDiskHidesNoGuess` and `TestFullDiskHidesNoStepOfTheClocks`, with a planted fault each. The simulator has no ballast, so no test covers drawing on it.
Two tries with real processes on full disks showed nothing either way, since the nodes never set their clocks by a guess.

**Cost.** A node that doubts the time and cannot write to its folder at all acknowledges no write. The caller is told that the outcome is unknown.
